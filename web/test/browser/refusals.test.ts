import { expect, test } from "vitest";
import { HttpApi } from "../../src/client";
import {
  ALICE,
  BOB,
  CAROL,
  credentialsOf,
  freeze,
  homeOf,
  saved,
  startConversation,
} from "../support/federation";
import { neighbours } from "../support/neighbours";
import { Person } from "../support/person";

test("all that a mistyped invitation undoes stays listed until it is discarded", async () => {
  const conversation = await startConversation([BOB, CAROL], (edits) => {
    for (const text of ["Start.", "The door code"]) edits.post(text);
  });
  const bob = await Person.arrive(BOB, conversation.id);
  const wake = freeze(homeOf(ALICE).pids);
  await bob.button("People: 3").click();
  await bob.page.getByLabel("Addresses to add").fill("alcie@alpha.test");
  await bob.press("Enter");
  await bob.button(`Remove ${CAROL}`).click();
  await bob.press("Escape");
  await bob.choose(1, "Delete");
  await bob.button("Delete").click();
  await bob.hasStatus("Held by your server");

  wake();
  await bob.hasStatus("Not all saved");
  await bob.sees("Start.", "The door code");
  const undone = ["Making alcie@alpha.test an editor", `Removing ${CAROL}`, "Deleting a message"];
  await expect.poll(() => bob.page.locator(".refused li").allInnerTexts()).toEqual(undone);
  await bob.inspect("undone");
  await bob.button("Discard").click();
  await bob.button("Discard for good").click();
  await bob.hasStatus("Saved");
});

test("a conversation returns to the list when its own domain refuses the departure", async () => {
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
  const alice = await Person.arrive(ALICE, conversation.id);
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
  bob.linked = false;
  await bob.button("People: 2").click();
  await bob.page.getByLabel("Addresses to add").fill(CAROL);
  await bob.press("Enter", "Escape");
  await bob.point(0, "One");
  // An editor may not change an owner's role.
  alice.edit((edits) => edits.setParticipant(CAROL, "owner"));
  await saved(alice);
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
  bob.linked = false;
  await bob.button("People: 2").click();
  await bob.page.getByLabel("Addresses to add").fill(CAROL);
  await bob.press("Enter");
  await bob.button(`Remove ${CAROL}`).waitFor();
  await bob.press("Escape");
  const field = bob.page.getByLabel(label, { exact: true });
  await field.click();
  alice.edit((edits) => edits.setParticipant(CAROL, "owner"));
  await saved(alice);
  bob.linked = true;
  await bob.reads("Only an owner may");
  await bob.type("secret");
  expect(await field.inputValue()).toContain("secret");
  await bob.sees("Text");
});
