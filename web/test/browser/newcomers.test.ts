import { expect, test } from "vitest";
import { ALICE, BOB, saved, startConversation } from "../support/federation";
import { Person } from "../support/person";
import { inspectWideAndNarrow } from "../support/situations";

const CHOICE = "Let everyone here read what was deleted before they came";

test("a newcomer's playback lacks what was deleted before, until an owner shares it", async () => {
  const conversation = await startConversation([], (edits) => edits.post("The pool is full."));
  const secret = conversation.edit((edits) => edits.post("hunter2"));
  await saved(conversation);
  conversation.edit((edits) => edits.deleteMessage(secret));
  await saved(conversation);
  const secretVersion = conversation.version - 1;
  conversation.invite(BOB, "editor");
  await saved(conversation);

  const bob = await Person.arrive(BOB, conversation.id);
  await bob.button("People: 2").click();
  await bob.reads("cannot read what was deleted before they came");
  expect(await bob.page.getByLabel(CHOICE).count()).toBe(0);
  await bob.page.keyboard.press("Escape");
  await bob.button("Play back the history").click();
  await bob.reads("This begins when you were added");
  await bob.page.getByRole("slider").fill("0");
  await bob.reads(`Version ${secretVersion + 1} of`);
  expect(await bob.texts()).toEqual(["The pool is full."]);

  const alice = await Person.arrive(ALICE, conversation.id);
  await alice.button("People: 2").click();
  await alice.page.getByLabel(CHOICE).check();
  await alice.reads("will see the whole history");
  await inspectWideAndNarrow(alice, "history-choice");

  await bob.page.reload();
  await bob.page.getByRole("slider").fill(String(secretVersion));
  await bob.reads("hunter2");
});
