// A file is attached, and its page goes before the server has it.
import { rmSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { expect, test } from "vitest";
import { newProfile } from "../support/browser";
import { ALICE, apiOf, BOB, startConversation } from "../support/federation";
import { attach, attachNamed, named, pastePicture, seesPicture } from "../support/files";
import { Person } from "../support/person";
import { breakStorage, loseAnswers } from "../support/situations";

const UPLOADS = /\/files\?/;

/** Bob's calls fail and his sockets carry nothing, but the page itself can still be loaded. */
async function bobOffline() {
  const alice = await startConversation([BOB], (edits) => edits.post("Plan"));
  const bob = await Person.arrive(BOB, alice.id, { cuttable: true });
  await bob.hasStatus("Saved");
  bob.linked = false;
  await bob.context.route(/\/v1\//, (route) => route.abort());
  const reconnect = async () => {
    await bob.context.unroute(/\/v1\//);
    bob.linked = true;
  };
  const becomes = (...texts: string[]) => expect.poll(() => named(alice)).toEqual(texts);
  return { alice, bob, reconnect, becomes };
}

test("a picture that is attached offline is saved in its place after a reload", async () => {
  const { alice, bob, reconnect, becomes } = await bobOffline();
  await bob.composer.click();
  await bob.type("Errors: ");
  await pastePicture(bob);
  await bob.reads("was not added");
  await bob.type(" since noon");
  await bob.hasStatus("Not all saved · On this device");
  await bob.page.reload();
  await bob.reads("It stays on this device, and is sent");
  await reconnect();
  await becomes("Plan", "Errors: [image.png] since noon");
  await bob.hasStatus("Saved");
  await seesPicture(await Person.arrive(ALICE, alice.id));

  await bob.page.reload();
  await bob.hasStatus("Saved");
  await becomes("Plan", "Errors: [image.png] since noon");
});

test("the files of a closed tab reach their messages once, from a tab that shows neither", async () => {
  const { alice, bob, reconnect, becomes } = await bobOffline();
  await bob.point(0, "Plan");
  await attachNamed(bob, "a", "b");
  await bob.type(" B");
  await bob.composer.click();
  await attachNamed(bob, "c");
  await attachNamed(bob, "cancelled");
  await bob.button("Cancel cancelled").click();
  await bob.hasStatus("Not all saved · On this device");
  await bob.page.close();
  alice.edit((edits) => {
    const message = edits.document.messages[0] ?? expect.unreachable();
    edits.insert(message, undefined, [{ text: "Our ", attributes: new Map() }]);
  });
  await reconnect();
  bob.page = await bob.newTab();
  await bob.newTab();
  await becomes("Our Plan[a][b] B", "[c]");
  await bob.page.goto(`/#/${alice.id}`);
  await bob.hasStatus("Saved");
  await becomes("Our Plan[a][b] B", "[c]");
});

test.each([false, true])(
  "a file is sent when the server is back (disk full: %s)",
  async (isFull) => {
    const { bob, reconnect, becomes } = await bobOffline();
    if (isFull) await breakStorage(bob.page);
    await bob.point(0, "Plan");
    await attachNamed(bob, "a");
    await bob.reads(isFull ? "Keep this tab open" : "It stays on this device, and is sent");
    await reconnect();
    await becomes("Plan[a]");
  },
);

test("a file whose own message may be saved is not added again after a reload", async () => {
  const alice = await startConversation([BOB], (edits) => edits.post("Plan"));
  const bob = await Person.arrive(BOB, alice.id);
  await bob.page.route(UPLOADS, (route) => route.abort());
  await bob.point(0, "Plan");
  await attachNamed(bob, "a");
  await bob.page.goto("/#/");
  await bob.composer.waitFor({ state: "detached" });
  await bob.page.unroute(UPLOADS);
  const answer = await loseAnswers(bob.page, "POST", "**/messages");
  await bob.button("Try again").click();
  await bob.reads("may or may not have been added");
  await answer();
  await bob.page.reload();
  await bob.reads("a was sent as a message of its own");
  expect(named(alice)).toEqual(["Plan", "[a]"]);
});

test("a file that its message has already is added again after a reload", async () => {
  const alice = await startConversation([BOB], (edits) => edits.post("Plan"));
  const bob = await Person.arrive(BOB, alice.id);
  await bob.point(0, "Plan");
  await attach(bob, { name: "a", mimeType: "text/plain", buffer: Buffer.from("a") });
  await expect.poll(() => named(alice)).toEqual(["Plan[a]"]);
  await bob.hasStatus("Saved");
  await bob.page.route(UPLOADS, (route) => route.abort());
  await bob.type(" again: ");
  await attachNamed(bob, "a");
  await bob.type(" done");
  await bob.reads("It stays on this device");
  await expect.poll(() => named(alice)).toEqual(["Plan[a] again:  done"]);
  await bob.page.close();
  bob.page = await bob.newTab(alice.id);
  await expect.poll(() => named(alice)).toEqual(["Plan[a] again: [a] done"]);
});

test("a file is not added twice if its tab went before the disk had dropped it", async () => {
  const alice = await startConversation([BOB], (edits) => edits.post("Plan"));
  const bob = await Person.arrive(BOB, alice.id);
  await bob.page.evaluate(() => {
    IDBObjectStore.prototype.delete = new Proxy(Reflect.get(IDBObjectStore.prototype, "delete"), {
      apply(drop, store: IDBObjectStore, keys: [IDBValidKey]) {
        if (store.transaction.db.name === "lattice.files") throw new Error("The disk is slow.");
        return drop.apply(store, keys);
      },
    });
  });
  await bob.page.route(UPLOADS, (route) => route.abort());
  await bob.point(0, "Plan");
  await attachNamed(bob, "a");
  await bob.reads("It stays on this device");
  await bob.page.unroute(UPLOADS);
  await bob.button("Try again").click();
  await expect.poll(() => named(alice)).toEqual(["Plan[a]"]);
  const again = bob.context.waitForEvent("request", (it) => it.url().includes("/files?"));
  await bob.page.reload();
  await again;
  await bob.button("Cancel a").waitFor({ state: "detached" });
  await bob.hasStatus("Saved");
  await bob.point(0, "Plan");
  await bob.type("!");
  await expect.poll(() => named(alice)).toEqual(["Plan![a]"]);
});

test("files stay with their captions after a reload", async () => {
  const { bob, reconnect, becomes } = await bobOffline();
  await bob.point(0, "Plan");
  for (const name of ["a", "b", "c"]) {
    await bob.type(`\nSee ${name}: `);
    await attachNamed(bob, name);
  }
  await bob.type("\nThanks");
  await expect.poll(() => bob.page.getByText("It stays on this device").count()).toBe(3);
  await bob.hasStatus("Not all saved · On this device");
  await bob.page.reload();
  await reconnect();
  await becomes("Plan\nSee a: [a]\nSee b: [b]\nSee c: [c]\nThanks");
});

test.each([
  ["saved again", false],
  ["deleted", true],
])("a waiting file is sent as it was attached, though its original is %s", async (_, reloads) => {
  const { alice, bob, reconnect, becomes } = await bobOffline();
  const original = join(newProfile(), "offer.txt");
  writeFileSync(original, "900 euros");
  await bob.point(0, "Plan");
  const choosing = bob.page.waitForEvent("filechooser");
  await bob.button("Attach files").click();
  await (await choosing).setFiles(original);
  await bob.reads("It stays on this device");
  if (reloads) rmSync(original);
  else writeFileSync(original, "1,250,000 euros");
  if (reloads) await bob.page.reload();
  await reconnect();
  await becomes("Plan[offer.txt]");
  const digest = alice.document?.messages[0]?.items.anchors[0]?.attributes.get("file");
  const bytes = await (await apiOf(BOB)).file(alice.id, digest ?? "");
  expect(await bytes.text()).toBe("900 euros");
});
