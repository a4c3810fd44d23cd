// Two editors change the same place before either has heard of the other, in both of the host's orders.
import { deleteSelection } from "prosemirror-commands";
import { afterEach, beforeEach, describe, expect, test, vi } from "vitest";
import { joinWithPrevious, splitLine, toggleChecked } from "../../src/app/editor/commands";
import { FORMATS } from "../../src/app/editor/formats";
import { randomFrom } from "../support/documents";
import { FakeHost } from "../support/fake-host";
import { settle, Tab } from "../support/tab";
import { backspace, exchange, keys, ViewlessEditor } from "../support/viewless-editor";

const PEOPLE = ["ann@a.example", "bob@b.example"] as const;

beforeEach(() => void vi.useFakeTimers());
afterEach(() => {
  vi.clearAllTimers();
  vi.useRealTimers();
});

async function start(text: string) {
  vi.clearAllTimers();
  const host = new FakeHost(text, PEOPLE);
  const tabs = [new Tab(host, PEOPLE[0]), new Tab(host, PEOPLE[1])] as const;
  await settle(...tabs);
  const [ann, bob] = [new ViewlessEditor(tabs[0]), new ViewlessEditor(tabs[1])];
  const bothSee = async (...lines: string[]) => {
    await exchange(ann, bob);
    expect([ann.lines, bob.lines]).toEqual([lines, lines]);
  };
  return { host, ann, bob, bothSee };
}

/** Takes an editor's socket away while enough happens for it to return by a leap. */
async function leapBack(away: ViewlessEditor, other: ViewlessEditor): Promise<void> {
  away.tab.cut();
  for (const letter of "xyz") other.tab.type(letter, 0);
  other.tab.conversation.edit((edits) =>
    edits.delete(other.tab.message, other.tab.message.items.slice(0, 3)),
  );
  await exchange(other, away);
}

describe.each(["Ann", "Bob"])("with %s's edit ordered first", (first) => {
  const inOrder = (ann: ViewlessEditor, bob: ViewlessEditor) =>
    first === "Ann" ? exchange(ann, bob) : exchange(bob, ann);
  const ways = {
    "typed over": (bob: ViewlessEditor, old: string) => bob.at(old).run(...keys("ten")),
    "deleted and retyped": (bob: ViewlessEditor, old: string) =>
      bob.at(old).run(backspace, ...keys("ten")),
    "backspaced and retyped": (bob: ViewlessEditor, old: string) =>
      bob.at(old, "end").run(...Array.from(old, () => backspace), ...keys("ten")),
  };

  describe.each(["five", "15", "5"])("words added on both sides of %s", (old) => {
    // One character has no inside, so Ann's words share a gap with what takes its place.
    const due = (word: string) =>
      `Due in about ${old === "5" && first === "Bob" ? ` days${word}` : `${word} days`}`;

    test.each(Object.entries(ways))("stay there when it is %s", async (_way, replace) => {
      const { ann, bob, bothSee } = await start(`Due in ${old}.`);
      ann.at(old, "end").run(...keys(" days"));
      ann.at(old, "start").run(...keys("about "));
      replace(bob, old);
      await inOrder(ann, bob);
      await bothSee(`${due("ten")}.`);
      bob.perform("undo");
      await bothSee(`Due in about ${old} days.`);
      ann.perform("undo").perform("undo");
      await bothSee(`Due in ${old}.`);
    });

    test("stay there when it is deleted and restored", async () => {
      const { ann, bob, bothSee } = await start(`Due in ${old}`);
      ann.at(old, "end").run(...keys(" days"));
      ann.at(old, "start").run(...keys("about "));
      bob.at(old).run(backspace).perform("undo");
      await inOrder(ann, bob);
      await bothSee(due(old));
    });
  });

  test.each(Object.entries(ways))(
    "a word that was %s comes back in one piece, before words added to its replacement",
    async (_way, replace) => {
      const { ann, bob, bothSee } = await start("Due in five");
      replace(bob, "five");
      await bothSee("Due in ten");
      ann.at("ten", "end").run(...keys(" days"));
      bob.perform("undo");
      await inOrder(ann, bob);
      await bothSee("Due in five days");
    },
  );

  test.each(["Ann", "Bob"])("so does one from which %s had deleted a letter", async (who) => {
    const { ann, bob, bothSee } = await start("Plan");
    const deleter = who === "Ann" ? ann : bob;
    deleter.at("a").run(backspace);
    await bothSee("Pln");
    bob.at("Pln").run(...keys("X"));
    await bothSee("X");
    ann.at("X", "end").run(...keys(" now"));
    bob.perform("undo");
    await inOrder(ann, bob);
    await bothSee("Pln now");
    ann.perform("undo");
    deleter.perform("undo");
    await bothSee("Plan");
  });

  test.each([
    ["Enter", [splitLine], [""]],
    ["Enter twice", [splitLine, splitLine], ["", ""]],
    ["a new line", [...keys("Note"), splitLine], ["Note"]],
    ["Enter and Backspace", [splitLine, joinWithPrevious], []],
  ])("a heading stays with its words across %s at their start", async (_keys, commands, above) => {
    const { ann, bob, bothSee } = await start("Intro\nPlan");
    ann.at("Plan", "end").run(FORMATS.h1.command);
    ann.at("Intro", "end").run(...keys("duction"));
    bob.at("Plan", "start").run(...commands);
    await inOrder(ann, bob);
    await bothSee("Introduction", ...above, "h1 Plan");
  });

  test("that heading outlasts the undoing of the Enter", async () => {
    const { ann, bob, bothSee } = await start("Intro\nPlan");
    ann.at("Plan", "end").run(FORMATS.h1.command);
    bob.at("Plan", "start").run(splitLine);
    await inOrder(ann, bob);
    bob.perform("undo");
    await bothSee("Intro", "h1 Plan");
    bob.perform("redo");
    await bothSee("Intro", "", "h1 Plan");
  });

  test("a tick stays with its item when another is typed before it", async () => {
    const { ann, bob, bothSee } = await start("List\nMilk");
    ann.at("Milk").run(FORMATS.check.command);
    await bothSee("List", "check Milk");
    ann.at("Milk").run(toggleChecked);
    bob.at("Milk", "start").run(...keys("Eggs"), splitLine);
    await inOrder(ann, bob);
    await bothSee("List", "check Eggs", "check+ Milk");
  });

  test("a style that its writer gave a blank line stays there", async () => {
    const { ann, bob, bothSee } = await start("Intro\nPlan");
    bob.at("Plan", "start").run(splitLine);
    await bothSee("Intro", "", "Plan");
    ann.select(6).run(FORMATS.h1.command);
    bob.at("Plan", "start").run(splitLine);
    await inOrder(ann, bob);
    await bothSee("Intro", "h1 ", "", "Plan");
  });
});

