import { expect, test } from "vitest";
import { attributesOf, type Conversation } from "../../src/client";
import { randomFrom, typeAt } from "../support/documents";
import { ALICE, BOB, CAROL, join, saved, startConversation } from "../support/federation";
import { Person } from "../support/person";

test("two people on different domains edit one message", async () => {
  const alice = await Person.arrive(ALICE, "", { signedOut: true });
  const bob = await Person.arrive(BOB, "", { signedOut: true });
  await alice.signIn();
  await bob.signIn();

  await alice.button("Start a conversation").click();
  await alice.page.getByLabel("Title").fill("Checkout is down");
  await alice.page.getByLabel("People").fill(BOB);
  await alice.button("Start").click();
  await alice.composer.waitFor();
  await alice.type("Alpha: \nBeta: ");
  await alice.hasStatus("Saved");

  await join(BOB, alice.conversation);
  await bob.page.goto(`/#/${alice.conversation}`);
  await bob.sees("Alpha: \nBeta: ");
  await alice.point(0, "Alpha: ");
  await bob.point(0, "Beta: ");
  await Promise.all([
    alice.page.keyboard.type("payments time out since **09:14** 🔥", { delay: 15 }),
    bob.page.keyboard.type("our gateway looks healthy", { delay: 20 }),
  ]);

  for (const person of [alice, bob]) {
    await person.sees("Alpha: payments time out since 09:14 🔥\nBeta: our gateway looks healthy");
    await person.hasStatus("Saved");
    expect(await person.editor(0).locator("strong").innerText()).toBe("09:14");
  }
  await alice.screenshot("together-alice");
  await bob.screenshot("together-bob");
});

test("clients on three domains, editing at random, end with the server's document", async () => {
  const first = await startConversation([BOB, CAROL], (edits) => edits.post("start"));
  const all = [first, await join(BOB, first.id), await join(CAROL, first.id)];
  const random = randomFrom(5);
  const act = (conversation: Conversation) =>
    conversation.edit((edits) => {
      const { messages } = edits.document;
      const message = messages[random(Math.min(3, messages.length))] ?? expect.unreachable();
      const from = random(message.items.length + 1);
      const items = message.items.slice(from, from + 1 + random(4));
      const kind = random(20);
      if (kind < 11) typeAt(from, ["a", "bc", "😀", "\n"][random(4)] ?? "")(edits, message);
      else if (kind < 15) edits.delete(message, items);
      else if (kind < 19)
        edits.format(message, items, attributesOf({ bold: ["", "1"][random(2)] ?? "" }));
      else edits.post("reply", message.id);
    });
  for (let round = 0; round < 500; round++) {
    all.forEach(act);
    await new Promise((resolve) => setTimeout(resolve, random(3)));
  }

  await Promise.all(all.map(saved));
  const fresh = await join(ALICE, first.id);
  for (const conversation of all) {
    await expect.poll(() => conversation.version).toBe(fresh.version);
    expect(conversation.document?.content()).toEqual(fresh.document?.content());
  }
});
