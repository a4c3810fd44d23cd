import { expect, test } from "vitest";
import { NO_ATTRIBUTES } from "../../src/client";
import { Status_State } from "../../src/client/generated/lattice/client_pb";
import { crash, newProfile } from "../support/browser";
import {
  ALICE,
  BOB,
  CAROL,
  discardKeptText,
  freeze,
  homeOf,
  join,
  saved,
  startConversation,
} from "../support/federation";
import { Person } from "../support/person";
import { occupyStorage } from "../support/situations";
import { doomEdits } from "../support/refusals";

const startWith = (address: string) =>
  startConversation([address], (edits) => edits.post("Start."));

test("while the host is down, typing is held, and it is saved with nobody there", async () => {
  const conversation = await startWith(BOB);
  const bob = await Person.arrive(BOB, conversation.id);
  const wake = freeze(homeOf(ALICE).pids);
  await bob.point(0, "Start.");
  await bob.type(" Still here.");
  await bob.hasStatus("Held by your server");
  await bob.reads("alpha.test is unreachable");
  await bob.inspect("host-unreachable");
  await bob.page.close();

  wake();
  await expect.poll(() => conversation.document?.messages[0]?.text).toBe("Start. Still here.");
  bob.page = await bob.newTab(conversation.id);
  await bob.sees("Start. Still here.");
  await bob.hasStatus("Saved");
});

test("unsent typing survives a reload, and is saved once", async () => {
  const conversation = await startWith(BOB);
  const bob = await Person.arrive(BOB, conversation.id, { cuttable: true });
  bob.linked = false;
  await bob.point(0, "Start.");
  await bob.type(" Typed offline.");
  await bob.hasStatus("On this device");
  await bob.reads("Your server is unreachable");
  await bob.inspect("offline");
  await bob.page.reload();
  await bob.reads("What you typed earlier is waiting");
  expect(await bob.page.locator(".kept-text").innerText()).toBe("Typed offline.");

  bob.linked = true;
  await bob.sees("Start. Typed offline.");
  await bob.point(0, "offline.");
  await bob.type(" More.");
  await expect
    .poll(() => conversation.document?.messages[0]?.text)
    .toBe("Start. Typed offline. More.");
});

test("the browser is asked to keep the site's storage once typing has waited there", async () => {
  const conversation = await startWith(BOB);
  const bob = await Person.arrive(BOB, conversation.id, { cuttable: true });
  await bob.page.evaluate(() => {
    navigator.storage.persist = () => {
      document.body.dataset.persist = "asked";
      return Promise.resolve(true);
    };
  });
  const asked = () => bob.page.locator("body").getAttribute("data-persist");
  await bob.point(0, "Start.");
  await bob.type(" Online.");
  await bob.hasStatus("Saved");
  expect(await asked()).toBeNull();

  bob.linked = false;
  await bob.type(" Offline.");
  await expect.poll(asked).toBe("asked");
});

test("after missing hundreds of versions, offline typing and the caret stay in place", async () => {
  const conversation = await startWith(BOB);
  const bob = await Person.arrive(BOB, conversation.id, { cuttable: true });
  bob.linked = false;
  await bob.point(0, "Start.");
  await bob.type(" Offline");
  await bob.reads("Your server is unreachable");
  const message = conversation.document?.messages[0] ?? expect.unreachable();
  const spans = [{ text: "x", attributes: NO_ATTRIBUTES }];
  for (let i = 0; i < 400; i++)
    conversation.edit((edits) => edits.insert(message, undefined, spans));
  conversation.edit((edits) => edits.post("A reply.", message.id));
  const missed = "x".repeat(400);
  const witness = await join(BOB, conversation.id);
  await expect.poll(() => witness.document?.messages.length).toBe(2);

  bob.linked = true;
  await bob.sees(`${missed}Start. Offline`, "A reply.");
  await bob.type(" and back.");
  await expect.poll(() => message.text).toBe(`${missed}Start. Offline and back.`);
});

