// Nothing that a page has derived from a text outlasts that text's erasure.
import { expect, test } from "vitest";
import { MOST_FOLLOWED_PEOPLE } from "../../src/app/conversation/crowds";
import type { Conversation } from "../../src/client";
import { ALICE, apiOf, BOB, erase, join, saved, startConversation } from "../support/federation";
import { attach, named } from "../support/files";
import { doze, setHidden } from "../support/hiding";
import { neighbours } from "../support/neighbours";
import { Person } from "../support/person";

/** More than a server sends one by one to a page that resumes. */
const LEAP_VERSIONS = 300;

/** Bob has taken the password out of Alice's message, and could undo that. */
async function bobDeletesPassword() {
  const all = await neighbours("Use hunter2");
  await all.bob.point(0, "hunter2", "select");
  await all.bob.press("Backspace");
  await all.becomes("Use ");
  return all;
}

/** What Bob types after the key shows that all that it did has arrived. */
async function bobUndoes(bob: Person, alice: Conversation): Promise<string | undefined> {
  await bob.press("Control+z");
  await bob.composer.click();
  await bob.type("Done");
  await expect.poll(() => named(alice).at(-1)).toBe("Done");
  return named(alice)[0];
}

test("undo does not bring back erased text", async () => {
  const { alice, bob, message } = await bobDeletesPassword();
  await erase(alice, message.id);
  await bob.sees("");
  expect(await bobUndoes(bob, alice)).toBe("");
});

test.each([
  ["nothing", "Use hunter2"],
  ["that message", ""],
])("undo after a leap in which %s was erased", async (what, expected) => {
  const { alice, bob, message } = await bobDeletesPassword();
  // With nothing left to delete, the erasure leaves no trace in the content.
  if (what !== "nothing") alice.edit((edits) => edits.deleteMessage(message));
  await bob.sees(what === "nothing" ? "Use " : "");
  await doze(bob, alice);
  if (what !== "nothing") await erase(alice, message.id);
  for (let i = 0; i < LEAP_VERSIONS; i++) {
    const next = alice.version + 1;
    alice.edit((edits) => edits.setAttribute("title", String(i)));
    await expect.poll(() => alice.version, { interval: 1 }).toBeGreaterThanOrEqual(next);
  }
  alice.edit((edits) => edits.setAttribute("title", "Leapt"));
  await saved(alice);
  const atHome = await join(BOB, alice.id);
  await expect.poll(() => atHome.document?.attributes.get("title")).toBe("Leapt");
  await setHidden(bob, false);
  await expect.poll(() => bob.page.title()).toContain("Leapt");
  expect(await bobUndoes(bob, alice)).toBe(expected);
});

test("an open playback loses an erased message, and then the conversation", async () => {
  const { alice, bob } = await neighbours("Notes");
  const secret = alice.edit((edits) => edits.post("hunter2"));
  await bob.sees("Notes", "hunter2");
  await bob.page.goto("/favicon.svg");
  await bob.page.goto(`/#/${alice.id}?history`);
  await bob.reads("Back to live");
  await bob.sees("Notes", "hunter2");
  await erase(alice, secret.id);
  await bob.sees("Notes");
  await (await apiOf(ALICE)).erase(alice.id);
  await bob.reads("This conversation has been erased");
  expect(await bob.texts()).toEqual([]);
});

test.each(["deleted", "erased"])("the open conversation's entry loses what is %s", async (how) => {
  const alice = await startConversation([BOB], (edits) => {
    for (let i = 0; i < MOST_FOLLOWED_PEOPLE; i++)
      edits.setParticipant(`u${i}@gamma.test`, "reader");
    for (const text of ["Notes", "hunter2"]) edits.post(text);
  });
  const secret = alice.document?.messages[1] ?? expect.unreachable();
  const bob = await Person.arrive(BOB);
  // It loads its lists once more, some time after it has connected.
  await Promise.all([bob.page.waitForResponse(/\/v1\/held/), bob.page.reload()]);
  await bob.page.goto(`/#/${alice.id}`);
  await bob.sees("Notes", "hunter2");
  const api = await apiOf(BOB);
  await expect.poll(async () => (await api.entry(alice.id)).unread).toBe(0);
  const entry = bob.page.locator(`nav a[href="#/${alice.id}"]`);
  await entry.getByText("hunter2").waitFor();
  if (how === "erased") await erase(alice, secret.id);
  else alice.edit((edits) => edits.deleteMessage(secret));
  await entry.getByText("Notes").waitFor();
});

test("an erasure leaves unread what has not been on the screen", async () => {
  const alice = await startConversation([BOB], (edits) => edits.post("Hello"));
  const [api, readVersion] = [await apiOf(BOB), (await join(BOB, alice.id)).version];
  await api.markRead(alice.id, readVersion);
  const bob = await Person.arrive(BOB);
  const secret = alice.edit((edits) => {
    for (let i = 0; i < 60; i++) edits.post(`Note ${i}\nwith a second line`);
    return edits.post("hunter2");
  });
  await saved(alice);
  await erase(alice, secret.id);
  const mark = alice.version;
  await expect.poll(async () => (await api.entry(alice.id)).version).toBeGreaterThanOrEqual(mark);
  // Otherwise a scrub might end the time in which the earlier changes cannot be read.
  await bob.page.route(/\/participants$/, async (route) => {
    const json = (await (await route.fetch()).json()) as object;
    await route.fulfill({ json: { ...json, history: { from: mark, shared: false } } });
  });
  await bob.page.route(/\/changes\?/, (route) =>
    Number(new URL(route.request().url()).searchParams.get("after")) < mark
      ? route.fulfill({ status: 403, json: { code: "history_hidden" } })
      : route.continue(),
  );
  await bob.page.goto(`/#/${alice.id}`);
  await bob.hasInView("Note 0");
  await bob.page.locator(".news").waitFor();
  expect((await api.entry(alice.id)).readVersion).toBe(readVersion);
});

test("a file that was cut from a message is not pasted once that is erased", async () => {
  const { alice, bob, message } = await neighbours("hunter2");
  await bob.point(0, "hunter2");
  await attach(bob, { name: "a", mimeType: "text/plain", buffer: Buffer.from("a") });
  await expect.poll(() => named(alice)).toEqual(["hunter2[a]"]);
  await bob.press("Shift+ArrowLeft", "Control+x");
  await expect.poll(() => named(alice)).toEqual(["hunter2"]);
  await erase(alice, message.id);
  await bob.sees("");
  await bob.composer.click();
  await bob.type("See ");
  await bob.press("Control+v");
  await bob.type("this");
  await expect.poll(() => named(alice)).toEqual(["", "See this"]);
  await bob.reads("Files that were erased with their message are left out");
});
