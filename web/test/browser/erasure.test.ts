import { expect, test } from "vitest";
import { ALICE, BOB, saved, startConversation } from "../support/federation";
import { Person } from "../support/person";
import { inspectWideAndNarrow } from "../support/situations";

test("an owner erases a conversation, which leaves every screen, and sees who has erased it", async () => {
  const conversation = await startConversation([BOB], (edits) => edits.post("hunter2"));
  await saved(conversation);
  const bob = await Person.arrive(BOB, conversation.id);
  await bob.reads("hunter2");
  await bob.button("Conversation actions").click();
  expect(await bob.page.getByText("Erase conversation").count()).toBe(0);
  await bob.page.keyboard.press("Escape");

  const alice = await Person.arrive(ALICE, conversation.id);
  await alice.button("Conversation actions").click();
  await alice.page.getByText("Erase conversation").click();
  await alice.reads("will erase it");
  await alice.page.getByLabel("Keep the present text").uncheck();
  await inspectWideAndNarrow(alice, "erase-dialog");
  await alice.page.getByRole("button", { name: "Erase", exact: true }).click();
  await alice.page.getByRole("alert").getByText("to confirm").waitFor();
  await alice.page.getByLabel("to confirm").fill("erase");
  await alice.page.getByRole("button", { name: "Erase", exact: true }).click();

  await alice.reads(`${ALICE} erased it.`);
  await bob.reads("This conversation has been erased");
  for (const person of [alice, bob])
    await expect.poll(() => person.page.getByText("hunter2").count()).toBe(0);
  await inspectWideAndNarrow(alice, "erased");
});

test("erasing only what was deleted goes on in a new conversation", async () => {
  const conversation = await startConversation([BOB], (edits) => edits.post("The pool is full."));
  const secret = conversation.edit((edits) => edits.post("hunter2"));
  await saved(conversation);
  conversation.edit((edits) => edits.deleteMessage(secret));
  await saved(conversation);

  const alice = await Person.arrive(ALICE, conversation.id);
  await alice.button("Conversation actions").click();
  await alice.page.getByText("Erase conversation").click();
  await alice.page.getByLabel("to confirm").fill("erase");
  await alice.page.getByRole("button", { name: "Erase", exact: true }).click();

  await alice.reads("This is the new conversation.");
  await alice.button("People: 2").waitFor();
  await expect.poll(() => alice.texts()).toEqual(["The pool is full."]);
  await expect.poll(() => conversation.access).toBe("erased");
});
