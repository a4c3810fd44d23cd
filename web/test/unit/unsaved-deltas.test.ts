import { expect, test } from "vitest";
import { attributesOf, type Change, Edits, LocalDocument, type Op } from "../../src/client";
import { currentOps } from "../../src/client/document/current-ops";
import type { LocalOp } from "../../src/client/document/local-document";
import { type UnsavedDelta, UnsavedDeltas } from "../../src/client/document/unsaved-deltas";
import { randomFrom } from "../support/documents";

const ME = { author: "me@a.example", writer: 1 };
const THEM = { author: "them@b.example", writer: 2 };

function randomEdit(document: LocalDocument, random: (bound: number) => number): LocalOp[] {
  const edits = new Edits(document, "");
  const message = document.messages[0] ?? expect.unreachable();
  for (let count = 1 + random(2); count > 0; count--) {
    const at = random(message.items.length + 1);
    const items = message.items.slice(at, at + 1 + random(3));
    const spans = ["ab", "😀"].map((text) => ({
      text,
      attributes: attributesOf({ n: `${random(2)}` }),
    }));
    if (items.length === 0 || random(3) > 0) edits.insert(message, message.items.before(at), spans);
    else if (random(2)) edits.delete(message, items);
    else edits.format(message, items, attributesOf({ n: `${random(9)}` }));
  }
  return edits.ops;
}

test("unsaved deltas stand in a later snapshot where they stood for their writer", () => {
  for (let seed = 1; seed <= 500; seed++) {
    const random = randomFrom(seed * 7919);
    const host = new LocalDocument();
    const first = new Edits(host, "");
    first.post("start");
    host.confirm(first.ops, 0);
    const mine = LocalDocument.load(host.content());
    const changes: Change[] = [];
    const deltas: UnsavedDelta[] = [];
    const opsOf = (locals: LocalOp[]): Op[] => locals.map(({ op }) => op);
    // The host has saved the writer's first delta, but its later ones are based on the version before.
    const early = randomEdit(mine, random);
    changes.push({ ...ME, number: 1, timeMs: 0, ops: opsOf(early) });
    host.applyRemote(changes[0] ?? expect.unreachable());
    let heard = 0;
    const hear = () => {
      const change = changes[heard++] ?? expect.unreachable();
      if (change.writer === ME.writer) mine.confirm(early, 0);
      else mine.applyRemote(change);
    };
    for (let step = 0; step < 20; step++) {
      const turn = random(3);
      if (turn === 0) deltas.push({ baseVersion: heard, ops: opsOf(randomEdit(mine, random)) });
      if (turn === 1 && heard < changes.length) hear();
      if (turn !== 2) continue;
      const ops = randomEdit(host, random);
      host.confirm(ops, 0);
      changes.push({ ...THEM, number: changes.length, timeMs: 0, ops: opsOf(ops) });
    }
    while (heard < changes.length) hear();

    const reloaded = LocalDocument.load(host.content());
    const after = deltas[0]?.baseVersion ?? 0;
    const unsaved = new UnsavedDeltas(reloaded, { after, changes: changes.slice(after) }, ME);
    for (const delta of deltas) unsaved.apply(delta);
    expect(reloaded.messages[0]?.runs, `seed ${seed}`).toEqual(mine.messages[0]?.runs);
  }
});

test("ops gathered over several versions mean the same at the latest", () => {
  for (let seed = 1; seed <= 500; seed++) {
    const random = randomFrom(seed * 7919);
    const host = new LocalDocument();
    const first = new Edits(host, "");
    first.post("start");
    host.confirm(first.ops, 0);
    const mine = LocalDocument.load(host.content());
    const change = (locals: LocalOp[]) => ({
      ...THEM,
      number: 1,
      timeMs: 0,
      ops: locals.map(({ op }) => op),
    });
    let gathered: LocalOp[] = [];
    for (let step = 0; step < 8; step++) {
      const theirs = randomEdit(host, random);
      host.confirm(theirs, 0);
      mine.applyRemote(change(theirs));
      gathered = currentOps(mine, [...gathered, ...randomEdit(mine, random)]);
    }
    host.applyRemote(change(gathered));
    expect(host.messages[0]?.runs, `seed ${seed}`).toEqual(mine.messages[0]?.runs);
  }
});
