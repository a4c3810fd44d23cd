// The page against what the server says of people, and of the conversation itself.
import { expect, test } from "vitest";
import { HttpApi } from "../../src/client";
import { Closed_Cause } from "../../src/client/generated/lattice/client_pb";
import { BOB, credentialsOf, homeOf, join, saved, startConversation } from "../support/federation";
import { neighbours } from "../support/neighbours";
import { Person } from "../support/person";

const NOBODY = "nobody@gamma.test";

test("someone who is invited again gets the role that was chosen", async () => {
  const { alice, bob } = await neighbours("Text");
  const inviteAgain = async () => {
    await bob.page.getByLabel("Addresses to add").fill(NOBODY);
    await bob.page.getByLabel("Role", { exact: true }).selectOption("reader");
    await bob.button("Add").click();
  };
  alice.edit((edits) => edits.setParticipant(NOBODY, "editor"));
  await bob.reads("No such account");
  await bob.button("People: 3").click();
  await inviteAgain();
  await expect.poll(() => alice.document?.participants.get(NOBODY)).toBe("reader");

  alice.edit((edits) => edits.setParticipant(NOBODY, "owner"));
  await bob.page.getByLabel(`Role of ${NOBODY}`).waitFor({ state: "detached" });
  await bob.page.locator("dialog .absence").waitFor();
  await inviteAgain();
  await bob.reads("only an owner can invite them again");
});

test("a conversation that the server closes for being one too many says so, and opens again", async () => {
  const alice = await startConversation([BOB], (edits) => edits.post("Text"));
  await join(BOB, alice.id);
  const bob = await Person.arrive(BOB, "", { cuttable: true });
  await bob.page.locator(`a[href="#/${alice.id}"]`).click();
  await bob.sees("Text");
  // Any news of the conversation would make the page open it again by itself.
  const release = bob.holdIncoming();
  bob.hear({ case: "closed", value: { conversation: alice.id, cause: Closed_Cause.TOO_MANY } });
  await bob.reads("Your server has closed this conversation");
  await bob.button("Open again").click();
  await bob.button("Open again").waitFor({ state: "detached" });
  release();
  alice.edit((edits) => edits.post("More"));
  await bob.sees("Text", "More");
});

test("reading is marked again in a history that replaces the one on the screen", async () => {
  const { alice, bob, aliceTypes } = await neighbours("Text");
  const marks: string[] = [];
  bob.page.on(
    "request",
    (request) => request.url().endsWith("/read") && marks.push(request.postData() ?? ""),
  );
  await aliceTypes(4, "!");
  await saved(alice);
  const latest = () => marks.filter((it) => it.includes(`:${alice.version}}`)).length;
  const api = new HttpApi(() => homeOf(BOB).urls, (await credentialsOf(BOB)).token);
  await expect.poll(async () => (await api.entry(alice.id)).readVersion).toBe(alice.version);
  const before = latest();
  bob.hear({ case: "closed", value: { conversation: alice.id, cause: Closed_Cause.DIVERGED } });
  await expect.poll(latest).toBeGreaterThan(before);
});
