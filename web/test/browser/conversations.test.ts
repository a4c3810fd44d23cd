import { readFileSync } from "node:fs";
import { expect, test } from "vitest";
import { HttpApi } from "../../src/client";
import { typeAt } from "../support/documents";
import {
  ALICE,
  BOB,
  CAROL,
  credentialsOf,
  homeOf,
  join,
  passwordOf,
  saved,
  startConversation,
} from "../support/federation";
import { Person } from "../support/person";

const uniqueWord = () => `w${crypto.randomUUID().slice(0, 8)}`;

test("the inbox shows what is new, and search finds the message", async () => {
  const bob = await Person.arrive(BOB);
  const word = uniqueWord();
  const conversation = await startConversation([BOB], (edits) => edits.post("Disk is filling up"));
  const entry = bob.page.locator(`a[href^="#/${conversation.id}"]`);
  await expect.poll(() => entry.innerText()).toMatch(/Disk is filling up\s+1\s+unread/);
  await entry.click();
  await bob.sees("Disk is filling up");
  await expect
    .poll(async () => {
      const api = new HttpApi(() => homeOf(BOB).urls, (await credentialsOf(BOB)).token);
      return (await api.inbox({ limit: 5 })).conversations.find(({ id }) => id === conversation.id)
        ?.unread;
    })
    .toBe(0);

  await bob.page.goto("/#/");
  await bob.reads("Work it out together");
  conversation.edit((edits) => {
    for (let i = 0; i < 300; i++) edits.post(i === 150 ? `The cause is ${word}` : `Filler ${i}`);
  });
  await expect.poll(() => entry.innerText()).toContain("unread");
  await bob.press("/");
  await bob.type(word);
  await bob.page.locator(`.entry[href$="q=${word}"]`).waitFor();
  expect(await bob.page.locator(".entry").count()).toBe(1);
  await entry.click();
  await bob.page.locator("article", { hasText: word }).waitFor();
});

test("coming back marks the messages that others have changed", async () => {
  const conversation = await startConversation([BOB], (edits) => {
    edits.post("Old");
    edits.post("Changed");
  });
  const bob = await Person.arrive(BOB, "");
  const entry = bob.page.locator(`a[href^="#/${conversation.id}"]`);
  await Promise.all([bob.page.waitForResponse(/\/read$/), entry.click()]);
  await bob.page.goto("/#/");
  await bob.reads("Work it out together");
  conversation.edit((edits) =>
    typeAt(7, " since")(edits, edits.document.messages[1] ?? expect.unreachable()),
  );
  await expect.poll(() => entry.innerText()).toMatch(/Changed since\s+1\s+unread/);
  await entry.click();
  await expect
    .poll(() => bob.page.locator("article.unread .text").allInnerTexts())
    .toEqual(["Changed since"]);
});

test("threads, inline replies, the summary and deleting", async () => {
  const { id } = await startConversation([BOB], (edits) => {
    edits.post("Errors began at noon in the east.");
    edits.post("Last");
  });
  const [alice, bob] = [await Person.arrive(ALICE, id), await Person.arrive(BOB, id)];
  await bob.click(0, "Reply");
  await bob.type("Seen too");
  await bob.press("Control+Enter");
  await bob.type("And again");
  await bob.point(0, "at noon");
  await bob.button("Reply inline").click();
  await bob.type("Which zone?");
  await alice.sees(
    "Errors began at noon in the east.",
    "Seen too",
    "And again",
    "Which zone?",
    "Last",
  );
  expect(await alice.message(3).locator(".quote").innerText()).toContain("Errors began at noon");
  await alice.page.getByRole("img", { name: "Inline reply", exact: true }).click();
  await alice.type(" UTC.");

  // That line, and then the banner, move the rows from under the pointer.
  await alice.reads("Edited by");
  await alice.choose(4, "Pin as summary");
  for (const { page } of [alice, bob])
    await page.getByRole("button", { name: "Summary Last" }).waitFor();
  await alice.choose(0, "Delete");
  await alice.button("Delete").click();
  await bob.sees("Seen too", "And again", "Which zone? UTC.", "Last");
  await bob.reads("This message was deleted");
});

test("a reply that is left empty leaves nothing to see after the visit", async () => {
  const conversation = await startConversation([BOB], (edits) => edits.post("Hello"));
  const bob = await Person.arrive(BOB, conversation.id);
  await bob.click(0, "Reply");
  await bob.point(0, "Hello");
  await bob.press("Control+Alt+m", "x", "Backspace");
  await bob.sees("Hello", "");
  await bob.page.goto("/#/");
  await bob.composer.waitFor({ state: "detached" });
  await bob.page.goBack();
  await bob.sees("Hello");
  await bob.hasStatus("Saved");
  await expect
    .poll(() => conversation.document?.messages.map((it) => [it.text, it.gone]))
    .toEqual([
      // Deleting the anchor would count as an edit.
      ["Hello\ufffc", false],
      ["", true],
    ]);
  await expect.poll(() => bob.page.locator(".anchor").count()).toBe(0);
});

