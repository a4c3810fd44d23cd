// Bob's edit crosses Ann's, and his page closes before it hears of hers. His next page puts it right.
import { deleteSelection } from "prosemirror-commands";
import { afterEach, beforeEach, describe, expect, test, vi } from "vitest";
import { LeftEdits } from "../../src/app/account/left-edits";
import { splitLine, toggleChecked } from "../../src/app/editor/commands";
import { FORMATS } from "../../src/app/editor/formats";
import { attributesOf, spansOf } from "../../src/client";
import { randomFrom } from "../support/documents";
import { FakeHost } from "../support/fake-host";
import { settle, Tab } from "../support/tab";
import { backspace, exchange, keys, ViewlessEditor } from "../support/viewless-editor";

const [ANN, BOB] = ["ann@a.example", "bob@b.example"];

type Story = (ann: ViewlessEditor, bob: ViewlessEditor) => unknown;

beforeEach(() => void vi.useFakeTimers());
afterEach(() => {
  vi.clearAllTimers();
  vi.useRealTimers();
});

async function start(text: string) {
  vi.clearAllTimers();
  const host = new FakeHost(text, [ANN, BOB]);
  const tabs = [new Tab(host, ANN), new Tab(host, BOB)] as const;
  await settle(...tabs);
  return { host, ann: new ViewlessEditor(tabs[0]), bob: new ViewlessEditor(tabs[1]) };
}

