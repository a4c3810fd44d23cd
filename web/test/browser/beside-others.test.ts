// What one person does while another types in the same place.
import { expect, test } from "vitest";
import { TITLE_PAUSE_MS } from "../../src/app/conversation/title-field";
import { SETTLE_MS } from "../../src/app/conversation/title-intake";
import { attributesOf, NO_ATTRIBUTES } from "../../src/client";
import { typeAt } from "../support/documents";
import { ALICE, BOB, saved } from "../support/federation";
import { inputMethodOf, neighbours } from "../support/neighbours";
import { Person } from "../support/person";
import { inspectWideAndNarrow } from "../support/situations";

async function sharedTitle(title: string) {
  const { alice, bob } = await neighbours("Text");
  const field = bob.page.getByLabel("Title", { exact: true });
  const retitle = async (value: string) => {
    alice.edit((edits) => edits.setAttribute("title", value));
    await expect.poll(() => bob.page.title()).toContain(value);
  };
  const becomes = (value: string) =>
    expect.poll(() => alice.document?.attributes.get("title")).toBe(value);
  /** Bob's field takes in a title once that has come to rest. Then his clock stands still. */
  const takeIn = async (value: string) => {
    await bob.holdClock();
    await retitle(value);
    await bob.page.getByRole("heading", { name: value, exact: true }).waitFor();
    await bob.holdClock(SETTLE_MS);
    await expect.poll(() => field.inputValue()).toBe(value);
  };
  await retitle(title);
  await field.focus();
  await bob.press("End");
  return { alice, bob, field, retitle, takeIn, becomes };
}

test("typing in the title goes on after someone else's change", async () => {
  const { bob, retitle, becomes } = await sharedTitle("Outage");
  await bob.type(" ");
  await retitle("SEV1 Outage");
  await bob.type("on Monday");
  await becomes("SEV1 Outage on Monday");
  await retitle("SEV1 Outage on 1 June");
  await bob.type("!");
  await becomes("SEV1 Outage on 1 June!");
});

test("someone who starts on the title just after another does not take in their first letter", async () => {
  const { bob, retitle, becomes } = await sharedTitle("Outage");
  await bob.holdClock();
  await retitle("SOutage");
  await bob.type(" today");
  await becomes("Outage today");
});

test.for([
  ["Team lunch", "Team party"],
  ["Lunch", "Party"],
] as const)("%s and %s, typed over the title key by key, are not mixed", async ([hers, his]) => {
  const { bob, retitle, becomes } = await sharedTitle("Outage");
  await bob.holdClock();
  await bob.press("Control+a");
  for (let i = 1; i <= his.length; i++) {
    const title = hers.slice(0, i).trim();
    await retitle(title);
    await bob.page.getByRole("heading", { name: title, exact: true }).waitFor();
    await bob.type(his.charAt(i - 1));
    await becomes(his.slice(0, i).trim());
  }
  await bob.reads(`Theirs: ${hers}`);
});

test("an idle field shows what was typed at its caret, which stays after its blank", async () => {
  const { bob, field, retitle, becomes } = await sharedTitle("Outage");
  await bob.type(" ");
  await retitle("Outage 2");
  await expect.poll(() => field.inputValue()).toBe("Outage 2 ");
  await bob.type("today");
  await becomes("Outage 2 today");
});

test("someone who has taken in another's first letter gives it back when keys cross", async () => {
  const { bob, retitle, takeIn, becomes } = await sharedTitle("Outage");
  await takeIn("SOutage");
  await bob.type(" to");
  await becomes("SOutage to");
  await retitle("SEOutage");
  await bob.type("day");
  await becomes("Outage today");
});

test("so does someone whose key is saved after the one that it crossed", async () => {
  const { alice, bob, takeIn, becomes } = await sharedTitle("Outage");
  await takeIn("SOutage");
  const resume = bob.holdIncoming();
  alice.edit((edits) => edits.setAttribute("title", "SEOutage"));
  await saved(alice);
  await bob.type("s");
  resume();
  await bob.reads("Theirs: SEOutage");
  await bob.type("!");
  await becomes("Outages!");
});

