// A file arrives some time after it was attached, and the person has gone on meanwhile.
import { expect, test } from "vitest";
import { HttpApi } from "../../src/client";
import { ALICE, BOB, credentialsOf, homeOf, join, startConversation } from "../support/federation";
import {
  attachNamed,
  bobAttaches,
  holdUploads,
  named,
  pastePicture,
  seesPicture,
} from "../support/files";
import { inputMethodOf } from "../support/neighbours";
import { Person } from "../support/person";
import { doomEdits } from "../support/refusals";
import { inspectWideAndNarrow, signedIn } from "../support/situations";

test("a file that arrives beside selected words is not typed over with them", async () => {
  const { bob, arrive, becomes } = await bobAttaches();
  await bob.type("the reprot");
  await attachNamed(bob, "a");
  await bob.hasStatus("Uploading…");
  await bob.point(0, "reprot", "select");
  await arrive("a");
  await bob.type("report");
  await becomes("the report[a]");
});

test("undo takes back what was typed since a file was attached before it takes the file", async () => {
  const { bob, arrive, becomes } = await bobAttaches();
  await bob.type("one");
  await attachNamed(bob, "a");
  await bob.type(" oops");
  await arrive("a");
  await bob.press("Control+z");
  await becomes("one[a]");
  await bob.press("Control+z");
  await becomes("one");

  await attachNamed(bob, "b");
  await bob.press("Control+Enter");
  await bob.type("oops");
  await arrive("b");
  await bob.press("Control+z");
  await becomes("one[b]", "");
});

test("undo cancels an upload in its turn, and redo begins it again", async () => {
  const { bob, release, arrive, becomes } = await bobAttaches();
  await bob.type("one");
  await attachNamed(bob, "a", "b");
  await bob.type(" oops");
  await bob.press("Control+z", "Control+z", "Control+z");
  await expect.poll(() => bob.page.locator(".uploads .notice").count()).toBe(0);
  await becomes("one");
  await bob.press("Control+z", "Control+y", "Control+y");
  release("b");
  await arrive("a");
  await bob.hasStatus("Saved");
  await becomes("one[a]");
});

test("a file is not deleted with the word beside it", async () => {
  const { bob, arrive, becomes } = await bobAttaches();
  await bob.type("one");
  await attachNamed(bob, "a");
  await arrive("a");
  await bob.type("two");
  await bob.press("Control+Backspace", "Control+Home", "Control+Delete", "!");
  await becomes("![a]");
});

test("files stand in the order in which they were attached, however they arrive", async () => {
  const { bob, arrive, becomes } = await bobAttaches();
  for (const name of "123") await attachNamed(bob, name);
  await arrive("1");
  await attachNamed(bob, "4");
  await arrive("3", "4", "2");
  await bob.type("!");
  await bob.press("Control+Shift+Enter");
  await attachNamed(bob, "a", "b", "c");
  await bob.composer.click();
  await arrive("a", "b", "c");
  await becomes("[1][2][3][4]!", "[a][b][c]");
});

test("a file stays in a first line that is styled while it uploads", async () => {
  const { bob, arrive, becomes } = await bobAttaches();
  await attachNamed(bob, "a");
  await bob.type("# Plan");
  await arrive("a");
  await becomes("\n[a]Plan");
});

test("a composition goes on after a picture, and through a file's arrival", async () => {
  const { bob, arrive, becomes, release } = await bobAttaches();
  const { compose, commit } = await inputMethodOf(bob);
  await pastePicture(bob);
  await arrive("image.png");
  await seesPicture(bob);
  for (const step of "ㅎ하한") await compose(step);
  await commit("한");
  await becomes("[image.png]한");
  await attachNamed(bob, "a");
  await compose("ほうこく");
  release("a");
  await becomes("[image.png]한[a]ほうこく");
  await compose("ほうこくしょ");
  await commit("報告書");
  await becomes("[image.png]한[a]報告書");
});

test("a late file does not bring its deleted message back", async () => {
  const { alice, bob, becomes, release } = await bobAttaches();
  await bob.type("mine");
  await attachNamed(bob, "a");
  await bob.choose(0, "Delete");
  await bob.button("Delete").click();
  release("a");
  await bob.hasStatus("Saved");

  await bob.composer.click();
  await bob.type("hers");
  await attachNamed(bob, "b");
  await becomes("", "hers");
  alice.edit((edits) => edits.deleteMessage(edits.document.messages[1] ?? expect.unreachable()));
  await bob.page.locator("article").getByText("Deleted", { exact: true }).waitFor();
  release("b");
  await bob.reads("Its message has been deleted");
  await bob.button("Try again").click();
  await becomes("", "", "[b]");
});

