// Clients against a host that orders their deltas: each letter must be saved where it was typed.
import { fromBinary, toBinary } from "@bufbuild/protobuf";
import { afterEach, beforeEach, expect, test, vi } from "vitest";
import { attributesOf, typedText } from "../../src/client";
import { DeltaSchema } from "../../src/client/generated/lattice/document_pb";
import { randomFrom, typeAt } from "../support/documents";
import { FakeHost } from "../support/fake-host";
import { settle, Tab } from "../support/tab";

const ANN = "ann@a.example";
const BOB = "bob@b.example";

let host: FakeHost;
let ann: Tab;
let bob: Tab;

const tick = (ms = 0) => vi.advanceTimersByTimeAsync(ms);

async function expectSaved(text: string, ...tabs: Tab[]): Promise<void> {
  await settle(...tabs);
  expect(host.text).toBe(text);
  for (const { conversation } of tabs) {
    expect(conversation.saveState).toBe("saved");
    expect(conversation.document?.content()).toEqual(host.document.content());
  }
}

async function anotherTab(): Promise<Tab> {
  const tab = new Tab(host, BOB);
  await settle(tab);
  return tab;
}

beforeEach(async () => {
  vi.useFakeTimers();
  host = new FakeHost("Start here", [ANN, BOB]);
  [ann, bob] = [new Tab(host, ANN), new Tab(host, BOB)];
  await settle(ann, bob);
});

afterEach(() => {
  vi.clearAllTimers();
  vi.useRealTimers();
});

test("an edit in a listener is saved in its place", async () => {
  const stop = bob.conversation.othersEdits.subscribe(() => {
    stop();
    bob.type("!", bob.message.text.indexOf(" here"));
  });
  ann.type("So: ", 0);
  await expectSaved("So: Start! here", ann, bob);
});

test("an edit within an edit is saved in its place", async () => {
  bob.conversation.edit((edits) => {
    typeAt(0, "So: ")(edits, bob.message);
    bob.type("!", 9);
  });
  await expectSaved("So: Start! here", ann, bob);
});

test("after a quick return, the answer to the earlier Open is not taken for the later one's", async () => {
  bob.reopen();
  await tick();
  while (bob.link.upload() || bob.link.serve());
  bob.reopen();
  ann.type("!");
  await settle(ann);
  await expectSaved("Start here!", ann, bob);
});

test("typing goes on after a quick return while a delta is gathering", async () => {
  host.gatherMs = 500;
  bob.type(".");
  await settle(bob);
  bob.type(" one");
  bob.reopen();
  await settle(bob);
  bob.type(" two");
  await tick(2000);
  await expectSaved("Start here. one two", bob);
});

test("a tab that is behind a closed tab's typing stays editable, and shows it once it has caught up", async () => {
  const other = await anotherTab();
  other.cut();
  bob.type(" one");
  await settle(bob);
  bob.cut();
  bob.type(" two");
  other.client.resend(bob.close());
  expect([other.conversation.canEdit, other.conversation.earlierTyping()]).toEqual([true, "two"]);
  other.type("So: ", 0);
  await expectSaved("So: Start here one two", other);
});

test("a closed tab's typing is not put into a document that lacks its earlier words", async () => {
  const other = await anotherTab();
  other.cut();
  bob.type(" one");
  await tick();
  while (bob.link.upload());
  bob.type(" two");
  bob.link.download();
  bob.cut();
  other.client.resend(bob.close());
  expect(other.message.text).toBe("Start here");
  other.type(" NOW", 5);
  await expectSaved("Start NOW here one two", other);
});

test("a leap that was made for the writer before a takeover is not applied", async () => {
  const other = await anotherTab();
  other.cut();
  bob.type(" 100", 5);
  await tick();
  while (bob.link.upload());
  for (const letter of "abc") ann.type(letter);
  await settle(ann);
  other.link.upload();
  await tick();
  while (other.link.upload() || other.link.serve());
  other.client.resend(bob.close());
  await expectSaved("Start 100 hereabc", other);
});

