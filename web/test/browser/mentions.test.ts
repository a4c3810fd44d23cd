import { expect, onTestFinished, test } from "vitest";
import { type Conversation, EVERYONE, HttpApi } from "../../src/client";
import {
  ALICE,
  BOB,
  CAROL,
  credentialsOf,
  homeOf,
  saved,
  startConversation,
} from "../support/federation";
import { bobComposes } from "../support/markup";
import { mention, mentionsIn } from "../support/mentions";
import { inputMethodOf } from "../support/neighbours";
import { Person } from "../support/person";

async function apiOf(address: string): Promise<HttpApi> {
  return new HttpApi(() => homeOf(address).urls, (await credentialsOf(address)).token);
}

function rowOf({ page }: Person, { id }: Conversation) {
  return page.locator(`.inbox li:has(a[href^="#/${id}"])`);
}

async function chooseInRow(person: Person, conversation: Conversation, name: string) {
  await rowOf(person, conversation).hover();
  await rowOf(person, conversation).getByLabel("Mute, archive or mark").first().click();
  await person.page.getByRole("menuitem", { name, exact: true }).click();
}

test("a mention typed into another's message alerts once, across domains, in its typist's name", async () => {
  const alice = await startConversation([BOB, CAROL], (edits) => {
    edits.setAttribute("title", "Checkout is down");
    edits.post("Who knows the pool?");
  });
  const bob = await Person.arrive(BOB, "", { colorScheme: "dark" });
  const carol = await Person.arrive(CAROL, alice.id);
  await carol.point(0, "pool?");
  await carol.type(" @");
  await expect.poll(() => carol.page.getByRole("option").count()).toBe(3);
  await carol.inspect("mention-menu");
  await carol.press("ArrowDown", "ArrowDown", "Enter");
  await carol.type("does");

  await bob.reads(`${CAROL} mentioned you in “Checkout is down”.`);
  await bob.button("Mentions").click();
  await rowOf(bob, alice).getByText(`${CAROL}: Who knows the pool? @bob does`).waitFor();
  await bob.inspect("mentioned-dark");
  const api = await apiOf(BOB);
  const first = (await api.attention(alice.id)).mention;

  await carol.point(0, "@bob");
  await carol.press("Backspace");
  await carol.sees("Who knows the pool?  does");
  await rowOf(bob, alice).waitFor({ state: "detached" });
  await bob.page.reload();
  await carol.press("Control+z");
  await rowOf(bob, alice).getByLabel("Mentions you").waitFor();
  expect((await api.attention(alice.id)).mention).toEqual(first);
  expect(await bob.page.locator(".toast").count()).toBe(0);

  await rowOf(bob, alice).getByRole("link").click();
  expect(await bob.page.locator(".mention.own").innerText()).toBe("@bob");
  await bob.inspect("mention-read-dark");
  await expect.poll(async () => (await api.attention(alice.id)).mention).toBeUndefined();
});

test("styling, copying or typing after a mention makes no new one", async () => {
  const alice = await startConversation([BOB, CAROL]);
  await mention(alice, BOB, "look");
  const { version } = alice;
  const carol = await Person.arrive(CAROL, alice.id);
  await carol.point(0, "@bob");
  await carol.type("-");
  await carol.press("Control+a", "Control+b", "Control+c", "End", "Control+v");
  await carol.type("!");
  await expect.poll(() => alice.document?.messages[0]?.text).toBe("@bob- look@bob- look!");

  const api = await apiOf(BOB);
  await expect
    .poll(async () => (await api.attention(alice.id)).mention)
    .toMatchObject({ by: ALICE, version, snippet: "@bob- look@bob- look!" });

  // A cut is a deletion only until its paste.
  await carol.press("Control+a", "Control+x");
  await expect.poll(async () => (await api.attention(alice.id)).mention).toBeUndefined();
  await carol.press("Control+v");
  await expect.poll(() => mentionsIn(alice)).toEqual([`@bob=${BOB}`, `@bob=${BOB}`]);
  await expect.poll(async () => (await api.unreadEntry(alice.id))?.version).toBe(alice.version);
  expect((await api.attention(alice.id)).mention).toMatchObject({ by: ALICE, version });
  await api.markRead(alice.id, alice.version);
});

test("a whole name is a mention, and addresses, code and what was escaped are not", async () => {
  const alice = await startConversation([BOB, CAROL]);
  const phone = { viewport: { width: 375, height: 667 }, hasTouch: true, isMobile: true };
  const bob = await Person.arrive(BOB, alice.id, phone);
  await bob.composer.click();
  await bob.type("@Alice, ops@alice `@alice ` @carol");
  await bob.press("Escape");
  await bob.type(" @");
  await bob.inspect("mention-menu-phone");
  await bob.page.getByRole("option", { name: "everyone" }).tap();
  await bob.type("now");

  await bob.sees("@alice, ops@alice @alice  @carol @everyone now");
  expect(await bob.page.locator(".mention").allInnerTexts()).toEqual(["@alice", "@everyone"]);
  const carol = await Person.arrive(CAROL, "", phone);
  await carol.reads(`${BOB} mentioned everyone`);
  await carol.inspect("mentioned-phone");
  await carol.page.getByRole("link", { name: "Open", exact: true }).tap();
  await carol.page.locator(".mention.own").waitFor();
  await bob.hasStatus("Saved");
  // Other tests use these accounts, and must meet no alert.
  alice.edit((edits) => edits.deleteMessage(alice.document?.messages[0] ?? expect.unreachable()));
  await saved(alice);
});