/** Bob's " days" is saved after the "7" that Ann typed over the "5", and so stands before it. */
async function inTheOtherOrder() {
  const started = await start("Due in 5");
  const { ann, bob } = started;
  ann.at("5").run(...keys("7"));
  bob.at("5", "end").run(...keys(" days"));
  await settle(ann.tab);
  await settle(bob.tab, ann.tab);
  return started;
}

test("no page moves words that crossed the replacement of one character", async () => {
  const { host, ann, bob, bothSee } = await inTheOtherOrder();
  const { version } = host;
  for (let round = 0; round < 3; round++) {
    await exchange(ann, bob);
    await vi.advanceTimersByTimeAsync(1000);
  }
  await bothSee("Due in  days7");
  expect(host.version).toBe(version);
});

test("so a program's deletion of those words stands, whenever it is saved", async () => {
  const { host, ann, bob } = await inTheOtherOrder();
  const { conversation, message } = ann.tab;
  conversation.edit((edits) => edits.delete(message, message.items.slice(7, 12)));
  await exchange(bob);
  await vi.advanceTimersByTimeAsync(1000);
  await exchange(bob);
  await settle(ann.tab);
  expect(host.text).toBe("Due in 7");
});

test("and so does one that their page never hears of", async () => {
  const { host, ann, bob } = await inTheOtherOrder();
  for (const editor of [ann, bob]) editor.refresh();
  ann.at(" days").run(backspace);
  await vi.advanceTimersByTimeAsync(1000);
  bob.refresh();
  await settle(ann.tab);
  while (bob.tab.link.upload());
  bob.tab.close();
  await exchange(ann);
  expect(host.text).toBe("Due in 7");
});

test("a letter returns to its place, though its word was typed over and restored in a leap", async () => {
  const { ann, bob, bothSee } = await start("Plan");
  ann.at("a").run(backspace);
  await bothSee("Pln");
  bob.at("Pln").run(...keys("X"));
  bob.perform("undo");
  await leapBack(ann, bob);
  ann.perform("undo");
  await bothSee("Plan");
});

