import { expect, test } from "vitest";
import { HttpApi } from "../../src/client";
import {
  ALICE,
  BOB,
  CAROL,
  credentialsOf,
  freeze,
  homeOf,
  join,
  saved,
  startConversation,
} from "../support/federation";
import { neighbours } from "../support/neighbours";
import { Person } from "../support/person";
import { doomEdits } from "../support/refusals";
import { inspectWideAndNarrow } from "../support/situations";

test("a misspelt invitation during an outage takes nothing else with it", async () => {
  const { alice, bob } = await neighbours("Start.");
  const wake = freeze(homeOf(ALICE).pids);
  await bob.button("People: 2").click();
  await bob.page.getByLabel("Addresses to add").fill(`alcie@alpha.test, ${CAROL}`);
  await bob.press("Enter");
  await bob.reads("Not added yet: waiting for alpha.test");
  await inspectWideAndNarrow(bob, "people-waiting");
  await bob.press("Escape");
  await bob.page.getByLabel("Title", { exact: true }).fill("Outage");
  await bob.composer.click();
  await bob.type("One");
  await bob.press("Control+Enter");
  await bob.type("Two");
  await bob.hasStatus("Held by your server");
  await bob.button("People: 4").click();

  wake();
  await bob.page.getByRole("dialog").getByText("There is no account alcie@alpha.test").waitFor();
  await expect
    .poll(() => alice.document?.messages.map(({ text }) => text))
    .toEqual(["Start.", "One", "Two"]);
  await expect.poll(() => alice.document?.participants.get(CAROL)).toBe("editor");
  expect(alice.document?.attributes.get("title")).toBe("Outage");
  await bob.hasStatus("Not all saved");
  expect(await bob.page.locator(".refused li").allInnerTexts()).toEqual([
    "Making alcie@alpha.test an editor",
  ]);
});

test("nor does one in a conversation that is created offline", async () => {
  const alice = await Person.arrive(ALICE, "", { cuttable: true });
  await alice.page.locator(".account .avatar.here").waitFor();
  alice.linked = false;
  await alice.page.route("**/v1/addresses/**", (route) => route.abort());
  await alice.button("New conversation").click();
  await alice.page.getByLabel("Title").fill("Made offline");
  await alice.page.getByLabel("People").fill(`alcie@alpha.test, ${BOB}`);
  await alice.press("Enter");
  await alice.button("People: 3").waitFor();
  await alice.composer.click();
  await alice.type("Hello");
  await alice.hasStatus("On this device");
  await alice.page.reload();

  alice.linked = true;
  await alice.reads("There is no account alcie@alpha.test");
  const { document } = await join(BOB, alice.conversation);
  await expect.poll(() => document?.messages[0]?.text).toBe("Hello");
  expect(document?.attributes.get("title")).toBe("Made offline");
});

test("all that a refusal undoes stays listed until it is discarded", async () => {
  const conversation = await startConversation([BOB], (edits) => {
    for (const text of ["Start.", "The door code"]) edits.post(text);
  });
  const bob = await Person.arrive(BOB, conversation.id, { cuttable: true });
  await doomEdits(conversation, bob);
  await bob.choose(1, "Delete");
  await bob.button("Delete").click();

  bob.linked = true;
  await bob.hasStatus("Not all saved");
  await bob.sees("Start.", "The door code");
  const undone = [`Removing ${CAROL}`, "Deleting a message"];
  await expect.poll(() => bob.page.locator(".refused li").allInnerTexts()).toEqual(undone);
  await bob.inspect("undone");
  await bob.button("Discard").click();
  await bob.button("Discard for good").click();
  await bob.hasStatus("Saved");
});

async function withAnAbsentOwner() {
  const typo = "bobb@beta.test";
  const conversation = await startConversation([BOB], (edits) => {
    edits.setParticipant(typo, "owner");
    edits.post("Start.");
  });
  await saved(conversation);
  const api = new HttpApi(() => homeOf(ALICE).urls, (await credentialsOf(ALICE)).token);
  const standing = async () =>
    (await api.participants(conversation.id)).participants.find(({ address }) => address === typo)
      ?.status;
  await expect.poll(standing).toBe("unknown");
  return conversation;
}

test("an owner cannot leave a conversation to one who has no account", async () => {
  const alice = await Person.arrive(ALICE, (await withAnAbsentOwner()).id);
  await alice.reads("An invitation reached nobody");
  await alice.choose("Conversation actions", "Leave conversation");
  await alice.reads("Make someone else an owner before you leave");
});

test("a conversation returns to the list when its own domain refuses the departure", async () => {
  const conversation = await withAnAbsentOwner();
  const alice = await Person.arrive(ALICE);
  // With this answer, the page would not even try.
  await alice.page.route(/\/participants$/, (route) => route.abort());
  await alice.page.goto(`/#/${conversation.id}`);
  const entry = alice.page.locator(`li:has(> a[href="#/${conversation.id}"])`);
  await entry.waitFor();
  await alice.choose("Conversation actions", "Leave conversation");
  await alice.button("Leave").click();

  await alice.reads("Your change was not saved");
  await entry.waitFor();
  await entry.getByRole("link").click();
  await alice.hasStatus("Not all saved");
  await alice.reads(`Removing ${ALICE}`);
});

test("a refusal leaves the caret where it was", async () => {
  const { alice, bob } = await neighbours("One two");
  await doomEdits(alice, bob);
  await bob.point(0, "One");
  bob.linked = true;
  await bob.reads("Only an owner may");
  await bob.type("!");
  await expect.poll(() => alice.document?.messages[0]?.text).toContain("!");
  expect(alice.document?.messages[0]?.text).toBe("One! two");
});

test("the notice of a removal stays while the page asks for the conversation again", async () => {
  const { alice, bob } = await neighbours("Text");
  alice.edit((edits) => edits.removeParticipant(BOB));
  const notice = bob.page.getByText("You are no longer in this conversation");
  await notice.waitFor();
  bob.linked = false;
  bob.hear({ case: "inboxChanged", value: alice.id });
  await expect(notice.waitFor({ state: "detached", timeout: 1000 })).rejects.toThrow();
});

test.each(["Title", "Search"])("a refusal leaves the focus in the %s field", async (label) => {
  const { alice, bob } = await neighbours("Text");
  await bob.point(0, "Text");
  await doomEdits(alice, bob);
  const field = bob.page.getByLabel(label, { exact: true });
  await field.click();
  bob.linked = true;
  await bob.reads("Only an owner may");
  await bob.type("secret");
  expect(await field.inputValue()).toContain("secret");
  await bob.sees("Text");
});
