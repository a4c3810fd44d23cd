// The socket stays up and nothing else changes, so only the page itself can ask again.
import { inject, test, vi } from "vitest";
import { HttpApi } from "../../src/client";
import { ALICE, BOB, credentialsOf, homeOf, saved, startConversation } from "../support/federation";
import { mention } from "../support/mentions";
import { Person } from "../support/person";
import { answer503 } from "../support/situations";

const rowOf = ({ page }: Person, id: string) => page.locator(`nav a[href="#/${id}"]`);

test("the inbox gets a conversation that came while it could not be loaded", async () => {
  const earlier = await startConversation([BOB]);
  const bob = await Person.arrive(BOB);
  await rowOf(bob, earlier.id).waitFor();
  const recover = await answer503(bob.page, /\/conversations\?|\/entry$/);
  const later = await startConversation([BOB]);
  await bob.reads("This list may be out of date");
  await recover();
  await rowOf(bob, later.id).waitFor();
  await bob.page.getByText("This list may be out of date").waitFor({ state: "detached" });
});

test("a message gets a private reply that came while those could not be loaded", async () => {
  const parent = await startConversation([BOB], (edits) => edits.post("Who?"));
  const bob = await Person.arrive(BOB, parent.id);
  const recover = await answer503(bob.page, /\/conversations\?.*parent=/);
  const reply = await startConversation([BOB], (edits) => {
    edits.setAttribute("parent", `${parent.id}#${parent.document?.messages[0]?.id}`);
    edits.post("Not me");
  });
  await rowOf(bob, reply.id).waitFor();
  await recover();
  await bob.page.locator(`main a[href="#/${reply.id}"]`).waitFor();
});

test("a mention outside the list is told, though it could not be asked for at first", async () => {
  const alice = await startConversation([BOB]);
  const bob = await Person.arrive(BOB);
  await rowOf(bob, alice.id).waitFor();
  await bob.page.getByLabel("Search", { exact: true }).fill("zzyzx");
  await rowOf(bob, alice.id).waitFor({ state: "detached" });
  const recover = await answer503(bob.page, /\/conversations\?|\/entry$/);
  await mention(alice, BOB);
  const title = alice.document?.attributes.get("title")?.slice(0, 20);
  // A toast does not stay for long.
  await Promise.all([bob.page.locator(".toast", { hasText: title }).waitFor(), recover()]);
  alice.edit((edits) => edits.removeParticipant(BOB));
  await saved(alice);
});

test("a successor and its origin come to name each other", async () => {
  const origin = await startConversation([BOB], (edits) => edits.post("Plan"));
  const api = new HttpApi(() => homeOf(ALICE).urls, (await credentialsOf(ALICE)).token);
  const people = [{ address: BOB, role: "editor" as const }];
  const making = () => api.successor(origin.id, people, origin.id);
  const successor = await vi.waitFor(making, inject("patienceMs"));
  const bob = await Person.arrive(BOB);
  for (const [id, banner] of [
    [origin.id, "has continued this"],
    [successor, "an earlier conversation"],
  ] as const) {
    const recover = await answer503(bob.page, /\/changes\?.*limit=1$/);
    await bob.page.goto(`/#/${id}`);
    await recover();
    await bob.reads(banner);
  }
});