test("undo does not double words that were deleted second, restored and deleted again", async () => {
  const { ann, bob, bothSee } = await start("Pay now");
  for (const editor of [ann, bob]) editor.at(" now").run(backspace).perform("undo");
  bob.at(" now").run(backspace);
  await bothSee("Pay now");
  bob.perform("undo");
  await bothSee("Pay now");
});

test("a style finds its place after a leap too", async () => {
  const { ann, bob, bothSee } = await start("Intro\nPlan");
  ann.at("Plan").run(FORMATS.h1.command);
  for (const letter of "abc") ann.tab.type(letter, 0);
  await settle(ann.tab);
  bob.tab.cut();
  while (bob.tab.link.upload() || bob.tab.link.download());
  bob.tab.link.serve();
  bob.at("Plan", "start").run(splitLine);
  await bothSee("cbaIntro", "", "h1 Plan");
});

test("text that two people deleted comes back once, also after a leap", async () => {
  const { ann, bob, bothSee } = await start("Start here");
  for (const editor of [ann, bob]) editor.at(" here").run(backspace);
  await settle(ann.tab);
  while (bob.tab.link.upload());
  await leapBack(bob, ann);
  for (const editor of [ann, bob]) editor.perform("undo");
  await bothSee("Start here");
});

test("undo reaches one's words that someone else deleted and restored", async () => {
  const { ann, bob, bothSee } = await start("Start here");
  bob.at("here", "end").run(...keys(" now"));
  await bothSee("Start here now");
  ann.at("here now").run(backspace).perform("undo").perform("redo").perform("undo");
  await bothSee("Start here now");
  bob.perform("undo");
  await bothSee("Start here");
  bob.perform("redo");
  await bothSee("Start here now");
  expect(ann.tab.message.runs.map(({ attributes }) => attributes.size)).not.toContain(1);
});

test.each(["within", "before"])(
  "it reaches them though they were deleted %s the leap that restores them",
  async (when) => {
    const { ann, bob, bothSee } = await start("Plan");
    bob.at("Plan", "end").run(...keys(" now"));
    await bothSee("Plan now");
    ann.at(" now").run(backspace);
    if (when === "before") await bothSee("Plan");
    ann.perform("undo");
    await leapBack(bob, ann);
    bob.perform("undo");
    await bothSee("Plan");
  },
);

test("a leap that deletes none of one's words is taken", async () => {
  const { ann, bob, bothSee } = await start("Plan");
  bob.at("Plan", "end").run(...keys(" now"));
  await bothSee("Plan now");
  ann.at("Plan").run(...keys("Go"));
  await leapBack(bob, ann);
  expect(bob.tab.link.received.filter((kind) => kind.case === "open")).toHaveLength(1);
  await bothSee("Go now");
});

test("it passes over the same words if someone else typed them again", async () => {
  const { ann, bob, bothSee } = await start("Limit ");
  bob.at("Limit ", "end").run(...keys("100"));
  await bothSee("Limit 100");
  ann.at("100").run(...keys("100"));
  await bothSee("Limit 100");
  bob.perform("undo");
  await bothSee("Limit 100");
});

/** Every letter that is typed is another one. */
function randomEdits(seed: number) {
  const random = randomFrom(Math.imul(seed, 0x9e3779b1));
  let code = 0x4e00;
  const letters = () => keys(String.fromCharCode(code++, code++).slice(random(2)));
  const edit = (editor: ViewlessEditor) => {
    const from = random(editor.tab.message.items.length + 1);
    const choices = [
      letters(),
      letters(),
      [deleteSelection],
      [deleteSelection, ...letters()],
      [splitLine],
      [joinWithPrevious],
      [FORMATS.h1.command],
      [FORMATS.bullet.command],
    ];
    editor.select(from, from + random(4)).run(...(choices[random(choices.length)] ?? []));
  };
  return { random, edit };
}

test("alone, undo and redo go back and forth through the same texts", async () => {
  for (let seed = 1; seed <= 150; seed++) {
    const { ann } = await start("one\ntwo\nsix");
    const { random, edit } = randomEdits(seed);
    const [done, undone]: [string[][], string[][]] = [[], []];
    for (let step = 0; step < 30; step++) {
      const [before, revision] = [ann.lines, ann.tab.message.revision];
      const [from, to] = random(3) > 0 ? [done, undone] : [undone, done];
      if (random(2) === 0 && from.length > 0) {
        ann.perform(from === done ? "undo" : "redo");
        expect(ann.lines, `seed ${seed}, step ${step}`).toEqual(from.pop());
        to.push(before);
      } else {
        edit(ann);
        if (ann.tab.message.revision === revision) continue;
        done.push(before);
        undone.length = 0;
      }
    }
  }
});