test("what is on this device was synced to its disk, and survives a crash", async () => {
  const conversation = await startWith(BOB);
  const profile = newProfile();
  const bob = await Person.arrive(BOB, conversation.id, { cuttable: true, profile });
  const durabilities = await bob.page.evaluateHandle(() => {
    const seen = new Set<string>();
    IDBObjectStore.prototype.put = new Proxy(Reflect.get(IDBObjectStore.prototype, "put"), {
      apply(put, store: IDBObjectStore, values: [unknown]) {
        seen.add(store.transaction.durability);
        return put.apply(store, values);
      },
    });
    return seen;
  });
  bob.linked = false;
  await bob.point(0, "Start.");
  await bob.type(" Then the lights went out.");
  await bob.hasStatus("On this device");
  expect(await durabilities.evaluate((seen) => [...seen])).toEqual(["strict"]);
  await crash(bob.context);

  await Person.arrive(BOB, "", { profile });
  await expect
    .poll(() => conversation.document?.messages[0]?.text)
    .toBe("Start. Then the lights went out.");
});

test("while the disk is busy, typing goes on and is not said to be on this device", async () => {
  const conversation = await startWith(BOB);
  const bob = await Person.arrive(BOB, conversation.id, { cuttable: true });
  const freeDisk = await occupyStorage(bob.page, BOB);
  bob.linked = false;
  await bob.point(0, "Start.");
  await bob.type(" Slow disk.");
  await bob.sees("Start. Slow disk.");
  await bob.reads("Your server is unreachable");
  await bob.hasStatus("Saving…");

  await freeDisk();
  await bob.hasStatus("On this device");
  await bob.page.reload();
  bob.linked = true;
  await bob.sees("Start. Slow disk.");
});

test("when the browser cannot store typing, the page says so and still sends it", async () => {
  const conversation = await startWith(BOB);
  const bob = await Person.arrive(BOB, conversation.id, { cuttable: true });
  await bob.page.evaluate(() => {
    IDBObjectStore.prototype.put = () => {
      throw new DOMException("The disk is full.", "QuotaExceededError");
    };
  });
  bob.linked = false;
  await bob.point(0, "Start.");
  await bob.type(" No room.");
  await bob.hasStatus("Only in this tab");

  bob.linked = true;
  await bob.hasStatus("Saved");
  await expect.poll(() => conversation.document?.messages[0]?.text).toBe("Start. No room.");
});

test("another tab sends the typing of one that was closed", async () => {
  const conversation = await startWith(BOB);
  const bob = await Person.arrive(BOB, "", { cuttable: true });
  await bob.reads("Work it out together");
  bob.page = await bob.newTab(conversation.id);
  await bob.point(0, "Start.");
  bob.linked = false;
  await bob.type(" Last words.");
  await bob.hasStatus("On this device");
  await bob.page.close();

  bob.linked = true;
  await expect.poll(() => conversation.document?.messages[0]?.text).toBe("Start. Last words.");
});

test("unsent typing belongs to its account, and waits for it", async () => {
  const conversation = await startWith(BOB);
  const bob = await Person.arrive(BOB, conversation.id, { cuttable: true });
  bob.linked = false;
  await bob.point(0, "Start.");
  await bob.type(" From Bob.");
  await bob.choose("Account and settings", "Add another account");
  await bob.reads("Continue as");
  bob.linked = true;
  await bob.signIn("carol@beta.test");
  await bob.reads("Work it out together");
  await bob.page.goto(`/#/${conversation.id}`);
  await bob.reads("you are not in it");
  expect(await bob.page.getByText("From Bob").count()).toBe(0);
  expect(conversation.document?.messages[0]?.text).toBe("Start.");

  await bob.choose("Account and settings", `Switch to ${BOB}`);
  await expect.poll(() => conversation.document?.messages[0]?.text).toBe("Start. From Bob.");
});