test("two who type in the title at once leave one's whole title, and the other is told", async () => {
  const { bob, field, retitle, becomes } = await sharedTitle("Outage");
  await bob.holdClock();
  // Neither has seen any of the other's keys before their own next one.
  for (const [key, theirs] of [
    [" o", "S Outage"],
    ["n", "SE Outage"],
    ["e", "SEV Outage"],
  ] as const) {
    await bob.type(key);
    await becomes(await field.inputValue());
    await retitle(theirs);
  }
  expect(await field.inputValue()).toBe("Outage one");
  await bob.reads("Yours: Outage one");
  await bob.press("Enter");
  expect(await field.inputValue()).toBe("SEV Outage");
  await inspectWideAndNarrow(bob, "title-replaced");
  await bob.button("Use mine").click();
  await becomes("Outage one");
  await bob.button("Use mine").waitFor({ state: "detached" });
});

test("a title that arrives long after one's own is told of, unless it only adds to it", async () => {
  const { bob, retitle, becomes } = await sharedTitle("Outage");
  const typeAndLeave = async (text: string, title: string) => {
    await bob.page.getByLabel("Title", { exact: true }).press("End");
    await bob.type(`${text}\n`);
    await becomes(title);
    await bob.holdClock(TITLE_PAUSE_MS);
  };
  await typeAndLeave("s", "Outages");
  await retitle("Two Outages");
  expect(await bob.page.locator(".title-notice").count()).toBe(0);
  await typeAndLeave("!", "Two Outages!");
  await retitle("Three Outages");
  await bob.reads("Yours: Two Outages!");
  await bob.button("Keep theirs").click();
  await bob.button("Keep theirs").waitFor({ state: "detached" });
  await becomes("Three Outages");
});

test("someone whose key replaces a title that their field never showed is told", async () => {
  const { bob, field, retitle, becomes } = await sharedTitle("Outage");
  await bob.holdClock();
  await bob.type(" db");
  await becomes("Outage db");
  expect(await bob.page.locator(".title-notice").count()).toBe(0);
  await retitle("SEV1 Outage d");
  await bob.type("12");
  await becomes("Outage db12");
  await bob.reads("Theirs: SEV1 Outage d");
  await inspectWideAndNarrow(bob, "title-overwritten");
  await bob.button("Use theirs").click();
  await becomes("SEV1 Outage d");
  await bob.page.locator(".title-notice").waitFor({ state: "detached" });

  await field.press("End");
  await bob.type("b1");
  await becomes("SEV1 Outage db1");
  await retitle("SEV1 Outage db?");
  await bob.type("2");
  await bob.button("Keep mine").click();
  await bob.page.locator(".title-notice").waitFor({ state: "detached" });
  await becomes("SEV1 Outage db12");
});

test("a composition in the title keeps what someone else types meanwhile", async () => {
  const { bob, field, retitle, becomes } = await sharedTitle("Trip:");
  const { compose, commit } = await inputMethodOf(bob);
  await compose("とう");
  await becomes("Trip:とう");
  await retitle("Our Trip:とう");
  await compose("とうきょう");
  await becomes("Our Trip:とうきょう");
  await retitle("Our Trip:とうきょう?");
  await commit("東京");
  await bob.type("!");
  await becomes("Our Trip:東京!?");
  expect(await field.inputValue()).toBe("Our Trip:東京!?");
});

test("a conversion in the title is saved whole, though only its first clause is selected", async () => {
  const { bob, retitle, becomes } = await sharedTitle("Trip:");
  const { compose, commit } = await inputMethodOf(bob);
  await compose("とうきょうへいく");
  await becomes("Trip:とうきょうへいく");
  await retitle("Our Trip:とうきょうへいく");
  const text = "東京へ行く";
  const devtools = await bob.context.newCDPSession(bob.page);
  await devtools.send("Input.imeSetComposition", { text, selectionStart: 0, selectionEnd: 3 });
  await commit(text);
  await bob.type("!");
  await becomes("Our Trip:東京へ行く!");
});

test("a composition in the title goes on through someone else's change", async () => {
  const { bob, field, retitle, becomes } = await sharedTitle("Trip:");
  const { compose, commit } = await inputMethodOf(bob);
  await compose("とう");
  await becomes("Trip:とう");
  await retitle("Our Trip:");
  await bob.reads("Theirs: Our Trip:");
  await compose("とうきょう");
  await commit("東京");
  await bob.type("!");
  await becomes("Trip:東京!");
  expect(await field.inputValue()).toBe("Trip:東京!");
});

test("a key that does not fit the title is not dropped in silence", async () => {
  const { bob } = await sharedTitle("x".repeat(200));
  await bob.type("y");
  await bob.reads("A title holds at most 200 characters");
});

