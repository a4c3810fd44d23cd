// Goes through a whole incident, checks each screen's accessibility, and leaves pictures of them in
// test-output/.
import { expect, test } from "vitest";
import { ALICE, BOB, CAROL, clientOf, saved } from "../support/federation";
import { Person } from "../support/person";

const EARLIER = [
  [ALICE, "On-call handover", "Quiet night. One disk alert on db-3, cleared."],
  [CAROL, "Postmortem: DNS outage", "The timeline is drafted. Please check your parts."],
  [BOB, "Gateway certificate renewal", "The new chain goes live on Thursday."],
] as const;

async function fillInbox(): Promise<void> {
  for (const [author, title, text] of EARLIER) {
    const conversation = (await clientOf(author)).create();
    conversation.edit((edits) => {
      edits.setAttribute("title", title);
      if (author !== ALICE) edits.setParticipant(ALICE, "editor");
      edits.post(text);
    });
    await saved(conversation);
  }
}

test("an incident, in light, in dark and on a phone", async () => {
  const alice = await Person.arrive(ALICE, "", {
    signedOut: true,
    viewport: { width: 1280, height: 720 },
  });
  await alice.reads("Sign in to alpha.test");
  await alice.inspect("sign-in");
  await alice.signIn();
  await alice.reads("Work it out together");
  await alice.inspect("welcome");

  await fillInbox();

  // From here on, Alice uses only the keyboard.
  await alice.press("c");
  await alice.page.getByLabel("Title").waitFor();
  await alice.type("Checkout errors in eu-west");
  await alice.press("Tab");
  await alice.type(`${BOB}, ${CAROL}`);
  await alice.inspect("new-conversation");
  await alice.press("Enter");
  await alice.composer.waitFor();
  await alice.inspect("empty-conversation");
  await alice.type("## 12% of card payments fail since 09:14 UTC\n");
  await alice.type(
    "Calls to `/v2/charges` time out after 30 s. Wallets are **not** affected. Graphs are on the [payments board](example.org/board).\n",
  );
  await alice.type(
    "[x] Page the gateway team at beta.test\nRoll back release 412\nUpdate the status page",
  );
  await alice.press("Control+Enter");
  await alice.type("Mitigated: retries are capped, and errors are under 1% and falling.");
  const id = alice.conversation;

  const bob = await Person.arrive(BOB, id, { colorScheme: "dark" });
  await bob.reads("and falling");
  await bob.click(0, "Reply");
  await bob.type(
    "Our connection pool has been full since your deploy:\n```09:14:02 pool exhausted (200/200)\n09:14:03 retry storm from alpha.test",
  );
  await bob.point(0, "after 30 s.");
  await bob.button("Reply inline").click();
  await bob.type("That is our idle limit. I can lower it to 5 s.");
  await bob.choose(3, "Pin as summary");

  const carol = await Person.arrive(CAROL, id, {
    viewport: { width: 390, height: 760 },
    deviceScaleFactor: 2,
    isMobile: true,
    hasTouch: true,
  });
  await carol.point(0, "Update the status page");
  await carol.type(" and tell support");
  await bob.point(0, "release 412", "select");
  await alice.reads("tell support");
  await alice.page.locator(".remote-selection").waitFor();
  await alice.hasStatus("Saved");
  await alice.inspect("conversation");
  await bob.inspect("conversation-dark");
  await carol.inspect("conversation-phone");
  expect(await carol.page.evaluate(() => document.documentElement.scrollWidth)).toBe(390);

  await alice.press("Alt+ArrowUp", "Control+Shift+Enter");
  await alice.type("Please do.");
  await bob.reads("Please do.");
  await alice.press("Escape", "?");
  await alice.inspect("shortcuts");
  await alice.press("Escape");
  await alice.choose("Account and settings", "Tokens and sign-ins");
  await alice.reads("This browser");
  await alice.inspect("tokens");
  await alice.press("Escape");
  await alice.choose(1, "Reply privately");
  await alice.inspect("private-reply-dialog");
  await alice.press("Enter");
  await alice.reads("Only the people here");
  await alice.type("Can we mention your pool size in the postmortem?");
  await bob.page.locator(".private-reply", { hasText: "postmortem?" }).waitFor();
  await alice.page.getByLabel("Search").fill("pool");
  await alice.page.locator(".entry", { hasText: "Our connection pool" }).first().waitFor();
  await alice.inspect("private-reply-and-search");

  await bob.button("People: 3").click();
  await bob.inspect("people-dark");
  await bob.press("Escape");
  await bob.button("Conversation actions").click();
  await bob.page.getByRole("menuitem").first().waitFor();
  await bob.inspect("menu-dark");
  await bob.press("Escape");
  await bob.button("Play back the history").click();
  await bob.reads(/Version \d+ of/);
  await bob.inspect("playback-dark");

  await carol.button("People: 3").tap();
  await carol.inspect("people-phone");
  await carol.button("Close").tap();
  await carol.page.getByRole("link", { name: "Back to the inbox" }).tap();
  await carol.reads("Checkout errors in eu-west");
  await carol.inspect("inbox-phone");
});
