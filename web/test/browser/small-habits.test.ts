// What people expect of any editor or chat.
import { expect, test } from "vitest";
import { attributesOf, HttpApi, NO_ATTRIBUTES } from "../../src/client";
import { ALICE, BOB, credentialsOf, homeOf, join, startConversation } from "../support/federation";
import { inputMethodOf, neighbours } from "../support/neighbours";
import { Person } from "../support/person";
import { inspectWideAndNarrow } from "../support/situations";

const lines = (count: number) => Array.from({ length: count }, (_, i) => `line ${i}`);

test("a list that is typed with its numbers has each once", async () => {
  const { bob } = await neighbours("Steps");
  await bob.composer.click();
  await bob.type("1. one\n2. two\n1999. That year");
  await bob.sees("Steps", "one\ntwo\n1999. That year");
});

test("an address becomes a link on Enter, and in pasted text", async () => {
  const { bob } = await neighbours("See");
  await bob.point(0, "See");
  await bob.type(" https://example.org/a\n");
  await bob.paste({ "text/plain": "and (https://example.org/b), too" });
  await expect
    .poll(() => bob.editor(0).locator("a").allInnerTexts())
    .toEqual(["https://example.org/a", "https://example.org/b"]);
  await bob.sees("See https://example.org/a\nand (https://example.org/b), too");
});

test("one undo takes back typing over a selection, also after playback", async () => {
  const { bob, becomes } = await neighbours("Status: unknown");
  await bob.holdClock();
  await bob.point(0, "unknown", "select");
  await bob.type("fixed");
  await becomes("Status: fixed");
  await bob.hasStatus("Saved");
  await bob.choose("Conversation actions", "Play back the history");
  await bob.page.getByRole("slider").waitFor();
  await bob.page.goBack();
  await bob.composer.waitFor();
  await bob.point(0, "fixed");
  await bob.press("Control+z");
  await becomes("Status: unknown");
});

test("a composition is undone whole, however long its candidates were weighed", async () => {
  const { bob, becomes } = await neighbours("A");
  const { compose, commit } = await inputMethodOf(bob);
  await bob.point(0, "A");
  for (const candidate of ["かんじ", "感じ", "漢字"]) {
    await bob.holdClock(2000);
    await compose(candidate);
    await becomes(`A${candidate}`);
  }
  await commit("漢字");
  await bob.press("Control+z");
  await becomes("A");
});

test("bold spreads over partly bold text, and Right Arrow leaves code at a line's end", async () => {
  const { bob } = await neighbours("one two", { code: "1" });
  await bob.point(0, "one", "select");
  await bob.press("Control+b", "Control+a", "Control+b");
  await expect.poll(() => bob.editor(0).locator("strong").allInnerTexts()).toEqual(["one two"]);
  await bob.point(0, "two");
  await bob.press("ArrowRight");
  await bob.type("!");
  await bob.sees("one two!");
  expect(await bob.editor(0).locator("code").allInnerTexts()).toEqual(["one two"]);
});

test("a search and the pointer to news lead to the line, in a long message", async () => {
  const { alice, bob, message, aliceTypes } = await neighbours(lines(200).join("\n"));
  alice.edit((edits) => edits.post("filler\n".repeat(100)));
  await bob.editor(1).waitFor();
  await bob.page.goto(`/#/${alice.id}?q=${encodeURIComponent('"line 150"')}`);
  await bob.hasInView("line 150");

  await bob.button("Latest").click();
  await aliceTypes(message.text.indexOf("line 100"), "new ");
  await bob.button("1 new above").click();
  await bob.hasInView("new line 100");
});

test("a conversation opens at the line that is new since the last visit", async () => {
  const { alice, bob, message, aliceTypes } = await neighbours(lines(300).join("\n"));
  const api = new HttpApi(() => homeOf(BOB).urls, (await credentialsOf(BOB)).token);
  await bob.page.goto("/favicon.svg");
  await api.markRead(alice.id, alice.version);
  await aliceTypes(message.text.indexOf("line 150"), "new ");
  await aliceTypes(message.text.indexOf("line 9"), "😀 moves it down\n".repeat(60));
  const bobs = await join(BOB, alice.id);
  await expect.poll(() => bobs.version).toBe(alice.version);

  await bob.page.goto(`/#/${alice.id}`);
  await bob.hasInView("new line 150");
});

test("a misspelt address is not suggested again", async () => {
  const misspelt = "bobb@beta.test";
  const { id } = await startConversation([BOB, misspelt]);
  const api = new HttpApi(() => homeOf(ALICE).urls, (await credentialsOf(ALICE)).token);
  const statuses = async () => (await api.participants(id)).participants.map((it) => it.status);
  await expect.poll(statuses).toContain("unknown");
  const found = async () => (await api.people("bob")).people.map(({ address }) => address);
  await expect
    .poll(found)
    .toSatisfy((all: string[]) => all.includes(BOB) && !all.includes(misspelt));

  const alice = await Person.arrive(ALICE);
  await alice.page.locator(`a[href="#/${id}"]`).waitFor();
  await alice.page.route("**/people?*", (route) => route.abort());
  await alice.press("c");
  await alice.page.locator("input[name=people]").fill("bob");
  const suggestions = alice.page.getByRole("group", { name: "Suggestions" });
  await expect.poll(() => suggestions.textContent()).toContain(BOB);
  expect(await suggestions.textContent()).not.toContain(misspelt);
});

test("short messages run together, and long code is folded", async () => {
  const code = attributesOf({ line: "code" });
  const alice = await startConversation([BOB], (edits) => {
    for (const text of ["Checkout is down", "Since 14:02", "Looking at the pool"]) edits.post(text);
    const spans = lines(60).flatMap((text) => [
      { text: "\n", attributes: code },
      { text, attributes: NO_ATTRIBUTES },
    ]);
    edits.insert(edits.post(""), undefined, spans);
  });
  const bob = await Person.arrive(BOB, alice.id);
  await bob.composer.click();
  await bob.type("On it");
  const following = bob.page.locator(".follows:not(.draft) .text");
  expect(await following.allInnerTexts()).toEqual(["Since 14:02", "Looking at the pool"]);
  const shown = () => bob.editor(3).locator("pre:visible").allInnerTexts();
  expect(await shown()).toEqual([...lines(16), "line 59"]);
  await bob.message(1).hover();
  await inspectWideAndNarrow(bob, "run-together");
  await bob.button("Show all the code").click();
  expect(await shown()).toEqual(lines(60));
});

test("an invitation that is dismissed offline goes at once, and is left later", async () => {
  const alice = await startConversation([BOB]);
  const bob = await Person.arrive(BOB);
  const row = bob.page.locator(`.inbox li:has(a[href="#/${alice.id}"])`);
  await row.waitFor();
  await bob.context.setOffline(true);
  await row.getByLabel("Dismiss invitation").click();
  await bob.button("Dismiss").click();
  await row.waitFor({ state: "detached" });
  await bob.page.close();

  await bob.context.setOffline(false);
  bob.page = await bob.newTab();
  await expect.poll(() => alice.document?.participants.has(BOB)).toBe(false);
});