test("deleting the old summary leaves someone's new one pinned", async () => {
  const { alice, bob, message } = await neighbours("Old");
  alice.edit((edits) => edits.setAttribute("summary", `${message.id}`));
  await bob.button("Summary Old").waitFor();
  bob.linked = false;
  alice.edit((edits) => edits.setAttribute("summary", `${edits.post("New").id}`));
  await saved(alice);
  await bob.choose(0, "Delete");
  await bob.button("Delete").click();
  bob.linked = true;
  await expect.poll(() => message.gone).toBe(true);
  await bob.button("Summary New").waitFor();
  expect(alice.document?.attributes.get("summary")).toBe(`${alice.document?.messages[1]?.id}`);
});

test("undo in another field leaves a message alone", async () => {
  const { bob, becomes } = await neighbours("Cause:");
  await bob.point(0, "Cause:");
  await bob.type(" DNS");
  await bob.page.locator("#search").click();
  await bob.press("x", "Control+z", "Control+z");
  await bob.point(0, "Cause");
  await bob.type("s");
  await becomes("Causes: DNS");
});

test.each(["150", "0", "100"])(
  "%s typed over a number outlasts someone's deleting that number",
  async (typed) => {
    const { alice, bob, message, becomes } = await neighbours("Limit 100 units");
    const old = message.items.slice(6, 9);
    await bob.point(0, "100", "select");
    await bob.type(`${typed}!`);
    await becomes(`Limit ${typed}! units`);
    alice.edit((edits) => edits.delete(message, old));
    await becomes(`Limit ${typed}! units`);
  },
);

test.each(["five", "15"])("words added after %s stay after its replacement", async (word) => {
  const { alice, bob, message } = await neighbours(`Due in ${word}`);
  const offline = await Person.arrive(ALICE, alice.id, { cuttable: true });
  await offline.point(0, word);
  offline.linked = false;
  await offline.type(" days");
  await bob.point(0, word, "select");
  await bob.type("ten");
  await expect.poll(() => message.text).toBe("Due in ten");
  offline.linked = true;
  await offline.sees("Due in ten days");
  await offline.type("!");
  await bob.sees("Due in ten days!");
  // A key that replaces several letters is undone by itself.
  await bob.press("Control+z", "Control+z");
  await offline.sees(`Due in ${word} days!`);
});

test("undo reaches one's words that someone else deleted and restored", async () => {
  const { alice: conversation, bob, becomes } = await neighbours("Start here");
  const alice = await Person.arrive(ALICE, conversation.id);
  await bob.point(0, "here");
  await bob.paste({ "text/plain": " now" });
  await alice.sees("Start here now");
  await alice.point(0, "here now", "select");
  await alice.press("Backspace");
  await bob.sees("Start ");
  await alice.press("Control+z");
  await bob.sees("Start here now");
  await bob.press("Control+z");
  await becomes("Start here");
});

test("a selection does not take in what someone types before it", async () => {
  const { bob, aliceTypes, becomes } = await neighbours("Status: unknown");
  await bob.point(0, "unknown", "select");
  await aliceTypes(8, "(checked) ");
  await bob.sees("Status: (checked) unknown");
  await bob.type("fixed");
  await becomes("Status: (checked) fixed");
});

test("dragged words take along what someone types among them", async () => {
  const { bob, aliceTypes, becomes } = await neighbours("Please do delete it.\nThen: ");
  await bob.point(0, "Please do delete it.", "select");
  const { mouse } = bob.page;
  const { x, y } = (await bob.editor(0).boundingBox()) ?? expect.unreachable();
  await mouse.move(x + 12, y + 12);
  await mouse.down();
  await mouse.move(x + 40, y + 14, { steps: 4 });
  await aliceTypes(9, " NOT");
  await bob.sees("Please do NOT delete it.\nThen: ");
  await mouse.move(x + 300, y + 35, { steps: 10 });
  await mouse.up();
  await becomes("\n\nThen: Please do NOT delete it.");
});

test("a converted composition stays where it was, behind a word that someone goes on typing", async () => {
  const { bob, aliceTypes, becomes } = await neighbours("Server re");
  const { compose, commit } = await inputMethodOf(bob);
  await bob.point(0, "Server re");
  await compose("きょう");
  await becomes("Server reきょう");
  await aliceTypes(9, "started. ");
  await compose("今日");
  await commit("今日");
  await becomes("Server restarted. 今日");
});

test("Backspace takes a Markdown rule back after someone else has typed", async () => {
  const { bob, aliceTypes, becomes } = await neighbours("Use ");
  await bob.point(0, "Use ");
  await bob.type("*a*");
  await becomes("Use {italic:a}");
  await aliceTypes(0, "Do: ");
  await bob.sees("Do: Use a");
  await bob.press("Backspace", "!");
  await becomes("Do: Use *a*!");
});

