// One person types, undoes and moves text among files and mentions, while uploads end at any time.
// Set LATTICE_SEEDS=1,2,3 to try others.
import { expect, test } from "vitest";
import { type Conversation, userOf } from "../../src/client";
import { randomFrom } from "../support/documents";
import { ALICE, BOB, CAROL, saved, startConversation } from "../support/federation";
import { attach, holdUploads, named } from "../support/files";
import { mentionsIn } from "../support/mentions";
import { inputMethodOf } from "../support/neighbours";
import { Person } from "../support/person";

const SEEDS = (process.env.LATTICE_SEEDS ?? "1,2").split(",").map(Number);
const STEPS = 60;
const PICTURE =
  "iVBORw0KGgoAAAANSUhEUgAAAAEAAAABCAYAAAAfFcSJAAAADUlEQVR42mP8z8BQDwAEhQGAhKmMIQAAAABJRU5ErkJggg==";
const TYPED = [
  ...["word ", "x", "\n", "\n# ", "\n- ", "> ", "```\n", "```", "**b** ", "_i_", "`", ")"],
  ...["[a](https://e.org/", "https://e.org/ ", " @alice ", " @car\n", " @carol,", " @\n"],
];
const MOVES = ["ArrowLeft", "ArrowLeft", "ArrowRight", "ArrowUp", "Home", "End", "Control+End"];
const CALLS = [ALICE, CAROL].map((address) => `@${userOf(address)}=${address}`);

/** What Bob does, and the files that he has not deleted. */
class Session {
  readonly log: string[] = [];
  private kept: string[] = [];
  private readonly uploading: string[] = [];
  private files = 0;

  constructor(
    private readonly alice: Conversation,
    private readonly bob: Person,
    private readonly release: (name: string) => void,
    private readonly inputMethod: Awaited<ReturnType<typeof inputMethodOf>>,
    private readonly random: (bound: number) => number,
  ) {}

  async step(): Promise<void> {
    const action = this.pick([
      ...(["type", "type", "type", "move", "move", "attach", "attach", "arrive"] as const),
      ...(["typeOver", "compose", "cutAndPaste", "undoTyping", "undoDeletion"] as const),
    ]);
    await this[action]();
    await this.check();
  }

  async finish(): Promise<void> {
    while (this.uploading.length > 0) await this.arrive();
    await this.check();
  }

  private async check(): Promise<void> {
    const message = JSON.stringify(this.log);
    const stored = () => named(this.alice).join("").replaceAll("\n", "");
    await expect.poll(stored, { message }).toBe(await this.shown("all"));
    expect(filesIn(stored()), message).toEqual(this.kept.toSorted());
    expect(CALLS, message).toEqual(expect.arrayContaining(mentionsIn(this.alice)));
  }

  private pick<It extends string>(choices: readonly It[]): It {
    const choice = choices[this.random(choices.length)] ?? expect.unreachable();
    this.log.push(choice);
    return choice;
  }

  /** The message's text or the selected part, with each file as its name in brackets. */
  private shown(part: "all" | "selected"): Promise<string> {
    return this.bob.editor(0).evaluate((editor, part) => {
      const copy =
        part === "all" ? editor.cloneNode(true) : getSelection()?.getRangeAt(0).cloneContents();
      const box = document.createElement("div");
      box.append(copy ?? "");
      for (const file of box.querySelectorAll<HTMLElement>(".file"))
        file.textContent = `[${new URLSearchParams(file.dataset.file).get("file-name")}]`;
      return box.textContent;
    }, part);
  }

  private async type(): Promise<void> {
    await this.bob.type(this.pick(TYPED));
  }

  private async move(keys = MOVES): Promise<void> {
    await this.bob.press(...Array<string>(1 + this.random(5)).fill(this.pick(keys)));
    // The editor hears late of the browser's own moves, and no person's next key is this quick.
    await this.bob.page.evaluate(() => document.dispatchEvent(new Event("selectionchange")));
  }

  private async select(): Promise<string> {
    await this.move(["Shift+ArrowLeft", "Shift+ArrowLeft", "Shift+ArrowRight", "Shift+Home"]);
    return this.shown("selected");
  }

  private async attach(): Promise<void> {
    const name = `f${++this.files}`;
    const mimeType = this.pick(["image/png", "application/pdf"]);
    await attach(this.bob, { name, mimeType, buffer: Buffer.from(PICTURE, "base64") });
    await this.bob.button(`Cancel ${name}`).waitFor();
    this.uploading.push(name);
  }

  private async arrive(isShown = true): Promise<string[]> {
    const names = this.uploading.splice(this.random(this.uploading.length), 1);
    for (const name of names) {
      this.release(name);
      this.log.push(name);
      this.kept.push(name);
      await this.bob.button(`Cancel ${name}`).waitFor({ state: "detached" });
      if (isShown) await expect.poll(() => this.shown("all")).toContain(`[${name}]`);
    }
    return names;
  }

  /** A file that arrives amid the selection is seen to be selected. One at its edge must not be. */
  private async typeOver(): Promise<void> {
    await this.select();
    const lines = () => this.bob.page.evaluate(() => String(getSelection()).includes("\n"));
    const spansLines = await lines();
    const [name] = await this.arrive();
    const selected = await this.shown("selected");
    if (!spansLines)
      expect(selected, JSON.stringify(this.log)).not.toMatch(
        new RegExp(`^\\[${name}]|\\[${name}]$`),
      );
    this.kept = this.kept.filter((it) => !filesIn(selected).includes(it));
    await this.bob.type("over");
  }

  private async compose(): Promise<void> {
    const { compose, commit } = this.inputMethod;
    await compose("か");
    await this.arrive(false);
    await compose("かな");
    await commit("仮名");
    await expect.poll(async () => filesIn(await this.shown("all"))).toEqual(this.kept.toSorted());
    expect(await this.shown("all"), JSON.stringify(this.log)).not.toContain("か");
  }

  private async cutAndPaste(): Promise<void> {
    if (this.random(4) === 0) await this.bob.press("Control+a");
    else if (!(await this.select())) return;
    await this.bob.press("Control+x");
    await this.move();
    await this.bob.press("Control+v");
  }

  private async undoTyping(): Promise<void> {
    await this.bob.paste({ "text/plain": "oops" });
    await this.arrive();
    await this.bob.press("Control+z");
    expect(await this.shown("all"), JSON.stringify(this.log)).not.toContain("oops");
  }

  private async undoDeletion(): Promise<void> {
    if (await this.select()) await this.bob.press("Delete", "Control+z");
  }
}

function filesIn(text: string): string[] {
  return (text.match(/(?<=\[)f\d+(?=])/g) ?? []).toSorted();
}

test.each(SEEDS)(
  "no file vanishes, and each mention names whom it calls: seed %i",
  async (seed) => {
    const alice = await startConversation([BOB, CAROL], (edits) => edits.post("Start"));
    const bob = await Person.arrive(BOB, alice.id);
    const [release, inputMethod] = [await holdUploads(bob), await inputMethodOf(bob)];
    const random = randomFrom(Math.imul(seed, 0x9e3779b1));
    const session = new Session(alice, bob, release, inputMethod, random);
    await bob.point(0, "Start");
    for (let step = 0; step < STEPS; step++) await session.step();
    await session.finish();
    // Their unread mentions would show in later tests.
    alice.edit((edits) => edits.deleteMessage(edits.document.messages[0] ?? expect.unreachable()));
    await saved(alice);
  },
);