test("a private reply reaches only its own people", async () => {
  const parent = await startConversation([BOB, CAROL], (edits) => edits.post("Who pushed this?"));
  const [alice, bob] = [await Person.arrive(ALICE, parent.id), await Person.arrive(BOB, parent.id)];
  const { version } = parent;
  await bob.choose(0, "Reply privately");
  await bob.button("Start private reply").click();
  await bob.reads("Only the people here can see it");
  await bob.type("It was me");
  const id = bob.conversation;

  await alice.page.locator(".private-reply", { hasText: "It was me" }).click();
  await alice.sees("It was me");
  expect(parent.version).toBe(version);
  const carol = await Person.arrive(CAROL, parent.id);
  await carol.sees("Who pushed this?");
  expect(await carol.page.locator(".private-reply").count()).toBe(0);
  await carol.page.goto(`/#/${id}`);
  await carol.reads("you are not in it");
});

test("roles decide who may edit, and adding someone warns about the history", async () => {
  const { id } = await startConversation([], (edits) => edits.post("Facts"));
  const alice = await Person.arrive(ALICE, id);
  await alice.button("People: 1").click();
  await alice.reads("cannot read what was deleted before they came");
  await alice.page.getByLabel("Addresses to add").fill("bob@@beta");
  await alice.press("Enter");
  await alice.reads("is not an address");
  await alice.page.getByLabel("Addresses to add").fill(BOB);
  await alice.page.getByLabel("Role", { exact: true }).selectOption("reader");
  await alice.button("Add").click();

  const bob = await Person.arrive(BOB, id);
  await bob.reads("Read only");
  await alice.reads("Here now");
  await bob.editor(0).click();
  await bob.type("x");
  await alice.page.getByLabel(`Role of ${BOB}`).selectOption("editor");
  await bob.composer.waitFor();
  await bob.point(0, "Facts");
  await bob.type("!");
  await alice.sees("Facts!");
  await alice.button(`Remove ${BOB}`).click();
  await bob.reads("You are no longer in this conversation");
});

test("people from the inbox are suggested", async () => {
  const earlier = await startConversation([BOB, CAROL]);
  const bob = await Person.arrive(BOB);
  await bob.page.locator(`a[href="#/${earlier.id}"]`).waitFor();
  await bob.button("New conversation").click();
  await bob.page.getByLabel("Title").fill("Follow-up");
  await bob.page.getByLabel("People").fill("carol@g");
  await bob.button(CAROL).click();
  await bob.button("Start").click();
  await bob.button("People: 2").click();
  await bob.page.getByLabel("Addresses to add").fill("alice@a");
  await bob.button(ALICE).click();
  await bob.press("Enter");
  await bob.page.getByLabel(`Role of ${ALICE}`).waitFor();
  expect(await bob.page.getByLabel("Addresses to add").inputValue()).toBe("");
  const { document } = await join(CAROL, bob.conversation);
  await expect
    .poll(() => [...(document?.participants.keys() ?? [])].sort())
    .toEqual([ALICE, BOB, CAROL]);
});

test("renaming and leaving", async () => {
  const conversation = await startConversation([BOB]);
  const [alice, bob] = [
    await Person.arrive(ALICE, conversation.id),
    await Person.arrive(BOB, conversation.id),
  ];
  await bob.page.getByLabel("Title", { exact: true }).fill("Resolved");
  await bob.press("Enter");
  await alice.page.getByRole("heading", { name: "Resolved" }).waitFor();
  await alice.choose("Conversation actions", "Leave conversation");
  await alice.reads("Make someone else an owner");
  const entry = bob.page.locator(`a[href="#/${conversation.id}"]`);
  await entry.waitFor();
  await bob.choose("Conversation actions", "Leave conversation");
  await bob.button("Leave").click();
  await alice.button("People: 1").waitFor();
  await entry.waitFor({ state: "detached" });
});

test("a chosen theme outlasts a reload", async () => {
  const bob = await Person.arrive(BOB);
  const background = () => bob.page.evaluate(() => getComputedStyle(document.body).backgroundColor);
  await bob.choose("Account and settings", "Dark theme");
  await bob.page.reload();
  await expect.poll(background).toBe("rgb(26, 28, 33)");
  await bob.choose("Account and settings", "Light theme");
  await expect.poll(background).toBe("rgb(255, 255, 255)");
});

