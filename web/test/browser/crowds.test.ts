import { expect, test } from "vitest";
import { BOB, saved, startConversation } from "../support/federation";
import { Person } from "../support/person";

async function crowd() {
  const alice = await startConversation([BOB], (edits) => edits.post("Welcome"));
  for (let first = 0; first < 2500; first += 500) {
    alice.edit((edits) => {
      for (let i = first; i < first + 500; i++)
        edits.setParticipant(`guest${i}@elsewhere.test`, "reader");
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
