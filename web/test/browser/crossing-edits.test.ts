// Two people on two domains change the same words before either has heard of the other's change.
import { expect, test } from "vitest";
import { ALICE, BOB, startConversation } from "../support/federation";
import { linesOn, markup } from "../support/markup";
import { neighbours } from "../support/neighbours";
import { Person } from "../support/person";

type Act = (person: Person) => Promise<void>;

/** The host orders Alice's edits before Bob's. */
async function cross(text: string, first: Act, second: Act) {
  const conversation = await startConversation([BOB], (edits) => edits.post(text));
  const alice = await Person.arrive(ALICE, conversation.id);
  const bob = await Person.arrive(BOB, conversation.id, { cuttable: true });
  bob.linked = false;
  await first(alice);
  await alice.hasStatus("Saved");
  await second(bob);
  bob.linked = true;
  await bob.hasStatus("Saved");
  const bothSee = async (...lines: string[]) => {
    for (const person of [alice, bob]) await expect.poll(() => linesOn(person)).toEqual(lines);
  };
  return { alice, bob, bothSee, stored: () => markup(conversation) };
}

const at =
  (words: string, ...keys: string[]): Act =>
  async (person) => {
    await person.point(0, words);
    await person.press(...keys);
  };
const heading = at("Plan", "Control+Alt+Digit1");
const bullet = at("Plan", "Control+Shift+Digit8");
const prefix = at("Plan", "Home", ..."Recovery".split(""), "Space");

/** Bob's page closes before it has heard of Alice's edits, and he opens another. */
async function crossAndReopen(text: string, first: Act, second: Act, ...lines: string[]) {
  const conversation = await startConversation([BOB], (edits) => edits.post(text));
  const alice = await Person.arrive(ALICE, conversation.id);
  const bob = await Person.arrive(BOB, conversation.id, { cuttable: true });
  bob.linked = false;
  await first(alice);
  await alice.hasStatus("Saved");
  await second(bob);
  await bob.hasStatus("On this device");
  await bob.page.close();
  bob.linked = true;
  bob.page = await bob.newTab(conversation.id);
  for (const person of [alice, bob]) await expect.poll(() => linesOn(person)).toEqual(lines);
}

test("the next page sends a closed page's words, and leaves them where they land", async () => {
  const replace = at("5", "Shift+ArrowLeft", "7");
  await crossAndReopen("Due in 5", replace, at("5", "Space", "d"), "Due in  d7");
});

test("the next page gives a heading to the words that a closed page's Enter moved", async () => {
  const enter = at("Plan", "Home", "Enter");
  await crossAndReopen("Intro\nPlan", heading, enter, "Intro", "", "h1 Plan");
});

test("two styles for the first line leave one line, with the later style", async () => {
  const { bothSee, stored } = await cross("Plan", heading, bullet);
  await bothSee("bullet Plan");
  await expect.poll(stored).toBe("{bullet:\n}Plan");
});

test.each([
  ["before", prefix, heading],
  ["after", heading, prefix],
])(
  "typing at the start %s the first line is styled stays in that line",
  async (_when, first, second) => {
    const { bothSee, stored } = await cross("Plan", first, second);
    await bothSee("h1 Recovery Plan");
    await expect.poll(stored).toBe("{h1:\n}Recovery Plan");
  },
);

test("undoing the first line's style leaves someone else's later one", async () => {
  const { alice, bob, bothSee } = await cross("Plan", heading, at("Plan", "!"));
  await bothSee("h1 Plan!");
  await bullet(bob);
  await bothSee("bullet Plan!");
  await alice.press("Control+z", "End", "?");
  await bothSee("bullet Plan!?");
});

test("the first line is right even if whoever styled it has gone", async () => {
  const conversation = await startConversation([BOB], (edits) => edits.post("Plan"));
  const alice = await Person.arrive(ALICE, conversation.id);
  const bob = await Person.arrive(BOB, conversation.id, { cuttable: true });
  bob.linked = false;
  await heading(alice);
  await alice.hasStatus("Saved");
  await alice.page.close();
  await prefix(bob);
  bob.linked = true;
  await bob.hasStatus("Saved");
  await bob.page.reload();
  await expect.poll(() => linesOn(bob)).toEqual(["h1 Recovery Plan"]);
  await at("Plan", "Control+Alt+Digit2", "Enter", "x")(bob);
  await bob.hasStatus("Saved");
  await bob.page.reload();
  await expect.poll(() => linesOn(bob)).toEqual(["h2 Recovery Plan", "x"]);
});

test("a tick goes to its item while someone makes room above it", async () => {
  const conversation = await startConversation([BOB], (edits) => edits.post("List\nMilk"));
  const alice = await Person.arrive(ALICE, conversation.id);
  await at("Milk", "Control+Shift+Digit9")(alice);
  const bob = await Person.arrive(BOB, conversation.id, { cuttable: true });
  await expect.poll(() => linesOn(bob)).toEqual(["List", "check Milk"]);
  bob.linked = false;
  await at("Milk", "Control+Alt+Enter")(alice);
  await at("Milk", "Home", "Enter")(bob);
  bob.linked = true;
  await expect.poll(() => linesOn(alice)).toEqual(["List", "check ", "check+ Milk"]);
});

const deleteWord =
  (...keys: string[]): Act =>
  async (person) => {
    await person.point(0, "not ", "select");
    await person.press("Backspace", ...keys);
  };

test("a word that two people delete at once, and both restore, comes back once", async () => {
  const { alice, bob, bothSee } = await cross("Do not pay", deleteWord(), deleteWord());
  await bob.point(0, "pay");
  await bob.type("!");
  await bothSee("Do pay!");
  await bob.press("Control+z");
  await Promise.all([alice.press("Control+z"), bob.press("Control+z")]);
  await bob.point(0, "pay");
  await bob.type(".");
  await bothSee("Do not pay.");
});

test("so does one that both restore before they hear of each other", async () => {
  const undone = deleteWord("Control+z");
  const { bob, bothSee } = await cross("Do not pay", undone, undone);
  await bob.point(0, "pay");
  await bob.type(".");
  await bothSee("Do not pay.");
});

test("Enter at a line's start leaves another's keys in the line above", async () => {
  const { bob, message, aliceTypes } = await neighbours("Pay 15\nNext");
  await bob.point(0, "Next");
  await bob.press("Home");
  bob.linked = false;
  await aliceTypes(6, "00");
  await bob.press("Enter");
  bob.linked = true;
  await expect.poll(() => message.text.split("\n").length).toBe(3);
  expect(message.text).toBe("Pay 1500\n\nNext");
});