test("muting, archiving and marking as unread reach a person's other devices", async () => {
  const alice = await startConversation([BOB], (edits) => edits.post("Noise"));
  const [desk, laptop] = [await Person.arrive(BOB, alice.id), await Person.arrive(BOB)];
  const row = rowOf(laptop, alice);
  await row.locator(".entry:not(.unread)").waitFor();

  await desk.choose("Conversation actions", "Mark as unread");
  await row.getByLabel("Marked as unread").waitFor();
  await rowOf(desk, alice).getByRole("link").click();
  await row.locator(".entry:not(.unread)").waitFor();

  await chooseInRow(laptop, alice, "Mute");
  await rowOf(desk, alice).getByLabel("Muted").waitFor();
  await desk.choose("Conversation actions", "Archive");
  await row.waitFor({ state: "detached" });
  await mention(alice, EVERYONE);
  await laptop.button("Archived").click();
  await row.locator(".entry:not(.unread) .count").waitFor();
  await row.hover();
  await laptop.inspect("archived");

  // The list on show will not have it.
  await mention(alice, BOB);
  await laptop.reads(`${ALICE} mentioned you`);
  await rowOf(desk, alice).locator(".unread").waitFor();
  await chooseInRow(desk, alice, "Mark as read");
  await rowOf(desk, alice).locator(".entry:not(.unread)").waitFor();
});

test("rows keep their places under the pointer", async () => {
  const older = await startConversation([BOB], (edits) => edits.post("older"));
  const newer = await startConversation([BOB], (edits) => edits.post("newer"));
  const bob = await Person.arrive(BOB);
  const topOf = async (it: Conversation) => (await rowOf(bob, it).boundingBox())?.y ?? NaN;
  await expect.poll(async () => (await topOf(newer)) < (await topOf(older))).toBe(true);
  const top = await topOf(newer);
  await rowOf(bob, newer).hover();

  older.edit((edits) => edits.post("fresh"));
  await expect
    .poll(
      async () => (
        await bob.page.mouse.move(100 + Math.random() * 50, top + 20),
        rowOf(bob, older).innerText()
      ),
    )
    .toContain("fresh");
  expect(await topOf(newer)).toBe(top);
  await bob.page.mouse.move(800, 400);
  await expect.poll(() => topOf(older)).toBe(top);
});

test("a mention that is typed over calls only the person whom it then names", async () => {
  const alice = await startConversation([BOB, CAROL]);
  const bob = await Person.arrive(BOB, alice.id);
  const api = await apiOf(CAROL);
  const isCarolCalled = async () => (await api.attention(alice.id)).mention !== undefined;
  await bob.composer.click();
  await bob.type("Please @carol sign");
  await expect.poll(isCarolCalled).toBe(true);
  await bob.point(0, "carol", "select");
  await bob.type("ali\n");
  await expect.poll(() => mentionsIn(alice)).toEqual([`@alice=${ALICE}`]);
  await expect.poll(isCarolCalled).toBe(false);
  await (await apiOf(ALICE)).markRead(alice.id, alice.version);
});

test("a mention that is cut, split or composed in becomes text, until that is undone", async () => {
  const { bob, conversation } = await bobComposes();
  const { compose, commit } = await inputMethodOf(bob);
  const shows = (text: string, ...mentions: string[]) =>
    expect
      .poll(() => [conversation.document?.messages[0]?.text, ...mentionsIn(conversation)])
      .toEqual([text, ...mentions]);
  await bob.type("@alice ");
  for (const [key, text] of [
    ["x", "@alxice "],
    ["Delete", "@alce "],
    ["Enter", "@al\nice "],
  ] as const) {
    await bob.point(0, "@al");
    await bob.press(key);
    await shows(text);
    await bob.press("Control+z");
    await shows("@alice ", `@alice=${ALICE}`);
  }
  await bob.point(0, "ice", "select");
  await bob.press("Control+c", "Control+End", "Control+v");
  await shows("@alice ice", `@alice=${ALICE}`);
  await bob.point(0, "@al");
  for (const step of ["か", "かな"]) await compose(step);
  await commit("仮名");
  await shows("@al仮名ice ice");
});

test("Enter after a bare @ ends the line", async () => {
  const { bob, stored } = await bobComposes();
  await bob.type("Meet @\nnoon");
  await expect.poll(stored).toBe("Meet @\nnoon");
});

