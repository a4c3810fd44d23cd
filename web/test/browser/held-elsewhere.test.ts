import { expect, test } from "vitest";
import {
  ALICE,
  BOB,
  discardKeptText,
  freeze,
  homeOf,
  saved,
  startConversation,
} from "../support/federation";
import { Person } from "../support/person";
import { inspectWideAndNarrow } from "../support/situations";

const start = () =>
  startConversation([BOB], (edits) => {
    edits.setAttribute("title", "Outage");
    edits.post("Start.");
  });

const keptTexts = (person: Person, within: string) =>
  person.page.locator(`${within} .kept-text`).allInnerTexts();

async function hold(person: Person, text: string): Promise<void> {
  await person.point(0, "Start.");
  await person.type(text);
  await person.hasStatus("Held by your server");
}

test("held typing can be read and copied on another device, until it is saved", async () => {
  const conversation = await start();
  const laptop = await Person.arrive(BOB, conversation.id);
  const wake = freeze(homeOf(ALICE).pids);
  await hold(laptop, " The <b>disk</b> is fullx");
  await laptop.press("Backspace");
  await laptop.hasStatus("Held by your server");
  expect(await keptTexts(laptop, "body")).toEqual([]);

  const phone = await Person.arrive(BOB, conversation.id);
  await phone.hasStatus("Held by your server");
  await expect.poll(() => keptTexts(phone, ".notices")).toEqual(["The <b>disk</b> is full"]);
  await inspectWideAndNarrow(phone, "held-elsewhere");
  await phone.context.grantPermissions(["clipboard-read", "clipboard-write"]);
  await phone.button("Copy text").click();
  await expect
    .poll(() => phone.page.evaluate(() => navigator.clipboard.readText()))
    .toBe("The <b>disk</b> is full");

  await phone.choose("Account and settings", "Dark theme");
  await inspectWideAndNarrow(phone, "held-elsewhere-dark");
  await phone.page.goto("/#/");
  await phone.button("Held text (1)").click();
  expect(await keptTexts(phone, "dialog")).toEqual(["The <b>disk</b> is full"]);
  await inspectWideAndNarrow(phone, "held-dialog-dark");
  await phone.page.locator("dialog").getByRole("link", { name: "Outage" }).click();

  wake();
  await phone.sees("Start. The <b>disk</b> is full");
  await phone.hasStatus("Saved");
  expect(await keptTexts(phone, "body")).toEqual([]);
});

test("a device that is open already hears of it, and of its refusal", async () => {
  const conversation = await start();
  const laptop = await Person.arrive(BOB, conversation.id, { cuttable: true });
  const phone = await Person.arrive(BOB, conversation.id);
  laptop.linked = false;
  conversation.edit((edits) => edits.setParticipant(BOB, "reader"));
  await saved(conversation);
  await phone.hasStatus("Saved");
  const wake = freeze(homeOf(ALICE).pids);
  await laptop.point(0, "Start.");
  await laptop.type(" Too late.");
  laptop.linked = true;

  await phone.hasStatus("Held by your server");
  await expect.poll(() => keptTexts(phone, ".notices")).toEqual(["Too late."]);

  wake();
  await phone.hasStatus("Not all saved");
  await phone.reads("This text was not saved.");
  await expect.poll(() => keptTexts(phone, ".notices")).toEqual(["Too late."]);

  await phone.page.goto(
    `/#/${(await startConversation([BOB], (edits) => edits.post("Other"))).id}`,
  );
  await phone.sees("Other");
  await phone.hasStatus("Not all saved");
});

test.each([
  { author: BOB, loss: "demotion" },
  { author: BOB, loss: "removal" },
  { author: ALICE, loss: "removal" },
])(
  "an open device of $author hears of a prompt refusal after a $loss, and of its discarding",
  async ({ author, loss }) => {
    const conversation = await start();
    conversation.edit((edits) => edits.setParticipant(BOB, "owner"));
    await saved(conversation);
    const laptop = await Person.arrive(author, conversation.id, { cuttable: true });
    await laptop.point(0, "Start.");
    laptop.linked = false;
    await laptop.type(" Too late.");
    conversation.edit((edits) =>
      loss === "removal" ? edits.removeParticipant(author) : edits.setParticipant(author, "reader"),
    );
    await saved(conversation);
    const phone = await Person.arrive(author, (await start()).id);
    await phone.hasStatus("Saved");
    await phone.page.route("**/v1/held*", (route) => route.fulfill({ json: { held: [] } }));
    // Past the questions that follow a connection.
    await phone.page.waitForTimeout(3000);
    laptop.linked = true;
    await phone.hasStatus("Not all saved");

    // Past the questions that follow the refusal.
    await phone.page.waitForTimeout(3000);
    await discardKeptText(author);
    await phone.hasStatus("Saved");
  },
);
