import { expect, test } from "vitest";
import { Edits, LocalDocument } from "../../src/client";
import { Writer } from "../../src/client/session/writer";
import { typeAt } from "../support/documents";
import { ALICE, BOB, freeze, homeOf, join, startConversation } from "../support/federation";
import { Person } from "../support/person";

/** Makes the database as 0.2.0 did. */
async function storeAsBefore(bob: Person, unsaved: { bytes: number[] }[], refused: object[]) {
  await bob.page.goto("/favicon.svg");
  await bob.page.evaluate(
    async ({ name, unsaved, refused }) => {
      await new Promise((resolve) => (indexedDB.deleteDatabase(name).onsuccess = resolve));
      const opening = indexedDB.open(name, 1);
      opening.onupgradeneeded = () => {
        const db = opening.result;
        const deltas = db.createObjectStore("unsaved", { keyPath: ["writer", "number"] });
        deltas.createIndex("tab", "tab");
        const tab = `${name}/${crypto.randomUUID()}`;
        for (const it of unsaved) deltas.put({ ...it, bytes: Uint8Array.from(it.bytes), tab });
        const texts = db.createObjectStore("refused", { keyPath: "writer" });
        for (const it of refused) texts.put(it);
      };
      await new Promise((resolve) => (opening.onsuccess = resolve));
      opening.result.close();
    },
    { name: `lattice/${BOB}`, unsaved, refused },
  );
}

test("typing that 0.2.0 stored opens and is saved, after a closed tab or a crash", async () => {
  const alice = await startConversation([BOB], (edits) => {
    for (const text of ["Closed", "Crashed"]) edits.post(text);
  });
  const seen = await join(BOB, alice.id);
  await expect.poll(() => seen.document?.messages.length).toBe(2);
  // A delta has one encoding, in every release. Only a closed tab marked its last.
  const typeInto = (index: number, wasClosed: boolean) => {
    const document = LocalDocument.load(seen.document?.content() ?? expect.unreachable());
    const message = document.messages[index] ?? expect.unreachable();
    const writer = new Writer(alice.id, BOB);
    return Array.from(" tab").flatMap((key) => {
      const edits = new Edits(document, BOB);
      typeAt(message.items.length, key)(edits, message);
      return writer.write(edits.ops, seen.head).map(({ conversation, writer, number, bytes }) => ({
        ...{ conversation, writer, number, bytes: [...bytes] },
        ...(wasClosed && key === "b" && { last: true }),
      }));
    });
  };
  const bob = await Person.arrive(BOB, alice.id);
  const refusal = { conversation: alice.id, writer: 7, reason: "No.", text: "Kept", timeMs: 1 };
  await storeAsBefore(bob, [...typeInto(0, true), ...typeInto(1, false)], [refusal]);

  const wake = freeze(homeOf(ALICE).pids);
  await bob.page.goto(`/#/${alice.id}`);
  await bob.sees("Closed tab", "Crashed");
  await bob.reads("What you typed earlier is waiting to be saved.");
  await bob.page.locator(".refused").getByText("Kept", { exact: true }).waitFor();
  await bob.point(0, "tab");
  await bob.type("!");
  wake();
  await expect
    .poll(() => alice.document?.messages.map(({ text }) => text))
    .toEqual(["Closed tab!", "Crashed tab"]);
  await bob.sees("Closed tab!", "Crashed tab");
});