test("Enter after a name and a closing quote or a dash ends the line", async () => {
  const api = await apiOf(ALICE);
  await api.rename("Alice Smith");
  onTestFinished(() => api.rename(""));
  const { bob, conversation } = await bobComposes();
  await bob.type("'@alice");
  await bob.page.getByRole("option", { name: "Smith" }).waitFor();
  await bob.type("'\n@alice-\nnext");
  await expect.poll(() => conversation.document?.messages[0]?.text).toBe("'@alice'\n@alice-\nnext");
  expect(mentionsIn(conversation)).toEqual([]);
});

test("the menu finds names with vowel signs and apostrophes", async () => {
  const api = await apiOf(ALICE);
  await api.rename("राजेश วิชัย O’Hara-Díaz");
  onTestFinished(() => api.rename(""));
  const { bob } = await bobComposes();
  await bob.type("@");
  await bob.page.getByRole("option", { name: "Hara" }).waitFor();
  for (const typed of ["राज", "วิช", "O'H", "o’hara-d"]) {
    await bob.type(` @${typed}`);
    expect(await bob.page.getByRole("option").count(), typed).toBe(1);
  }
});

test("a first visit leads to a mention by name, though one of everyone came later", async () => {
  const alice = await startConversation([BOB]);
  await mention(alice, BOB, "approve");
  alice.edit((edits) => Array.from({ length: 40 }, (_, i) => edits.post(`Line\n${i}`)));
  await mention(alice, EVERYONE, "lunch");
  const bob = await Person.arrive(BOB);
  await expect
    .poll(async () => (await (await apiOf(BOB)).unreadEntry(alice.id))?.version)
    .toBe(alice.version);
  await bob.page.reload();
  await rowOf(bob, alice).getByRole("link").click();
  await bob.hasInView("@bob");
  await (await apiOf(BOB)).markRead(alice.id, alice.version);
});

test("a conversation that cannot be archived stays open", async () => {
  const alice = await startConversation([BOB], (edits) => edits.post("Text"));
  const bob = await Person.arrive(BOB, alice.id);
  await bob.page.route(/\/attention$/, (route) => route.abort());
  await bob.choose("Conversation actions", "Archive");
  await bob.reads("Your server cannot be reached");
  expect(await bob.texts()).toEqual(["Text"]);
});

test.each(["as it comes", "late"])(
  "on a phone the focus goes to the row that was open, or to the next, with the answer %s",
  async (answer) => {
    const guest = "carol@beta.test";
    const start = () => startConversation([guest], (edits) => edits.post("Text"));
    const started = [await start(), await start(), await start()];
    const carol = await Person.arrive(guest, "", { viewport: { width: 375, height: 667 } });
    const rows = carol.page.locator(".inbox li a");
    for (const it of started) await rowOf(carol, it).getByText("Text", { exact: true }).waitFor();
    const [first, second, third] = await rows.evaluateAll((all) =>
      all.map((it) => it.getAttribute("href")),
    );
    const isAt = (href: unknown) =>
      expect
        .poll(() => carol.page.evaluate(() => document.activeElement?.getAttribute("href")))
        .toBe(href);
    await rows.first().press("Enter");
    await carol.sees("Text");
    await carol.page.getByLabel("Back to the inbox").press("Enter");
    await isAt(first);
    await carol.press("Enter");
    if (answer === "late")
      await carol.page.route(/\/attention$/, async (route) => {
        if (route.request().method() === "GET") return route.continue();
        const response = await route.fetch();
        await carol.page.locator(`.inbox a[href="${first}"]`).waitFor({ state: "detached" });
        return route.fulfill({ response });
      });
    await carol.choose("Conversation actions", "Archive");
    await isAt(second);
    await carol.press("Tab", "Enter");
    await carol.button("Dismiss").press("Enter");
    await isAt(third);
  },
);

test("a search says that a filter narrows it", async () => {
  const bob = await Person.arrive(BOB);
  await bob.button("Mentions").click();
  await bob.page.getByLabel("Search").fill("quagga");
  await bob.reads("Nothing under Mentions matches");
});

test.each(["to another message", "past a reload", "as a copy"])(
  "a mention that is moved %s still calls",
  async (how) => {
    const alice = await startConversation([BOB, CAROL]);
    const carol = await Person.arrive(CAROL, alice.id);
    await carol.composer.click();
    await carol.type("@bob look ");
    await carol.point(0, "@bob", "select");
    await carol.press(how === "as a copy" ? "Control+c" : "Control+x");
    await carol.hasStatus("Saved");
    if (how === "past a reload") await carol.page.reload();
    if (how === "to another message") await carol.composer.click();
    else await carol.point(0, "look");
    await carol.press("Control+v");
    await carol.hasStatus("Saved");
    if (how === "as a copy") {
      await carol.point(0, "@bob");
      await carol.press("Backspace");
    }
    await expect.poll(() => alice.document?.messages[0]?.text).toMatch(/^ look/);
    await expect.poll(() => mentionsIn(alice)).toEqual([`@bob=${BOB}`]);

    const api = await apiOf(BOB);
    await expect.poll(async () => (await api.unreadEntry(alice.id))?.version).toBe(alice.version);
    expect((await api.attention(alice.id)).mention).toMatchObject({ by: CAROL });
    await api.markRead(alice.id, alice.version);
  },
);
