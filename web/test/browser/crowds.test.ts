import { expect, test } from "vitest";
import { BOB, freeze, homeOf, CAROL, join, saved, startConversation } from "../support/federation";
import { Person } from "../support/person";

async function crowd(domain = "elsewhere.test") {
  const alice = await startConversation([BOB], (edits) => edits.post("Welcome"));
  for (let first = 0; first < 2500; first += 500) {
    alice.edit((edits) => {
      for (let i = first; i < first + 500; i++)
        edits.setParticipant(`guest${i}@${domain}`, "reader");
    });
    await saved(alice);
  }
  return alice;
}

test("a crowd opens without its people, who come when they are asked for", async () => {
  const alice = await crowd();
  const bob = await Person.arrive(BOB, alice.id);
  await bob.button("People: 2.5K").click();
  await bob.page.getByRole("dialog").getByText("guest0@elsewhere.test").first().waitFor();
  await bob.press("Escape");
  await bob.button("People: 2502").waitFor();
});

test("a crowd comes along into a successor, but for those who are left out", async () => {
  // Their server would say that they have no accounts.
  const thaw = freeze(homeOf(CAROL).pids);
  const alice = await crowd("gamma.test");
  const bob = await Person.arrive(BOB, alice.id);
  await bob.choose("Conversation actions", "Continue in a new conversation");
  const except = bob.page.getByLabel("All 2,501 other people come along, except");
  await except.fill("gust7@gamma.test");
  await bob.button("Continue").click();
  await bob.reads("gust7@gamma.test is not in this conversation.");
  await except.fill("guest7@gamma.test");
  await bob.inspect("crowd-successor");
  await bob.button("Continue").click();

  await bob.reads("an earlier conversation");
  const next = await join(BOB, bob.conversation);
  next.loadParticipants();
  await expect.poll(() => next.document?.participants.size).toBe(2501);
  expect(next.document?.participants.has("guest7@gamma.test")).toBe(false);
  thaw();
});

test("someone in a crowd can type, and mention anyone in it", async () => {
  const alice = await crowd();
  const bob = await Person.arrive(BOB, alice.id);
  await bob.button("People: 2.5K").waitFor();
  await bob.point(0, "Welcome");
  await bob.button("People: 2502").waitFor();
  await bob.type(" @guest2499 ");
  await expect
    .poll(() =>
      alice.document?.messages[0]?.runs.map(({ attributes }) => attributes.get("mention")),
    )
    .toContain("guest2499@elsewhere.test");
});
