// A line's marker holds its tick and its style, and stays with its text on the first line too.
import { expect, test } from "vitest";
import { ALICE, BOB, startConversation } from "../support/federation";
import { linesOn } from "../support/markup";
import { Person } from "../support/person";

/** Alice has typed this. */
async function pair(typed: string, ...lines: string[]) {
  const { id } = await startConversation([BOB]);
  const alice = await Person.arrive(ALICE, id, { cuttable: true });
  const bob = await Person.arrive(BOB, id, { cuttable: true });
  await alice.composer.click();
  await alice.type(typed);
  const bothSee = async (...lines: string[]) => {
    for (const person of [alice, bob]) await expect.poll(() => linesOn(person)).toEqual(lines);
  };
  await bothSee(...lines);
  return { alice, bob, bothSee };
}

async function at(person: Person, words: string, ...keys: string[]): Promise<void> {
  await person.point(0, words);
  await person.press(...keys);
}

const TICK = "Control+Alt+Enter";
const HEADING = "Control+Alt+Digit1";
const checklist = () => pair("[] Backup\nMigrate", "check Backup", "check Migrate");

test("ticks stay with their items when a change to the first line is undone", async () => {
  const { alice, bob, bothSee } = await checklist();
  await at(alice, "Backup", "Home", "Shift+ArrowDown", "Backspace");
  await bothSee("check Migrate");
  await at(bob, "Migrate", TICK);
  await bothSee("check+ Migrate");
  await alice.press("Control+z");
  await bothSee("check Backup", "check+ Migrate");

  await at(alice, "Backup", "Home", "Enter");
  await bothSee("check ", "check Backup", "check+ Migrate");
  await at(bob, "Backup", TICK);
  await bothSee("check ", "check+ Backup", "check+ Migrate");
  await alice.press("Control+z");
  await bothSee("check+ Backup", "check+ Migrate");
  await alice.press("Control+Shift+z");
  await bothSee("check ", "check+ Backup", "check+ Migrate");
});

test.each([
  ["Backup", ["Shift+ArrowDown", "Backspace"], ["check Migrate"]],
  ["Migrate", ["Shift+ArrowDown", "Control+x"], ["check+ Migrate"]],
  ["Migrate", ["Shift+ArrowDown", "Shift+ArrowRight", "Delete"], ["check+ igrate"]],
  ["Backup", ["Enter", "ArrowUp", "A"], ["check A", "check+ Backup", "check Migrate"]],
])("a tick on %s crosses %j on the first line", async (item, keys, lines) => {
  const { alice, bob, bothSee } = await checklist();
  bob.linked = false;
  await at(bob, item, TICK);
  await at(alice, "Backup", "Home", ...keys);
  await alice.hasStatus("Saved");
  bob.linked = true;
  await bob.hasStatus("Saved");
  await bothSee(...lines);
});

async function headingCrossesEnter(when: string, lines: string[]) {
  const { alice, bob, bothSee } = await pair(lines.join("\n"), ...lines);
  const [early, late] = when === "before" ? [alice, bob] : [bob, alice];
  late.linked = false;
  await at(alice, "Plan", HEADING);
  await at(bob, "Plan", "Home", "Enter");
  await early.hasStatus("Saved");
  late.linked = true;
  await bothSee(...lines.slice(0, -1), "", "h1 Plan");
}

test.each(["before", "after"])(
  "a heading made just %s Enter at its start stays with its words",
  (when) => headingCrossesEnter(when, ["Plan"]),
);

test.each(["before", "after"])("so does one on a later line, made %s", (when) =>
  headingCrossesEnter(when, ["Intro", "Plan"]),
);

test("undoing one's first line leaves it blank, and the next words out of someone's item", async () => {
  const { alice, bob, bothSee } = await pair("I", "I");
  await at(bob, "I", "Enter", "-", "Space", "a");
  await bothSee("I", "bullet a");
  await alice.press("Control+z", "x");
  await bothSee("x", "bullet a");
});

test("undoing Enter at the start of a line leaves the caret in that line", async () => {
  const { bob, bothSee } = await pair("Intro\nPlan", "Intro", "Plan");
  await at(bob, "Plan", "Home", "Enter", "Control+z", "x");
  await bothSee("Intro", "xPlan");
});