test("playback shows each version and who wrote what", async () => {
  const conversation = await startConversation([BOB], (edits) => edits.post("From Alice. "));
  const bob = await Person.arrive(BOB, conversation.id);
  await bob.point(0, "Alice. ");
  await bob.type("From Bob.");
  await bob.hasStatus("Saved");
  await bob.button("Play back the history").click();
  await bob.reads("Version 11 of 11");
  expect(await bob.page.locator(`.authored[title="${BOB}"]`).innerText()).toBe("From Bob.");
  await bob.page.getByLabel("Version").fill("6");
  await bob.sees("From Alice. From");
  await bob.button("Previous turn").click();
  await bob.sees("From Alice. ");
  await bob.button("Play").click();
  await bob.sees("From Alice. From Bob.");
  await bob.page.getByRole("link", { name: "Back to live" }).click();
  await bob.point(0, "Bob.");
  await bob.type("!");
  await expect.poll(() => conversation.document?.messages[0]?.text).toBe("From Alice. From Bob.!");
});

test("playback has the whole of a long history, even if this device's clock is slow", async () => {
  const conversation = await startConversation([BOB], (edits) => edits.post("Hello"));
  for (let i = 0; i < 5000; i++) conversation.edit((edits) => edits.setAttribute("n", String(i)));
  await saved(conversation);
  const alice = await Person.arrive(ALICE, conversation.id);
  await alice.page.clock.setFixedTime(Date.now() - 3_600_000);
  await alice.button("Play back the history").click();
  await alice.reads("Version 5,002 of 5,002");
});

test("exports download", async () => {
  const conversation = await startConversation([BOB], (edits) => edits.post("Keep <this> safe"));
  await saved(conversation);
  const bob = await Person.arrive(BOB, conversation.id);
  const exported = async (item: string) => {
    const [download] = await Promise.all([
      bob.page.waitForEvent("download"),
      bob.choose("Conversation actions", item),
    ]);
    return readFileSync(await download.path(), "latin1");
  };
  expect(await exported("Export as Markdown")).toMatch(/Keep .*this.* safe/);
  expect(await exported("Export as HTML")).toContain("Keep &lt;this&gt; safe");
  expect(await exported("Export verifiable history")).toContain(conversation.id);
});

test("changing the password signs out only the other browsers", async () => {
  const address = "carol@alpha.test";
  const [here, elsewhere] = [
    await Person.arrive(address, "", { signedOut: true }),
    await Person.arrive(address, "", { signedOut: true }),
  ];
  for (const carol of [here, elsewhere]) {
    await carol.signIn();
    await carol.reads("Work it out together");
  }
  const change = async (current: string, replacement: string, again = replacement) => {
    await here.page.getByLabel("Current password").fill(current);
    await here.page.getByLabel("New password", { exact: true }).fill(replacement);
    await here.page.getByLabel("New password again").fill(again);
    await here.press("Enter");
  };
  await here.choose("Account and settings", "Change password");
  await change(passwordOf(address), "a new password", "a new passwort");
  await here.reads("The two new passwords differ.");
  await change("a guess", "a new password");
  await here.reads("The current password is wrong.");
  await change(passwordOf(address), "a new password");
  await here.reads("Your password is changed.");
  await elsewhere.reads("Sign in to alpha.test");

  await here.choose("Account and settings", "Change password");
  await change("a new password", passwordOf(address));
  await here.page.getByRole("dialog").waitFor({ state: "detached" });
  await elsewhere.signIn();
  await elsewhere.reads("Work it out together");
});

test("signing in, tokens and signing out", async () => {
  const carol = await Person.arrive("carol@alpha.test", "", { signedOut: true });
  await carol.signIn(carol.address, "wrong");
  await carol.page.getByRole("alert").waitFor();
  await carol.signIn();
  const label = uniqueWord();
  await carol.choose("Account and settings", "Tokens and sign-ins");
  await carol.page.getByLabel("What the token is for").fill(label);
  await carol.press("Enter");
  const token = await carol.page.locator(".kept-text").innerText();
  const works = () =>
    new HttpApi(() => homeOf(ALICE).urls, token).inbox({ limit: 1 }).then(
      () => true,
      () => false,
    );
  expect(await works()).toBe(true);
  await carol.button(`Revoke ${label}`).click();
  await expect.poll(works).toBe(false);

  await carol.press("Escape");
  const otherTab = await carol.newTab();
  await otherTab.getByText("Work it out together").waitFor();
  await carol.choose("Account and settings", "Sign out");
  await otherTab.getByText("Sign in to alpha.test").waitFor();
});