describe.each(["sent", "unsent"])("with the closed page's edits %s", (state) => {
  async function afterReopening(
    text: string,
    story: Story,
    { failures = 0, meanwhile }: { failures?: number; meanwhile?: Story } = {},
  ): Promise<string[]> {
    const { host, ann, bob } = await start(text);
    await story(ann, bob);
    await settle(ann.tab);
    if (state === "sent") while (bob.tab.link.upload());
    const stored = bob.tab.close();
    await exchange(ann);
    await meanwhile?.(ann, bob);
    await exchange(ann);

    const tab = new Tab(host, BOB);
    const left = new LeftEdits(BOB, {
      changes: (_id, after) =>
        failures-- > 0 ? Promise.reject(new Error("Offline.")) : Promise.resolve(host.page(after)),
    });
    tab.adopt(stored);
    left.add(stored);
    left.show(tab.conversation);
    await settle(tab);
    await vi.advanceTimersByTimeAsync(6000);
    await exchange(new ViewlessEditor(tab), ann);
    return ann.lines;
  }

  const addDays: Story = (ann, bob) => {
    ann.at("5").run(...keys("70"));
    bob.at("5", "end").run(...keys(" days"));
  };

  test("words that crossed the replacement of one character are not moved", async () => {
    expect(await afterReopening("Due in 5.", addDays)).toEqual(["Due in  days70."]);
  });

  test("words that merely crossed stay where they are", async () => {
    const lines = await afterReopening("A:", (ann, bob) => {
      ann.at(":", "end").run(...keys("ann"));
      bob.at(":", "end").run(...keys("bob"));
    });
    expect(lines).toEqual(["A:bobann"]);
  });

  test.each(["Enter", "heading"])("a heading stays with its words after its %s", async (own) => {
    const lines = await afterReopening("Intro\nPlan", (ann, bob) => {
      (own === "Enter" ? ann : bob).at("Plan").run(FORMATS.h1.command);
      (own === "Enter" ? bob : ann).at("Plan", "start").run(splitLine);
    });
    expect(lines).toEqual(["Intro", "", "h1 Plan"]);
  });

  test("a tick stays with its item", async () => {
    const lines = await afterReopening("List\nMilk", async (ann, bob) => {
      ann.at("Milk").run(FORMATS.check.command);
      await exchange(ann, bob);
      ann.at("Milk").run(toggleChecked);
      bob.at("Milk", "start").run(...keys("Eggs"), splitLine);
    });
    expect(lines).toEqual(["List", "check Eggs", "check+ Milk"]);
  });

  const slip = (editor: ViewlessEditor) => editor.at(" now").run(backspace).perform("undo");
  const bothSlip: Story = (...editors) => editors.map(slip);

  test("two undone deletions leave the words once", async () => {
    expect(await afterReopening("Pay now", bothSlip)).toEqual(["Pay now"]);
  });

  test("also if the history cannot be read at first", async () => {
    expect(await afterReopening("Pay now", bothSlip, { failures: 1 })).toEqual(["Pay now"]);
  });

  test("undone deletions do not bring back what someone else deleted first", async () => {
    const lines = await afterReopening("Pay now", (ann, bob) => {
      ann.at(" now").run(backspace);
      slip(slip(bob))
        .at("now", "end")
        .run(...keys("!"));
    });
    expect(lines).toEqual(["Pay!"]);
  });

  test("an undone deletion that was saved first keeps its words", async () => {
    const lines = await afterReopening("Pay now", async (ann, bob) => {
      for (const editor of [bob, ann]) editor.at(" now").run(backspace);
      await vi.advanceTimersByTimeAsync(0);
      while (bob.tab.link.upload());
      bob.perform("undo");
    });
    expect(lines).toEqual(["Pay now"]);
  });

  /** As a page of 0.3.0 does, which may have left that unsent. */
  const moveDays = ({ tab: { conversation, message } }: ViewlessEditor) =>
    conversation.edit((edits) => {
      const days = message.items.slice(7, 12);
      edits.delete(message, days);
      const attributes = attributesOf({ restored: "moved" });
      const steps = [{ keep: 7, kind: "format", count: 5, attributes }] as const;
      edits.ops.push({ op: { kind: "edit", message: message.id, steps }, marked: days });
      edits.insert(message, message.items.slice().at(-1), spansOf(days));
    });

  test.each([
    ["is saved", false, "Due in 7 days!"],
    ["leaves a deletion standing", true, "Due in 7!"],
  ])("a move by a page of 0.3.0 %s", async (_what, deletes, text) => {
    const lines = await afterReopening("Due in  days7", (ann, bob) => {
      if (deletes) ann.at(" days").run(backspace);
      moveDays(bob);
      bob.tab.type("!");
    });
    expect(lines).toEqual([text]);
  });

  if (state === "sent") {
    test.each([3, 7])("doubled words stay once if someone has deleted those at %i", async (at) => {
      const meanwhile: Story = (ann) => {
        expect(ann.lines).toEqual(["Pay now now"]);
        ann.select(at, at + 4).run(backspace);
      };
      expect(await afterReopening("Pay now", bothSlip, { meanwhile })).toEqual(["Pay now"]);
    });

    test("words that came back stay if someone has typed on from them", async () => {
      const story: Story = (ann, bob) => [ann.at(" now").run(backspace), slip(bob)];
      const meanwhile: Story = (ann) => ann.at("now", "end").run(...keys("here"));
      expect(await afterReopening("Pay now", story, { meanwhile })).toEqual(["Pay nowhere"]);
    });
  }

  test("after any deletions and undos, it has the letters that it has if the page stays open", async () => {
    for (let seed = 1; seed <= 100; seed++) {
      const story: Story = (ann, bob) => {
        const random = randomFrom(Math.imul(seed, 0x9e3779b1));
        for (let step = 0; step < 14; step++) {
          const [editor, turn, from] = [random(3) === 0 ? ann : bob, random(8), random(5)];
          if (turn < 3) editor.select(from, from + 1 + random(3)).run(deleteSelection);
          else if (turn < 4) editor.select(from).run(...keys(String.fromCharCode(0x4e00 + step)));
          else editor.perform(turn < 7 ? "undo" : "redo");
        }
      };
      const { ann, bob } = await start("abcdefgh");
      story(ann, bob);
      await exchange(ann, bob);
      const letters = (lines: string[]) => lines.join("").split("").sort();
      const lines = await afterReopening("abcdefgh", story);
      expect(letters(lines), `seed ${seed}`).toEqual(letters(ann.lines));
    }
  }, 300_000);

  test("after any edits, it has the letters that it has if the page stays open", async () => {
    for (let seed = 1; seed <= 100; seed++) {
      const story: Story = (ann, bob) => {
        const random = randomFrom(Math.imul(seed, 0x9e3779b1));
        let code = 0x4e00;
        const letters = () => keys(String.fromCharCode(code++, code++));
        for (const editor of [ann, bob, ann, bob]) {
          const choices = [letters(), letters(), [backspace], [splitLine], [FORMATS.h1.command]];
          const from = 2 + random(4);
          editor.select(from, from + random(2)).run(...(choices[random(choices.length)] ?? []));
        }
      };
      const { ann, bob } = await start("a\nbc\nd");
      story(ann, bob);
      await exchange(ann, bob);
      const letters = (lines: string[]) =>
        lines
          .join("")
          .match(/[a-d\u4e00-\u9fff]/g)
          ?.sort();
      const lines = await afterReopening("a\nbc\nd", story);
      expect(letters(lines), `seed ${seed}`).toEqual(letters(ann.lines));
    }
  });
});

test("a tab that has handed its edits to another leaves the mending to that one", async () => {
  const { host, ann, bob } = await start("Intro\nPlan");
  ann.at("Plan").run(FORMATS.h1.command);
  bob.at("Plan", "start").run(splitLine);
  await settle(ann.tab);
  const stored = bob.tab.close();
  const tab = new Tab(host, BOB);
  const left = new LeftEdits(BOB, { changes: (_id, after) => Promise.resolve(host.page(after)) });
  tab.adopt(stored);
  await settle(tab);
  tab.reopen();
  left.add(stored);
  left.forget(stored);
  left.show(tab.conversation);
  await settle(tab);
  await exchange(new ViewlessEditor(tab), ann);
  expect(ann.lines).toEqual(["Intro", "h1 ", "Plan"]);
});
