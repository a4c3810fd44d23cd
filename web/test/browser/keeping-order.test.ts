import { expect, test } from "vitest";
import {
  attributesOf,
  type Conversation,
  LINE_MARKER,
  type Message,
  NO_ATTRIBUTES,
} from "../../src/client";
import { ALICE, apiOf, BOB, saved, startConversation } from "../support/federation";
import { neighbours } from "../support/neighbours";
import { Person } from "../support/person";
import { inspectWideAndNarrow } from "../support/situations";

test("an owner locks the status and keeps invitations, and an editor is offered neither", async () => {
  const { id } = await startConversation([BOB], (edits) => edits.post("The pool is full."));
  const bob = await Person.arrive(BOB, id);
  const alice = await Person.arrive(ALICE, id);

  await alice.choose(0, "Lock, so that only owners change it");
  await alice.button("People: 2").click();
  await alice.page.getByText("What only owners may do").click();
  await alice.page.getByLabel("Only owners add, change or remove people").check();
  await inspectWideAndNarrow(alice, "restrictions");

  await bob.reads("Locked");
  expect(await bob.editor(0).getAttribute("contenteditable")).toBe("false");
  await bob.button("People: 2").click();
  await bob.reads("Only owners may add, change or remove people.");
  expect(await bob.page.getByLabel("Addresses to add").count()).toBe(0);
  await bob.press("Escape");

  await alice.press("Escape");
  await alice.choose(0, "Unlock");
  await expect.poll(() => bob.editor(0).getAttribute("contenteditable")).toBe("true");
});

test("typing that meets a lock is refused with the reason, and kept", async () => {
  const { alice, bob, message } = await neighbours("Status");
  await bob.point(0, "Status");
  bob.linked = false;
  await bob.type(": all clear");
  alice.edit((edits) => edits.lock(message, true));
  await saved(alice);

  bob.linked = true;

  await bob.reads("That message is locked");
  await bob.sees("Status");
  await bob.reads(": all clear");
});

const INTERRUPTIONS = {
  "a lock": "That message is locked.",
  "a demotion": "You may only read this conversation.",
  "a removal": "You are no longer in this conversation.",
  "an erasure": "This conversation has been erased.",
};

async function interrupt(how: string, alice: Conversation, message: Message): Promise<void> {
  if (how === "an erasure") await (await apiOf(ALICE)).erase(alice.id);
  else if (how === "a lock") alice.edit((edits) => edits.lock(message, true));
  else if (how === "a demotion") alice.edit((edits) => edits.setParticipant(BOB, "reader"));
  else alice.edit((edits) => edits.removeParticipant(BOB));
}

test.each(Object.entries(INTERRUPTIONS))("keys after %s are kept", async (how, reason) => {
  const { alice, bob, message, becomes } = await neighbours("Status");
  await bob.point(0, "Status");
  await bob.type(":");
  await becomes("Status:");
  await interrupt(how, alice, message);
  await bob.page.locator("article:not(.draft) [contenteditable=true]").waitFor({ state: "hidden" });
  await bob.type("check itt");
  await bob.press("Backspace");
  await bob.type("\nNow?");
  expect(await bob.page.getByRole("dialog").count()).toBe(0);
  await expect.poll(() => bob.page.locator(".kept-text").textContent()).toBe("check it\nNow?");
  await bob.page.locator(".refused").getByText(reason).waitFor();
});

test.each(["a demotion", "an erasure"] as const)(
  "keys in the title after %s are kept",
  async (how) => {
    const { alice, bob, message } = await neighbours("Status");
    await bob.page.getByLabel("Title", { exact: true }).fill("Outag");
    await bob.page.keyboard.type("e");
    await expect.poll(() => alice.document?.attributes.get("title")).toBe("Outage");
    await interrupt(how, alice, message);
    await bob.page.locator("h1 input:not([readonly])").waitFor({ state: "hidden" });
    await bob.page.keyboard.type("check it");
    expect(await bob.page.getByRole("dialog").count()).toBe(0);
    await expect.poll(() => bob.page.locator(".kept-text").allTextContents()).toEqual(["check it"]);
    await bob.page.locator(".refused").getByText(INTERRUPTIONS[how]).waitFor();
  },
);

test("a key that meets a lock before the page has drawn it is kept, and so are the next", async () => {
  const { alice, bob, message } = await neighbours("Status");
  await bob.point(0, "Status");
  const frames = await bob.page.evaluateHandle(() => {
    const frames = { held: [] as FrameRequestCallback[], request: requestAnimationFrame };
    window.requestAnimationFrame = (draw) => frames.held.push(draw);
    return frames;
  });
  alice.edit((edits) => edits.lock(message, true));
  await saved(alice);
  // Those from before the lock arrives are refused, and those after it are never sent.
  const typed = "c".repeat(20);
  await bob.page.keyboard.type(typed, { delay: 30 });
  await frames.evaluate(({ held, request }) => {
    window.requestAnimationFrame = request;
    for (const draw of held) draw(0);
  });
  await expect.poll(() => bob.editor(0).getAttribute("contenteditable")).toBe("false");
  await bob.type("cc");
  const kept = async () => (await bob.page.locator(".kept-text").allTextContents()).join("");
  await expect.poll(kept).toBe(`${typed}cc`);
  expect(await bob.page.getByRole("dialog").count()).toBe(0);
});

test("a contributor writes their own messages, and only ticks another's", async () => {
  const conversation = await startConversation([BOB], (edits) =>
    edits.insert(edits.post(""), undefined, [
      { text: LINE_MARKER, attributes: attributesOf({ line: "check" }) },
      { text: "Restart it", attributes: NO_ATTRIBUTES },
    ]),
  );
  const bob = await Person.arrive(BOB, conversation.id);
  const alice = await Person.arrive(ALICE, conversation.id);
  await alice.button("People: 2").click();
  await alice.page.getByLabel(`Role of ${BOB}`).selectOption("contributor");
  await expect.poll(() => bob.editor(0).getAttribute("contenteditable")).toBe("false");

  await bob.editor(0).click();
  await bob.button("Heading 1").click();
  await bob.page.locator("[data-line=check]").click({ position: { x: 8, y: 10 } });
  await bob.composer.click();
  await bob.type("Done");

  await bob.hasStatus("Saved");
  await expect.poll(() => conversation.document?.messages[1]?.text).toBe("Done");
  expect(conversation.document?.messages[0]?.items.slice(0, 1)[0]?.attributes).toEqual(
    attributesOf({ checked: "1", line: "check" }),
  );
});
