import { expect, test } from "vitest";
import { NO_ATTRIBUTES } from "../../src/client";
import { crash, newProfile } from "../support/browser";
import { ALICE, BOB, freeze, homeOf, join, saved, startConversation } from "../support/federation";
import { linesOn, markup } from "../support/markup";
import { Person } from "../support/person";

const start = () => startConversation([BOB], (edits) => edits.post("Start."));

async function append(bob: Person, text: string): Promise<void> {
  await bob.point(0, "Start.");
  await bob.press("Control+End");
  await bob.type(text);
  await bob.hasStatus("Held by your server");
}

test("held typing stands in its place after each reload, and typing goes on after it", async () => {
  const conversation = await start();
  const bob = await Person.arrive(BOB, conversation.id);
  const wake = freeze(homeOf(ALICE).pids);
  await append(bob, " first");
  await bob.page.reload();
  await bob.sees("Start. first");
  await append(bob, " second\n[x] third");
  await bob.press("Control+Enter");
  await bob.type("Another");
  await bob.page.reload();
  await bob.sees("Start. first second\nthird", "Another");
  await bob.point(0, " first", "select");
  await bob.press("Backspace");
  await append(bob, "!");
  await bob.inspect("held-after-reload");

  wake();
  await bob.hasStatus("Saved");
  await expect.poll(() => markup(conversation)).toBe("Start. second{check checked:\n}third!");
  expect(await linesOn(bob)).toEqual(["Start. second", "check+ third!"]);
});

test("it stands in its place among edits that the page had not seen", async () => {
  const conversation = await start();
  const message = conversation.document?.messages[0] ?? expect.unreachable();
  const bob = await Person.arrive(BOB, conversation.id, { cuttable: true });
  bob.linked = false;
  await bob.point(0, "Start.");
  await bob.type(" first");
  conversation.edit((edits) =>
    edits.insert(message, undefined, [{ text: "Alice: ", attributes: NO_ATTRIBUTES }]),
  );
  await saved(conversation);
  const witness = await join(BOB, conversation.id);
  await expect.poll(() => witness.document?.messages[0]?.text).toBe("Alice: Start.");
  const wake = freeze(homeOf(ALICE).pids);
  await bob.page.reload();
  bob.linked = true;
  await bob.sees("Alice: Start. first");
  await append(bob, " second");

  wake();
  await expect.poll(() => message.text).toBe("Alice: Start. first second");
});

test("the reloaded tab gets its own typing back, although another tab is open", async () => {
  const conversation = await start();
  const bob = await Person.arrive(BOB, conversation.id);
  await (await bob.newTab()).getByText("Work it out together").waitFor();
  await bob.page.bringToFront();
  const wake = freeze(homeOf(ALICE).pids);
  await append(bob, " first");
  await bob.page.reload();
  await bob.sees("Start. first");
  await append(bob, " second");

  wake();
  await expect.poll(() => markup(conversation)).toBe("Start. first second");
});

test("a tab that opens a conversation gets its held typing from the tab that adopted it", async () => {
  const conversation = await start();
  const bob = await Person.arrive(BOB, conversation.id);
  const inbox = await bob.newTab();
  await inbox.getByText("Work it out together").waitFor();
  await bob.page.bringToFront();
  const wake = freeze(homeOf(ALICE).pids);
  await append(bob, " first");
  const adoption = await inbox.evaluateHandle((name) => {
    const channel = new BroadcastChannel(name);
    const done = new Promise<void>((resolve) => {
      channel.onmessage = ({ data }: MessageEvent<{ kind: string }>) => {
        if (data.kind === "adopted") resolve();
      };
    });
    return { channel, done };
  }, `lattice/${BOB}/tabs`);
  await bob.page.close();
  await adoption.evaluate(({ done }) => done);
  bob.page = await bob.newTab(conversation.id);
  await bob.sees("Start. first");
  await append(bob, " second");

  wake();
  await expect.poll(() => markup(conversation)).toBe("Start. first second");
});

test("held typing stands in its place after the browser has crashed", async () => {
  const conversation = await start();
  const profile = newProfile();
  const before = await Person.arrive(BOB, conversation.id, { profile });
  const wake = freeze(homeOf(ALICE).pids);
  await append(before, " first");
  await before.reads("alpha.test is unreachable");
  await crash(before.context);

  const bob = await Person.arrive(BOB, conversation.id, { profile });
  await bob.sees("Start. first");
  await append(bob, " second");
  wake();
  await expect.poll(() => markup(conversation)).toBe("Start. first second");
});

test.each([false, true])(
  "typing is stored again after the browser has closed and emptied its database, during a write: %s",
  async (writing) => {
    const conversation = await start();
    const bob = await Person.arrive(BOB, conversation.id, { cuttable: true });
    bob.linked = false;
    await bob.point(0, "Start.");
    await bob.type(" first");
    await bob.hasStatus("On this device");
    if (writing) {
      // Chromium may never end a transaction that begins as it closes the database.
      await bob.page.evaluate(() => {
        IDBTransaction.prototype.addEventListener = () => undefined;
      });
      await bob.type(" ");
      await bob.hasStatus("Saving…");
      await bob.page.evaluate(() =>
        Reflect.deleteProperty(IDBTransaction.prototype, "addEventListener"),
      );
    }
    const browser = await bob.context.newCDPSession(bob.page);
    const { origin } = new URL(bob.page.url());
    await browser.send("Storage.clearDataForOrigin", { origin, storageTypes: "indexeddb" });
    await bob.type(writing ? "second" : " second");
    await bob.hasStatus("On this device");
    await bob.page.reload();
    bob.linked = true;
    await expect.poll(() => markup(conversation)).toBe("Start. first second");
  },
);

test("gathered keystrokes make fewer versions, and a closed tab loses none", async () => {
  const conversation = await start();
  const bob = await Person.arrive(BOB, conversation.id, { cuttable: true });
  bob.gatherMs = 700;
  await bob.point(0, "Start.");
  await bob.type(" ");
  await bob.hasStatus("Saved");
  const { version } = conversation;
  const words = "Every one of these letters is stored before it is sent.";
  await bob.type(words);
  await bob.page.close();

  await bob.newTab();
  await expect.poll(() => markup(conversation)).toBe(`Start. ${words}`);
  expect(conversation.version - version).toBeLessThan(words.length);
});

test("a stopped tab does not keep a closed tab's typing from the next one", async () => {
  const conversation = await start();
  const bob = await Person.arrive(BOB, conversation.id, { cuttable: true });
  const idle = await bob.newTab();
  await idle.locator(`a[href="#/${conversation.id}"]`).waitFor();
  const devtools = await bob.context.newCDPSession(idle);
  await devtools.send("Debugger.enable");
  const stopped = new Promise((resolve) => devtools.once("Debugger.paused", resolve));
  await idle.evaluate("void setTimeout(() => { debugger; })");
  await stopped;
  bob.linked = false;
  await bob.point(0, "Start.");
  await bob.type(" first");
  await bob.hasStatus("On this device");
  await bob.page.close();
  bob.linked = true;
  bob.page = await bob.newTab(conversation.id);
  await bob.sees("Start. first");
  await expect.poll(() => markup(conversation)).toBe("Start. first");
});
