// Known issues. Each test fails at its last line, and passes only while it does.
import { expect, test } from "vitest";
import { ALICE, BOB, CAROL, freeze, homeOf, startConversation } from "../support/federation";
import { neighbours } from "../support/neighbours";
import { Person } from "../support/person";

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

test.fails("an invitation that is being checked outlasts a tab that closes unasked", async () => {
  const parent = await startConversation([BOB, CAROL], (edits) => edits.post("Question"));
  const reply = await startConversation([BOB], (edits) => {
    edits.setAttribute("parent", `${parent.id}#${parent.document?.messages[0]?.id}`);
    edits.post("Aside");
  });
  const bob = await Person.arrive(BOB, reply.id);
  // Without these answers, the check of a private reply's invitation cannot end in time.
  await bob.page.route(/\/v1\/conversations\?|\/participants$/, () => undefined);
  await bob.page.reload();
  await bob.button("People: 2").click();
  await bob.page.getByLabel("Addresses to add").fill(CAROL);
  await bob.press("Enter");
  await bob.page.close();
  bob.page = await bob.newTab(reply.id);
  await bob.editor(0).waitFor();
  const isMadeOrTold = async () =>
    reply.document?.lists(CAROL) === true || (await bob.page.getByText("Not added").count()) > 0;
  await expect.poll(isMadeOrTold, { timeout: 3000 }).toBe(true);
});