test("undoing a replacement leaves what was added on both sides of it there", async () => {
  for (let seed = 1; seed <= 40; seed++) {
    const { ann, bob, bothSee } = await start("abcdefgh");
    const random = randomFrom(Math.imul(seed, 0x9e3779b1));
    let code = 0x4e00;
    const fresh = (count: number) =>
      String.fromCharCode(...Array.from({ length: count }, () => code++));
    for (let step = 0; step < 12; step++) {
      const [text = ""] = bob.lines;
      const from = random(text.length);
      const old = text.slice(from, from + 1 + random(5));
      const [word, left, right] = [fresh(1 + random(3)), fresh(random(2)), fresh(1)];
      const around = (middle: string) =>
        text.slice(0, from) + left + middle + right + text.slice(from + old.length);
      bob.at(old).run(...keys(word));
      await exchange(bob, ann);
      ann.at(word, "end").run(...keys(right));
      ann.at(word, "start").run(...keys(left));
      await bothSee(around(word));
      if (random(2) === 0) continue;
      bob.perform("undo");
      await bothSee(around(old));
    }
  }
});

test("together, the corrections come to rest, and double no letter", async () => {
  for (let seed = 1; seed <= 150; seed++) {
    const { ann, bob } = await start("abc\ndef");
    const { random, edit } = randomEdits(seed);
    for (let step = 0; step < 25; step++) {
      const [one, other] = random(2) ? [ann, bob] : [bob, ann];
      if (random(5) === 0) one.perform(random(3) ? "undo" : "redo");
      else edit(one);
      if (random(4) > 0) continue;
      await exchange(one, other);
      const letters = [...one.tab.message.text.replaceAll("\n", "")];
      expect(letters, `seed ${seed}, step ${step}`).toEqual([...new Set(letters)]);
      expect(one.lines).toEqual(other.lines);
    }
  }
});

test.each(["without", "with"])(
  "over slow links and %s undo, no letter is lost, doubled or brought back",
  async (undo) => {
    for (let seed = 1; seed <= 150; seed++) {
      const { host, ann, bob } = await start("abc");
      const tab = new Tab(host, PEOPLE[1]);
      await settle(tab);
      const editors = [ann, bob, new ViewlessEditor(tab)];
      const random = randomFrom(Math.imul(seed, 0x9e3779b1));
      const typed = new Set("abc");
      const removed = new Set<string>();
      const fresh = () => {
        const letter = String.fromCharCode(0x4e00 + typed.size);
        typed.add(letter);
        return keys(letter);
      };
      for (let step = 0; step < 80; step++) {
        const editor = editors[random(editors.length)] ?? ann;
        const { link, message } = editor.tab;
        const turn = random(20);
        if (turn < 9) {
          if (turn < 4) while (link.upload());
          else while (link.serve() || link.download());
          editor.refresh();
        } else if (turn < 10) {
          editor.tab.cut();
        } else if (turn < 13) {
          await vi.advanceTimersByTimeAsync(1000);
          editor.refresh();
        } else {
          const before = message.items.slice();
          const at = Math.max(0, message.items.length - 1 - random(2));
          if (turn < 15) editor.select(at + 1).run(...fresh());
          else if (turn < 17) editor.select(at, at + 1).run(...fresh());
          else if (turn < 19 || undo === "without") editor.select(at, at + 1).run(deleteSelection);
          else editor.perform("undo");
          for (const { char, deleted } of before) if (deleted) removed.add(char);
        }
        await vi.advanceTimersByTimeAsync(0);
      }
      // A client that has given up on a silent link waits before it dials again.
      for (const editor of editors) editor.tab.client.retryNow();
      await exchange(...editors);
      for (const editor of editors) expect(editor.tab.conversation.saveState).toBe("saved");
      const saved = host.text.replaceAll("\n", "").split("").sort();
      const kept = [...typed].filter((it) => !removed.has(it)).sort();
      // Undo may bring a letter back, but only once.
      expect(saved, `seed ${seed}`).toEqual(
        undo === "with" ? [...new Set([...saved, ...kept])].sort() : kept,
      );
    }
  },
  300_000,
);