test("so does a file's ending, and it leaves their text", async () => {
  const { bob, aliceTypes, becomes } = await neighbours("rm ");
  await bob.point(0, "rm ");
  await bob.type("*a*.");
  await becomes("rm {italic:a}.");
  await aliceTypes(0, "Do: ");
  await bob.sees("Do: rm a.");
  await bob.type("log");
  await becomes("Do: rm *a*.log");
});

test("the far lines of a long message follow someone who never pauses, and a jump finds them whole", async () => {
  const { alice, bob, message, aliceTypes } = await neighbours("a line of the log\n".repeat(1000));
  await bob.point(0, "a line");
  await bob.press("Control+Home");
  const lastLine = bob.editor(0).locator(".line").last();
  const typing = setInterval(() => {
    const left = message.items.before(message.items.length);
    alice.edit((edits) => edits.insert(message, left, [{ text: "x", attributes: NO_ATTRIBUTES }]));
  }, 50);
  try {
    await expect.poll(() => lastLine.textContent()).toContain("x");
  } finally {
    clearInterval(typing);
  }
  await expect.poll(() => lastLine.textContent()).toBe(message.text.split("\n").at(-1));

  // From here on no long timer fires.
  await bob.page.evaluate(() => {
    window.setTimeout = new Proxy(setTimeout, {
      apply: (set, _this, [run, ms = 0]: [() => void, number?]) => (ms < 700 ? set(run, ms) : 0),
    });
  });
  await aliceTypes(message.items.length, " done.");
  await aliceTypes(0, "Top ");
  await bob.editor(0).getByText("Top a line").waitFor();
  await bob.press("Control+End", "!");
  await expect.poll(() => message.text.slice(-8)).toBe("x done.!");
});

test.each([
  ["delta", ["Home"], ["End"], "alpha\ndelta echoX\ngolf"],
  ["delta", ["Home"], ["Shift+End"], "alpha\nX\ngolf"],
  ["echo", [], ["ArrowRight"], "alpha\ndelta echo\nXgolf"],
  ["echo", [], ["Home"], "alpha\nXdelta echo\ngolf"],
  ["echo", [], [], "alpha\ndelta echoX\ngolf"],
  ["delta", ["Home"], ["ArrowLeft"], "alphaX\ndelta echo\ngolf"],
  ["golf", ["Enter"], [], "alpha\ndelta echo\ngolf\nX"],
])("someone's caret at %s %j does not stop %j", async (words, moves, keys, expected) => {
  const { alice: conversation, bob, becomes } = await neighbours("alpha\ndelta echo\ngolf");
  const alice = await Person.arrive(ALICE, conversation.id);
  await alice.point(0, words);
  await alice.press(...moves);
  const isEnter = moves[0] === "Enter";
  await expect
    .poll(() => bob.aroundCaret())
    .toEqual(isEnter ? ["", ""] : moves.length ? ["", "delta echo"] : ["delta echo", ""]);
  await bob.point(0, words);
  await bob.press(...(isEnter ? ["ArrowRight"] : moves), ...keys, "X");
  await becomes(expected);
});

// Firefox types into any element among the text, even an empty one.
test("someone's caret adds nothing to the editor, and stays with its letter", async () => {
  const { alice, bob, message } = await neighbours(`${"word ".repeat(12)}here`);
  const shown = () => bob.editor(0).innerHTML();
  const plain = await shown();
  const item = message.items.before(message.items.length - 2);
  alice.moveCursor({ message, anchor: item, head: item });
  const ends = async () => (await bob.aroundCaret())?.map((text) => text.slice(-3));
  await expect.poll(ends).toEqual([" he", "re"]);
  expect(await shown()).toBe(plain);
  await bob.point(0, "word");
  await bob.type("iness");
  await expect.poll(ends).toEqual([" he", "re"]);
  await bob.page.setViewportSize({ width: 375, height: 700 });
  await expect.poll(ends).toEqual([" he", "re"]);
});

test("the quote above an inline reply follows the words", async () => {
  const { bob, aliceTypes, becomes, alice } = await neighbours("Deploy at 5 today");
  await bob.point(0, "at 5");
  await bob.press("Control+Alt+m");
  const quote = () => bob.page.locator(".quote span").textContent();
  await expect.poll(quote).toBe("Deploy at 5");
  await bob.type("Agreed");
  await expect.poll(() => alice.document?.messages[1]?.text).toBe("Agreed");
  await becomes(`Deploy at 5{reply=${alice.document?.messages[1]?.id}:\ufffc} today`);
  await bob.hasStatus("Saved");
  await aliceTypes(10, "1");
  await expect.poll(quote).toBe("Deploy at 15");
  await aliceTypes(0, "Re: ");
  await expect.poll(quote).toBe("Re: Deploy at 15");
});

