// Known issues. Each test fails at its last line, and passes only while it does.
import { expect, test } from "vitest";
import { ALICE, BOB, CAROL, freeze, homeOf, saved } from "../support/federation";
import { neighbours } from "../support/neighbours";

test.fails("a refusal leaves the caret where it was", async () => {
  const { alice, bob } = await neighbours("One two");
  bob.linked = false;
  await bob.button("People: 2").click();
  await bob.page.getByLabel("Addresses to add").fill(CAROL);
  await bob.press("Enter", "Escape");
  await bob.point(0, "One");
  // An editor may not change an owner's role.
  alice.edit((edits) => edits.setParticipant(CAROL, "owner"));
  await saved(alice);
  bob.linked = true;
  await bob.reads("Only an owner may");
  await bob.type("!");
  await expect.poll(() => alice.document?.messages[0]?.text).toContain("!");
  expect(alice.document?.messages[0]?.text).toBe("One! two");
});

test.fails(
  "the notice of a removal stays while the page asks for the conversation again",
  async () => {
    const { alice, bob } = await neighbours("Text");
    alice.edit((edits) => edits.removeParticipant(BOB));
    const notice = bob.page.getByText("You are no longer in this conversation");
    await notice.waitFor();
    bob.linked = false;
    bob.hear({ case: "inboxChanged", value: alice.id });
    await expect(notice.waitFor({ state: "detached" })).rejects.toThrow();
  },
);

test.fails("a second tab shows what is held of the first tab's typing", async () => {
  const { alice, bob } = await neighbours("Text");
  freeze(homeOf(ALICE).pids);
  await bob.point(0, "Text");
  await bob.type(" held");
  await bob.hasStatus("Held by your server");
  bob.page = await bob.newTab(alice.id);
  await bob.editor(0).waitFor();
  await expect.poll(() => bob.texts(), { timeout: 3000 }).toEqual(["Text held"]);
});
