import { expect, test } from "vitest";
import { BOB, newAccount, startConversation } from "../support/federation";
import { Person } from "../support/person";
import { inspectWideAndNarrow } from "../support/situations";

test("a conversation is opened to its organisation, found, joined, and closed to one person", async () => {
  const title = `Lunch ${crypto.randomUUID()}`;
  const { id } = await startConversation([], (edits) => {
    edits.setAttribute("title", title);
    edits.post("Who is coming?");
    edits.setParticipant(BOB, "owner");
  });
  const address = await newAccount();
  const bob = await Person.arrive(BOB, id);
  await bob.button("People: 2").click();
  await bob.page.getByLabel("Addresses to add").fill("open");
  await bob.page.getByRole("button", { name: /Open to everyone at beta.test/ }).click();
  await bob.page.getByLabel("Role", { exact: true }).selectOption("contributor");
  await bob.button("Add").click();
  await bob.page.getByLabel("Role of _open@beta.test").waitFor();
  await bob.hasStatus("Saved");
  await inspectWideAndNarrow(bob, "groups");
  await bob.press("Escape");

  const visitor = await Person.arrive(address);
  await visitor.reads("No conversations yet.");
  await visitor.button("Browse").click();
  await visitor.page.getByRole("link", { name: title }).click();
  await visitor.reads("Join to have it in your inbox.");
  await inspectWideAndNarrow(visitor, "open-conversation");
  await visitor.button("Join").click();
  await visitor.button("All").click();
  await visitor.page.getByRole("link", { name: title }).waitFor();
  expect(await visitor.editor(0).getAttribute("contenteditable")).toBe("false");
  await visitor.composer.click();
  await visitor.type("Me");
  await bob.sees("Who is coming?", "Me");

  await bob.choose(1, `Ban ${address}`);
  await visitor.reads("No conversations yet.");
  await bob.button("People: 3").click();
  await bob.page.getByText("Banned (1)").click();
  await bob.button(`Lift the ban on ${address}`).click();
  await visitor.page.getByRole("link", { name: title }).waitFor();
});
