// Known issues. Each test fails at its last line, and passes only while it does.
import { expect, test } from "vitest";
import { ALICE, BOB, CAROL, freeze, homeOf, saved } from "../support/federation";
import { neighbours } from "../support/neighbours";
import { Person } from "../support/person";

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

test.fails("a role change that is on this device outlasts a reload", async () => {
  const { alice, bob } = await neighbours("Text");
  alice.edit((edits) => edits.setParticipant(CAROL, "editor"));
  bob.page.on("dialog", (dialog) => void dialog.accept());
  await bob.button("People: 3").click();
  bob.linked = false;
  await bob.page.getByLabel(`Role of ${CAROL}`).selectOption("reader");
  await bob.press("Escape");
  await bob.hasStatus("On this device");
  await bob.page.reload();
  bob.linked = true;
  await bob.point(0, "Text");
  await bob.type("!");
  await expect.poll(() => alice.document?.messages[0]?.text).toBe("Text!");
  await bob.hasStatus("Saved");
  expect(alice.document?.participants.get(CAROL)).toBe("reader");
});

test("Enter at a line's start leaves another's keys in the line above", async () => {
  const { bob, message, aliceTypes } = await neighbours("Pay 15\nNext");
  await bob.point(0, "Next");
  await bob.press("Home");
  bob.linked = false;
  await aliceTypes(6, "00");
  await bob.press("Enter");
  bob.linked = true;
  await expect.poll(() => message.text.split("\n").length).toBe(3);
  expect(message.text).toBe("Pay 1500\n\nNext");
});

test.fails("words added after a word that another replaces stay after it", async () => {
  const { alice, bob, message } = await neighbours("Due in five");
  const offline = await Person.arrive(ALICE, alice.id, { cuttable: true });
  await offline.point(0, "five");
  offline.linked = false;
  await offline.type(" days");
  await bob.point(0, "five", "select");
  await bob.type("ten");
  await expect.poll(() => message.text).toBe("Due in ten");
  offline.linked = true;
  await expect.poll(() => message.text).toContain("days");
  expect(message.text).toBe("Due in ten days");
});