test("an inline reply's first words can be undone and redone, and it keeps its anchor", async () => {
  const { alice, bob, message } = await neighbours("Deploy at 5");
  await bob.point(0, "at 5");
  await bob.press("Control+Alt+m", "x");
  await bob.sees("Deploy at 5", "x");
  await bob.press("Control+z");
  await bob.sees("Deploy at 5", "");
  await bob.press("Control+Shift+z");
  await bob.sees("Deploy at 5", "x");
  await bob.type("y");
  await expect.poll(() => alice.document?.messages[1]?.text).toBe("xy");
  expect(message.items.anchors).toHaveLength(1);
});

test("an inline reply that is never written leaves the message untouched", async () => {
  const { alice, bob, message } = await neighbours("Do NOT pay");
  await bob.point(0, "NOT");
  await bob.press("Control+Alt+m", "Escape");
  await bob.composer.click();
  await bob.type("Later");
  await expect.poll(() => alice.document?.messages.at(-1)?.text).toBe("Later");
  expect(message.editors).not.toContain(BOB);
});

test("so does one that is written and erased", async () => {
  const { alice, bob, message } = await neighbours("Do NOT pay");
  await bob.point(0, "NOT");
  await bob.press("Control+Alt+m", "x", "Backspace", "Escape");
  await bob.page.goto("/#/");
  await expect.poll(() => alice.document?.messages[1]?.gone).toBe(true);
  expect(message.editors).not.toContain(BOB);
  await bob.page.goBack();
  await bob.sees("Do NOT pay");
  await expect.poll(() => bob.page.locator(".anchor").count()).toBe(0);
});

test("a deleted inline reply's anchor takes no key, and returns with the reply", async () => {
  const { alice, bob, message } = await neighbours("Do NOT pay");
  const anchors = () => bob.page.locator(".anchor").count();
  await bob.point(0, "NOT");
  await bob.press("Control+Alt+m", "x");
  await bob.choose(1, "Delete");
  await bob.button("Delete").click();
  await expect.poll(() => alice.document?.messages[1]?.gone).toBe(true);
  expect(message.editors).not.toContain(BOB);
  await expect.poll(anchors).toBe(0);

  await bob.point(0, "NOT ");
  await bob.press("Backspace", "Backspace", "W", "Space");
  await expect.poll(() => message.text).toMatch(/^Do NOW\ufffc? \ufffc?pay$/);
  const reply = alice.document?.messages[1] ?? expect.unreachable();
  alice.edit((edits) => typeAt(0, "Why?")(edits, reply));
  await expect.poll(anchors).toBe(1);
});

test("a heading that crosses a message's deletion leaves no empty message, but words do", async () => {
  const { alice, bob, message, aliceTypes } = await neighbours("Plan");
  await bob.point(0, "Plan");
  bob.linked = false;
  await bob.press("Control+Alt+Digit1", "Escape");
  alice.edit((edits) => edits.deleteMessage(message));
  await saved(alice);
  bob.linked = true;
  await expect.poll(() => message.text).toBe("\n");
  await bob.sees();
  await aliceTypes(1, "Again");
  await bob.sees("Again");
});

test("an address that two people edit at once leads where it says", async () => {
  const link = "https://example.org/v1/page7";
  const { alice, bob, message, becomes } = await neighbours(link, { link });
  const hers = attributesOf({ link: "https://example.org/v10/page7" });
  await bob.point(0, "page");
  bob.linked = false;
  await bob.type("4");
  alice.edit((edits) => {
    edits.insert(message, message.items.before(22), [{ text: "0", attributes: hers }]);
    edits.format(message, message.items.slice(), hers);
  });
  await saved(alice);
  bob.linked = true;
  const merged = "https://example.org/v10/page47";
  await becomes(`{link=${merged}:${merged}}`);

  // Nobody is there to mend this one.
  alice.edit((edits) =>
    edits.insert(message, message.items.before(23), [{ text: "0", attributes: hers }]),
  );
  await bob.sees("https://example.org/v100/page47");
  const targets = await bob
    .editor(0)
    .locator("a")
    .evaluateAll((all) => all.map((it) => it.getAttribute("href")));
  expect(targets).toEqual(["https://example.org/v100/page47"]);
});