test("a tab that has typed before still carries on after a closed tab's typing", async () => {
  const other = await anotherTab();
  other.type(".");
  await settle(other, bob);
  for (const tab of [other, bob]) tab.cut();
  bob.type(" one");
  other.client.resend(bob.close());
  other.type(" two");
  await expectSaved("Start here. one two", other);
});

test("typing from a history that a restore has lost is not taken over", async () => {
  bob.cut();
  bob.type(" lost");
  const stored = bob.close().map((it) => {
    const delta = fromBinary(DeltaSchema, it.bytes);
    return { ...it, bytes: toBinary(DeltaSchema, { ...delta, baseHash: Uint8Array.of(9) }) };
  });
  const other = await anotherTab();
  other.client.resend(stored);
  other.type("!");
  await tick();
  expect([other.message.text, other.link.deltas.at(-1)?.number]).toEqual(["Start here!", 1n]);
});

test("after a crash, typing goes on behind what the store has", async () => {
  bob.cut();
  bob.type(" one");
  const other = await anotherTab();
  other.client.resend(bob.stored);
  other.type(" two");
  await expectSaved("Start here one two", other);
});

test("a writer whose stored deltas are all saved is not carried on, since it may have sent more", async () => {
  bob.type(" one");
  const stored = [...bob.stored];
  await settle(bob);
  bob.type(" two");
  await tick();
  const other = await anotherTab();
  other.client.resend(stored);
  await tick();
  // The changes since its base come before its answer.
  const resent = other.link.received.filter((kind) => kind.case === "submit");
  for (const kind of resent) other.link.received.splice(other.link.received.indexOf(kind), 1);
  await settle(other);
  other.link.received.push(...resent);
  other.type("So: ", 0);
  await settle(bob);
  await expectSaved("So: Start here one two", other);
});

test("typing under a number that a failed store did not know to be taken is kept, not called saved", async () => {
  const other = await anotherTab();
  other.mayBeRefused = true;
  other.cut();
  bob.type(" one");
  other.adopt([...bob.stored]);
  bob.written = () => Promise.reject(new Error("The disk is full."));
  bob.type(" two");
  other.type("!");
  await settle(bob);
  // The update comes before any answer.
  other.link.upload();
  await tick();
  const submits = other.link.received.filter((kind) => kind.case === "submit");
  for (const kind of submits) other.link.received.splice(other.link.received.indexOf(kind), 1);
  await settle(other);
  other.link.received.push(...submits);
  await settle(other);
  expect([other.conversation.refusal?.text, other.message.text]).toEqual(["!", host.text]);
});

test("stored typing reads as it stood, though others typed meanwhile and the page was reloaded", async () => {
  const hearAnn = async (tab: Tab) => {
    ann.type("So: ", 0);
    await settle(ann);
    tab.link.serve();
    while (tab.link.download());
  };
  const backspace = ({ conversation, message }: Tab) =>
    conversation.edit((edits) => edits.delete(message, message.items.slice().slice(-1)));
  bob.type(" wrdzz");
  await hearAnn(bob);
  backspace(bob);
  await hearAnn(bob);
  const other = await anotherTab();
  other.adopt(bob.close());
  await tick();
  const isSubmit = (kind: { case?: string }) => kind.case === "submit";
  other.link.received.splice(other.link.received.findIndex(isSubmit), 2);
  await settle(other);
  backspace(other);
  other.type("o", other.message.items.length - 2);
  expect(typedText(other.close())).toBe("word");
});

test("a write that the store fails does not keep typing from the host", async () => {
  bob.cut();
  bob.type(" one");
  await tick(1500);
  bob.written = () => Promise.reject(new Error("The disk is full."));
  bob.type(" two");
  await expectSaved("Start here one two", bob);
});

test("a delta waits for its own write, not for an earlier one's", async () => {
  const writes: (() => void)[] = [];
  bob.written = () => new Promise((resolve) => writes.push(resolve));
  for (const word of [" one", " two", " three"]) bob.type(word);
  writes[0]?.();
  await tick();
  expect(bob.link.deltas.map(({ number }) => number)).toEqual([1n, 2n]);
});

