// One person works through random outages and reloads. With even seeds, keystrokes gather.
// Set LATTICE_SEEDS=1,2,3 to try others.
import { expect, onTestFinished, test } from "vitest";
import { type Conversation, NO_ATTRIBUTES } from "../../src/client";
import { randomFrom } from "../support/documents";
import {
  ALICE,
  BOB,
  discardKeptText,
  freeze,
  homeOf,
  saved,
  startConversation,
} from "../support/federation";
import { Person } from "../support/person";

const SEEDS = (process.env.LATTICE_SEEDS ?? "1,2,8").split(",").map(Number);
const STEPS = 70;
const WORD = /w\d+x/g;
/** Typed and then deleted, so it must be nowhere in the end. */
const SLIP = "§";
const STYLES = [
  "Control+b",
  "Control+i",
  "Control+Alt+Digit2",
  "Control+Shift+Digit8",
  "Control+Shift+Digit9",
];

const wordsIn = (text: string): string[] => text.match(WORD) ?? [];

/** What Bob does, and what he must find afterwards. Every word that he types is different. */
class Session {
  /** The words of each place, in the order that they had on the screen. */
  readonly messages: string[][] = [[], [], []];
  readonly posted: string[] = [];
  readonly title: string[] = [];
  readonly log: string[] = [];
  wasRemoved = false;
  private words = 0;
  private wakeHost: (() => void) | undefined;

  constructor(
    private readonly alice: Conversation,
    private readonly bob: Person,
    private readonly random: (bound: number) => number,
  ) {}

  async step(): Promise<void> {
    const actions = [
      ...(["append", "append", "append", "prepend", "post", "retitle", "paste", "dialog"] as const),
      ...(["others", "others", "reload", "reload", "toggleLink", "toggleHost", "removal"] as const),
    ];
    const action = actions[this.random(actions.length)] ?? "append";
    this.log.push(action);
    await this[action]();
  }

  async heal(): Promise<void> {
    this.bob.linked = true;
    if (this.wakeHost) this.toggleHost();
    await expect
      .poll(async () => (await this.bob.page.locator(".save-status").innerText()).trim())
      .toMatch(/^(Saved|Not all saved)$/);
    await saved(this.alice);
  }

  private newWord(): string {
    this.log.push(`w${++this.words}x`);
    return `w${this.words}x`;
  }

  private async typeWord(): Promise<string> {
    const word = this.newWord();
    const slipAt = this.random(2 * word.length);
    await this.bob.type(word.slice(0, slipAt));
    if (slipAt < word.length) {
      await this.bob.type(SLIP);
      await this.bob.press("Backspace");
    }
    await this.bob.type(`${word.slice(slipAt)} `);
    return word;
  }

  private async goTo(edge: "Home" | "End"): Promise<string[]> {
    const index = this.random(this.messages.length);
    await this.bob.point(index, `Message ${index}`);
    await this.bob.press(`Control+${edge}`);
    return this.messages[index] ?? [];
  }

  private async append(): Promise<void> {
    const words = await this.goTo("End");
    if (this.random(3) === 0) await this.bob.press("Enter");
    if (this.random(2) === 0) await this.bob.press(STYLES[this.random(STYLES.length)] ?? "");
    words.push(await this.typeWord());
  }

  private async prepend(): Promise<void> {
    const words = await this.goTo("Home");
    if (this.random(2) === 0) await this.bob.press(STYLES[this.random(STYLES.length)] ?? "");
    words.unshift(await this.typeWord());
  }

  private async post(): Promise<void> {
    await this.bob.composer.click();
    this.posted.push(await this.typeWord());
  }

  private async retitle(): Promise<void> {
    await this.bob.page.getByLabel("Title", { exact: true }).focus();
    await this.bob.press("End", "Space");
    this.title.push(await this.typeWord());
  }

  private async paste(): Promise<void> {
    const words = await this.goTo("End");
    const [a, b] = [this.newWord(), this.newWord()];
    await this.bob.paste({
      "text/html": `<ul><li>${a}<li><b>${b}</b></ul>`,
      "text/plain": `${a} ${b}`,
    });
    words.push(a, b);
  }

  private async dialog(): Promise<void> {
    const words = await this.goTo("End");
    await this.bob.press("Control+k");
    await this.bob.page.getByRole("dialog").waitFor();
    await (this.random(2) ? this.bob.press("Escape") : this.bob.button("Cancel").click());
    words.push(await this.typeWord());
  }

  /** Alice types within her own words, which moves all of Bob's that follow. */
  private others(): void {
    const message = this.alice.document?.messages[this.random(this.messages.length)];
    if (!message) return;
    const left = message.items.slice().find(({ char }) => char === ":");
    this.alice.edit((edits) =>
      edits.insert(message, left, [{ text: "AB", attributes: NO_ATTRIBUTES }]),
    );
  }

  private async reload(): Promise<void> {
    await this.bob.page.reload();
    this.bob.linked = true;
    await this.bob.composer.waitFor();
  }

  private toggleLink(): void {
    this.bob.linked = !this.bob.linked;
  }

  private toggleHost(): void {
    const wake = this.wakeHost;
    wake?.();
    this.wakeHost = wake ? undefined : freeze(homeOf(ALICE).pids);
  }

  /** Bob types offline, is removed meanwhile, and is added again. */
  private async removal(): Promise<void> {
    if (this.random(2)) return;
    await this.heal();
    this.wasRemoved = true;
    this.bob.linked = false;
    await this.append();
    await this.post();
    this.alice.edit((edits) => edits.removeParticipant(BOB));
    await saved(this.alice);
    this.bob.linked = true;
    await this.bob.reads("You are no longer in this conversation");
    await this.bob.composer.waitFor({ state: "detached" });
    await this.heal();
    this.alice.edit((edits) => edits.setParticipant(BOB, "editor"));
    await this.bob.composer.waitFor();
  }
}

test.each(SEEDS)("every keystroke is saved in its place, or kept: seed %i", async (seed) => {
  const alice = await startConversation([BOB], (edits) => {
    edits.setAttribute("title", "Notes");
    for (let i = 0; i < 3; i++) edits.post(`Message ${i}:; `);
  });
  const bob = await Person.arrive(BOB, alice.id, { cuttable: true });
  bob.gatherMs = seed % 2 === 0 ? 300 : 0;
  onTestFinished(() => discardKeptText(BOB));
  const session = new Session(alice, bob, randomFrom(Math.imul(seed, 0x9e3779b1)));
  for (let step = 0; step < STEPS; step++) await session.step();
  await session.heal();
  await bob.page.reload();
  await bob.composer.waitFor();

  const keptText = (await bob.page.locator(".kept-text").allInnerTexts()).join("\n");
  const kept = wordsIn(keptText);
  const notKept = (words: string[]) => words.filter((word) => !kept.includes(word));
  const texts = () => alice.document?.messages.map(({ text }) => text) ?? [];
  const stored = () => ({
    messages: texts().slice(0, 3).map(wordsIn),
    posted: texts().slice(3).flatMap(wordsIn),
    title: wordsIn(alice.document?.attributes.get("title") ?? ""),
  });
  await expect.poll(stored, { message: session.log.join(" ") }).toEqual({
    messages: session.messages.map(notKept),
    posted: notKept(session.posted),
    title: session.title,
  });
  expect(kept.length > 0).toBe(session.wasRemoved);
  expect(keptText + texts().join()).not.toContain(SLIP);
  expect((await bob.texts()).map(wordsIn)).toEqual(texts().map(wordsIn));
});