test("someone removed with unsent edits is told, and can copy them", async () => {
  await discardKeptText(BOB);
  const conversation = await startWith(BOB);
  const bob = await Person.arrive(BOB, conversation.id, { cuttable: true });
  bob.linked = false;
  await bob.point(0, "Start.");
  await bob.type(" My careful analysis.");
  conversation.edit((edits) => edits.removeParticipant(BOB));
  conversation.edit((edits) => edits.post("After Bob left"));
  await saved(conversation);

  bob.linked = true;
  await bob.reads("You are no longer in this conversation");
  await bob.hasStatus("Not all saved");
  await bob.inspect("refused");
  expect(await bob.page.getByText("After Bob left").count()).toBe(0);
  await bob.page.goto("/");
  await bob.page.getByRole("button", { name: "Unsaved text" }).click();
  await bob.button("Copy text").click();
  expect(await bob.page.evaluate(() => navigator.clipboard.readText())).toBe(
    "My careful analysis.",
  );
  await bob.button("Discard").click();
  await bob.button("Discard for good").click();
  await bob.reads("There is none left");
});

test("after a refusal the text is kept, and typing carries on in the same message", async () => {
  const conversation = await startWith(BOB);
  const bob = await Person.arrive(BOB, conversation.id, { cuttable: true });
  await doomEdits(conversation, bob);
  await bob.point(0, "Start.");
  await bob.type(" Refused.");

  bob.linked = true;
  await bob.reads("Only an owner may");
  await bob.sees("Start.");
  await bob.type(" Again.");
  await expect.poll(() => conversation.document?.messages[0]?.text).toBe("Start. Again.");
  expect(await bob.page.locator(".kept-text").allInnerTexts()).toEqual(["Refused."]);
  await bob.button("Discard").click();
  await bob.button("Discard for good").click();
  await bob.hasStatus("Saved");
});

test("the page says when its server is catching up, or has stopped a conversation", async () => {
  const { id } = await startWith(BOB);
  const bob = await Person.arrive(BOB, id, { cuttable: true });
  // Said again and again, because a reconnection would make the page forget it.
  const noticesAfter = (state: Status_State, reason = "") =>
    expect.poll(() => {
      bob.hear({
        case: "status",
        value: { conversation: id, state, version: 1200n, target: 40_000n, reason },
      });
      return bob.page.locator(".notices").innerText();
    });
  await noticesAfter(Status_State.CATCHING_UP).toContain("1,200 of 40,000 edits");
  await bob.inspect("catching-up");
  await noticesAfter(Status_State.STOPPED, "It is recovering.").toContain("It is recovering.");
  await noticesAfter(Status_State.LIVE).toBe("");
});

test("an invitation that came while the page was offline opens the conversation", async () => {
  const conversation = await startConversation([], (edits) => edits.post("Join us."));
  const bob = await Person.arrive(BOB, "", { cuttable: true });
  await bob.page.goto(`/#/${conversation.id}`);
  await bob.reads("you are not in it");
  bob.linked = false;
  conversation.edit((edits) => edits.setParticipant(BOB, "editor"));
  await join(BOB, conversation.id);
  await bob.reads("Your server is unreachable");
  bob.linked = true;
  await bob.sees("Join us.");
});

test("when its node stops answering, the page carries on through another", async () => {
  const conversation = await startWith(CAROL);
  const carol = await Person.arrive(CAROL, conversation.id);
  await carol.point(0, "Start.");
  await carol.type(" abc");
  freeze(homeOf(CAROL).pids.slice(0, 1));
  await carol.type("def");
  await expect.poll(() => conversation.document?.messages[0]?.text).toBe("Start. abcdef");
  await carol.hasStatus("Saved");
  const next = await startConversation([CAROL], (edits) =>
    edits.post("Listed through another node"),
  );
  await carol.page.locator(`a[href="#/${next.id}"]`).waitFor();
});