test("deleting a message leaves the uploads of its copy in a successor", async () => {
  const there = await startConversation([BOB], (edits) => edits.post("Here"));
  const api = new HttpApi(() => homeOf(ALICE).urls, (await credentialsOf(ALICE)).token);
  const here = await join(ALICE, await api.successor(there.id, [{ address: BOB, role: "editor" }]));
  there.edit((edits) => edits.post("There"));
  const bob = await Person.arrive(BOB, here.id);
  const release = await holdUploads(bob);
  await bob.point(0, "Here");
  await attachNamed(bob, "a");
  await bob.page.goto(`/#/${there.id}`);
  await bob.sees("Here", "There");
  // The banner moves the rows from under the pointer.
  await bob.reads("has continued this");
  await bob.choose(0, "Delete");
  await bob.button("Delete").click();
  await expect.poll(() => named(there)).toEqual(["", "There"]);
  release("a");
  await expect.poll(() => named(here)).toEqual(["Here", "[a]"]);
});

test("a file whose message may be saved cannot be cancelled, and is not added twice", async () => {
  const { alice, bob, becomes, release } = await bobAttaches();
  await bob.type("mine");
  await attachNamed(bob, "a");
  await bob.page.goto("/#/");
  await bob.composer.waitFor({ state: "detached" });
  let lose: (() => void) | undefined;
  const lost = new Promise<void>((resolve) => (lose = resolve));
  await bob.page.route(/\/messages$/, async (route) => {
    await route.fetch();
    await lost;
    await route.abort();
  });
  release("a");
  await becomes("mine", "[a]");
  expect(await bob.button("Cancel a").count()).toBe(0);
  lose?.();
  await bob.reads("may or may not have been added");
  expect(await bob.button("Cancel a").count()).toBe(0);

  await bob.page.unroute(/\/messages$/);
  await bob.page.goto(`/#/${alice.id}`);
  await bob.composer.waitFor();
  await bob.button("Try again").click();
  await bob.reads("a was sent as a message of its own");
  await becomes("mine", "[a]");
});

test("a file in a reply to a refused message can still be added", async () => {
  const alice = await startConversation([BOB], (edits) => edits.post("Agenda"));
  const bob = await Person.arrive(BOB, alice.id, { cuttable: true });
  await bob.page.route(/\/files\?/, (route) => route.abort());
  await doomEdits(alice, bob);
  await bob.point(0, "Agenda");
  for (const key of ["Control+Enter", "Control+Shift+Enter"]) {
    await bob.press(key);
    await bob.type("See this");
  }
  await attachNamed(bob, "a");
  await bob.reads("was not added");
  const retry = bob.page.waitForRequest(/\/files\?/);
  bob.linked = true;
  await bob.sees("Agenda");
  await retry;
  await bob.reads("was not added");
  await bob.page.unroute(/\/files\?/);
  await bob.button("Try again").click();
  await expect.poll(() => named(alice)).toEqual(["Agenda", "[a]"]);
});

test("every tab tells of a file that was not added, and its own asks before it closes", async () => {
  const { alice, bob } = await bobAttaches();
  await bob.page.route(/\/files\?/, (route) => route.abort());
  await attachNamed(bob, "a");
  await bob.hasStatus("Not all saved");
  const first = bob.page;
  const leaves = () => dispatchEvent(new Event("beforeunload", { cancelable: true }));
  expect(await first.evaluate(leaves)).toBe(false);
  bob.page = await bob.newTab(alice.id);
  await bob.hasStatus("Not all saved");
  await first.getByLabel("Cancel a").click();
  await bob.hasStatus("Saved");
});

test("signing out asks about a file, which can be tried again after the next sign-in", async () => {
  const alice = await startConversation([BOB]);
  const bob = await signedIn(BOB, alice.id);
  const release = await holdUploads(bob);
  await bob.composer.click();
  await attachNamed(bob, "a");
  await bob.choose("Account and settings", "Sign out");
  await bob.reads("A file has not been added yet");
  await bob.button("Sign out").click();
  await bob.reads("You are signed out");
  release("a");
  await bob.reads("The sign-in had ended");
  await bob.inspect("file-signed-out");
  await bob.signIn();
  await bob.hasStatus("Not all saved");
  await inspectWideAndNarrow(bob, "file-not-added");
  await bob.button("Try again").click();
  await expect.poll(() => named(alice)).toEqual(["[a]"]);
});