test("every letter lands where it was typed, through slow links, reopenings, closed tabs and edits in listeners", async () => {
  for (let seed = 1; seed <= 60; seed++) {
    const random = randomFrom(Math.imul(seed, 0x9e3779b1));
    host = new FakeHost("<>", [ANN, BOB]);
    /** Each letter is new, and comes with its neighbours when it was typed. */
    const typed: string[] = [];
    const deleted = new Set<string>();
    const edit = ({ conversation }: Tab) => {
      const message = conversation.document?.messages[0];
      if (!message || !conversation.canEdit) return;
      const at = 1 + random(message.items.length - 1);
      const [left, right] = [message.text.charAt(at - 1), message.text.charAt(at)];
      if (random(5) === 0) {
        const patch = attributesOf({ [`k${random(2)}`]: "12".slice(random(3)) });
        conversation.edit((edits) => edits.format(message, message.items.slice(at, at + 3), patch));
        return;
      }
      if (right !== ">" && random(6) === 0) {
        deleted.add(right);
        conversation.edit((edits) => edits.delete(message, message.items.slice(at, at + 1)));
        return;
      }
      const letter = String.fromCharCode(0x4e00 + typed.length);
      typed.push(left + letter + right);
      conversation.edit((edits) => typeAt(at, letter)(edits, message));
    };
    let eager = true;
    const listen = (tab: Tab) => {
      const mayEdit = () => eager && random(12) === 0 && edit(tab);
      tab.conversation.othersEdits.subscribe(mayEdit);
      tab.conversation.changes.subscribe(mayEdit);
      return tab;
    };
    const tabs = [ANN, BOB, BOB].map((address) => listen(new Tab(host, address)));
    for (let step = 0; step < 600; step++) {
      const index = random(tabs.length);
      const tab = tabs[index] ?? expect.unreachable();
      const turn = random(100);
      if (turn < 12) edit(tab);
      else if (turn < 42) for (let n = 1 + random(5); n > 0; n--) tab.link.upload();
      else if (turn < 62) tab.link.serve();
      else if (turn < 90) for (let n = 1 + random(5); n > 0; n--) tab.link.download();
      else if (turn < 92) tab.cut();
      else if (turn < 94) host.gatherMs = 300 * random(2);
      else if (turn < 96) await tick(random(1200));
      else if (turn < 98) {
        tab.reopen();
        listen(tab);
      } else if (index > 0) {
        tabs[index] = listen(new Tab(host, BOB));
        tabs[1 + random(2)]?.adopt(tab.close());
      }
      await tick();
      const { access, document, version } = tab.conversation;
      if (access === "open" && step % 5 === 0)
        expect(document?.withoutUnsaved().content()).toEqual(host.contents.get(version));
      for (const { writer } of tab.stored.slice(-1)) {
        const own = tab.stored.filter((it) => it.writer === writer);
        own.sort((a, b) => a.number - b.number);
        const shown = tab.conversation.typingOf(writer, own[0]?.number ?? 0);
        if (shown) expect({ seed, text: typedText(own) }).toEqual({ seed, text: shown.text });
      }
    }
    eager = false;
    for (let round = 0; round < 3; round++) {
      await tick(5000);
      await settle(...tabs);
    }

    const items = host.document.messages[0]?.items.all() ?? [];
    const order = items.map(({ char }) => char).join("");
    const misplaced = typed.filter((three) => {
      const [left = -1, letter = -1, right = -1] = [...three].map((it) => order.indexOf(it));
      return !(left >= 0 && left < letter && letter < right);
    });
    const gone = items.filter((item) => item.deleted).map(({ char }) => char);
    expect({ seed, misplaced, count: items.length, deleted: new Set(gone) }).toEqual({
      seed,
      misplaced: [],
      count: typed.length + 2,
      deleted,
    });
    await expectSaved(host.text, ...tabs);
    for (const tab of tabs) tab.close();
  }
}, 300_000);
