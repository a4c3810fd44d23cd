import { expect, test } from "vitest";
import { RETENTION } from "../../src/client";
import { typeAt } from "../support/documents";
import { ALICE, BOB, join, saved, startConversation } from "../support/federation";
import { named } from "../support/files";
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

test("an author erases a message, which leaves every screen, and typing goes on", async () => {
  const conversation = await startConversation([BOB], (edits) => edits.post("The pool is full."));
  await saved(conversation);
  const alice = await Person.arrive(ALICE, conversation.id);
  const bob = await Person.arrive(BOB, conversation.id);
  await bob.composer.click();
  await bob.type("hunter2");
  await alice.reads("hunter2");

  await bob.choose(1, "Erase, with its history");
  await bob.reads("Everyone loses 1 message");
  await bob.reads("will erase it");
  await inspectWideAndNarrow(bob, "erase-message");
  await bob.page.getByRole("button", { name: "Erase", exact: true }).click();
  await bob.reads("Erased: 1 message.");
  await bob.button("Done").click();

  await bob.composer.click();
  for (const person of [alice, bob])
    await expect
      .poll(async () => (await person.texts()).filter(Boolean))
      .toEqual(["The pool is full."]);
  await bob.type("Changed it.");
  await alice.reads("Changed it.");
});

test("an owner erases what was deleted, and then all that one person wrote", async () => {
  const conversation = await startConversation([BOB], (edits) => edits.post("The pool is full."));
  const secret = conversation.edit((edits) => edits.post("hunter2"));
  await saved(conversation);
  conversation.edit((edits) => edits.deleteMessage(secret));
  const bob = await Person.arrive(BOB, conversation.id);
  await bob.composer.click();
  await bob.type("Forget me");

  const alice = await Person.arrive(ALICE, conversation.id);
  await alice.reads("Forget me");
  await alice.button("Conversation actions").click();
  await alice.page.getByText("Erase messages").click();
  const erase = alice.page.getByRole("button", { name: "Erase", exact: true });
  await alice.reads("Everyone loses 1 message");
  await inspectWideAndNarrow(alice, "erase-messages");
  await erase.click();
  await alice.reads("Erased: 1 message.");
  expect(await bob.texts()).toContain("Forget me");

  await alice.page.getByLabel("Which").selectOption(BOB);
  await alice.reads("Everyone loses 1 message");
  await erase.click();
  await expect
    .poll(() => conversation.document?.messages.map((it) => it.deleted))
    .toEqual([false, true, true]);
  await alice.button("Done").click();
  await expect.poll(() => alice.texts()).toEqual(["The pool is full."]);
});

test("an owner says how long a conversation is kept, and the others are told", async () => {
  const conversation = await startConversation([BOB], (edits) => edits.post("The pool is full."));
  await saved(conversation);
  const alice = await Person.arrive(ALICE, conversation.id);
  await alice.button("People: 2").click();
  await alice.page.getByText("How long it is kept").click();
  await alice.page.getByLabel("Erase it for everyone").focus();
  await alice.press("ArrowDown", "ArrowDown");
  await alice.button("Erase it after 30 days").waitFor();
  await inspectWideAndNarrow(alice, "retention");
  expect(conversation.document?.attributes.has(RETENTION)).toBe(false);
  await alice.button("Erase it after 30 days").click();
  await alice.reads("How long it is kept (30 days)");

  const bob = await Person.arrive(BOB, conversation.id);
  await bob.button("People: 2").click();
  await bob.reads("It is erased after 30 days without a change.");
});

test("the dialog erases no more than it has counted, and asks again about the rest", async () => {
  const conversation = await startConversation([BOB], (edits) => edits.post("Notes"));
  const bob = await join(BOB, conversation.id);
  const second = bob.edit((edits) => (edits.post("One"), edits.post("Two")));
  await saved(bob);
  const alice = await Person.arrive(ALICE, conversation.id);
  await alice.sees("Notes", "One", "Two");
  await alice.choose("Conversation actions", "Erase messages");
  await alice.page.getByLabel("Which").selectOption(BOB);
  await alice.reads("Everyone loses 2 messages");
  bob.edit((edits) => {
    typeAt(3, "!")(edits, second);
    for (const text of ["Three", "Four"]) edits.post(text);
  });
  await saved(bob);
  await alice.button("Erase").click();
  await alice.reads("Left, since someone typed there meanwhile: 1 message.");
  await alice.reads("Everyone loses 3 messages");
  await expect.poll(() => named(bob)).toEqual(["Notes", "", "Two!", "Three", "Four"]);
});

test("the dialog counts again before it erases at a host that gives no version", async () => {
  const conversation = await startConversation([BOB], (edits) => edits.post("Notes"));
  const bob = await join(BOB, conversation.id);
  bob.edit((edits) => edits.post("One"));
  await saved(bob);
  const alice = await Person.arrive(ALICE, conversation.id);
  await alice.sees("Notes", "One");
  await alice.page.route(/erasure\/messages/, async (route) => {
    const response = await route.fetch();
    const report = (await response.json()) as object;
    await route.fulfill({ response, json: { ...report, asOf: undefined } });
  });
  await alice.choose("Conversation actions", "Erase messages");
  await alice.page.getByLabel("Which").selectOption(BOB);
  await alice.reads("Everyone loses 1 message");
  bob.edit((edits) => edits.post("Two"));
  await saved(bob);
  await alice.button("Erase").click();
  await alice.reads("Everyone loses 2 messages");
  expect(named(bob)).toEqual(["Notes", "One", "Two"]);
  await alice.button("Erase").click();
  await expect.poll(() => named(bob)).toEqual(["Notes", "", ""]);
  await alice.page.unrouteAll({ behavior: "ignoreErrors" });
});

test.each([
  ["Use ", "“Use”"],
  ["", "An empty message"],
])("a password that was backspaced from after “%s” can be erased", async (rest, label) => {
  const conversation = await startConversation([BOB], (edits) => edits.post("Notes"));
  const bob = await Person.arrive(BOB, conversation.id);
  await bob.composer.click();
  await bob.type(`${rest}pw`);
  await expect.poll(() => named(conversation)).toEqual(["Notes", `${rest}pw`]);
  await bob.press("Backspace", "Backspace");
  await expect.poll(() => named(conversation)).toEqual(["Notes", rest]);
  await bob.choose("Conversation actions", "Erase messages");
  await bob.reads("stay in its history");
  await bob.page.getByLabel("Which").selectOption({ label: `${label} by ${BOB}` });
  await bob.reads("Everyone loses 1 message");
  await inspectWideAndNarrow(bob, "erase-shortened");
  await bob.button("Erase").click();
  await expect.poll(() => conversation.document?.messages[1]?.erasures).toBe(1);
});
