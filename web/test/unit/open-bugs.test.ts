// Known issues. Each test fails at its last line, and passes only while it does.
import { afterEach, beforeEach, expect, test, vi } from "vitest";
import { splitLine } from "../../src/app/editor/commands";
import { FORMATS } from "../../src/app/editor/formats";
import { FakeHost } from "../support/fake-host";
import { settle, Tab } from "../support/tab";
import { backspace, exchange, keys, ViewlessEditor } from "../support/viewless-editor";

const ANN = "ann@a.example";
const BOB = "bob@b.example";

let host: FakeHost;
let ann: ViewlessEditor;
let bob: ViewlessEditor;

beforeEach(async () => {
  vi.useFakeTimers();
  host = new FakeHost("Due in 5\nPlan", [ANN, BOB]);
  const tabs = [new Tab(host, ANN), new Tab(host, BOB)] as const;
  await settle(...tabs);
  [ann, bob] = [new ViewlessEditor(tabs[0]), new ViewlessEditor(tabs[1])];
});

afterEach(() => {
  vi.clearAllTimers();
  vi.useRealTimers();
});

/** The host takes Bob's edits after Ann's, and he never hears of hers. */
async function bobSendsAndCloses(): Promise<void> {
  await settle(ann.tab);
  while (bob.tab.link.upload());
  bob.tab.close();
  await exchange(ann);
}

test.fails("words stay after one character that someone replaces meanwhile", async () => {
  ann.at("5").run(...keys("7"));
  bob.at("5", "end").run(...keys(" days"));
  await exchange(ann, bob);
  expect(ann.lines[0]).toBe("Due in 7 days");
});

test.fails(
  "a heading stays with its words across the Enter of a page that never returns",
  async () => {
    ann.at("Plan").run(FORMATS.h1.command);
    bob.at("Plan", "start").run(splitLine);
    await bobSendsAndCloses();
    expect(ann.lines.at(-1)).toBe("h1 Plan");
  },
);

test.fails(
  "two undone deletions leave the words once, though one's page never returns",
  async () => {
    for (const editor of [ann, bob]) editor.at(" in").run(backspace).perform("undo");
    await bobSendsAndCloses();
    expect(ann.lines[0]).toBe("Due in 5");
  },
);

test.fails("the second of two who deleted the same words can undo that", async () => {
  for (const editor of [ann, bob]) editor.at(" in").run(backspace);
  await settle(ann.tab);
  await exchange(ann, bob);
  bob.perform("undo");
  await exchange(ann, bob);
  expect(ann.lines[0]).toBe("Due in 5");
});
