import { expect, test } from "vitest";
import { HttpApi } from "../../src/client";
import {
  ALICE,
  BOB,
  credentialsOf,
  freeze,
  homeOf,
  saved,
  startConversation,
} from "../support/federation";
import { Person } from "../support/person";
import { breakStorage, inspectWideAndNarrow, signedIn } from "../support/situations";

const startWith = (address: string) =>
  startConversation([address], (edits) => edits.post("Start."));

async function typeOffline(person: Person, text: string): Promise<void> {
  person.linked = false;
  await person.point(0, "Start.");
  await person.type(text);
}

test("typing that is only in a tab is shown on signing out, and is sent after signing in", async () => {
  const conversation = await startWith(BOB);
  const bob = await signedIn(BOB, conversation.id, { cuttable: true });
  await breakStorage(bob.page);
  await typeOffline(bob, " No room.");
  await bob.hasStatus("Only in this tab");
  await bob.choose("Account and settings", "Sign out");
  await bob.reads("It is lost if that tab is closed");
  expect(await bob.page.locator("dialog .kept-text").innerText()).toBe("No room.");
  await inspectWideAndNarrow(bob, "sign-out-unstored");
  await bob.button("Sign out").click();
  await bob.reads(`Typing by ${BOB} is only in this tab`);
  await inspectWideAndNarrow(bob, "signed-out-unstored");

  bob.linked = true;
  await bob.signIn();
  await expect.poll(() => conversation.document?.messages[0]?.text).toBe("Start. No room.");
});

test("typing that the disk would not take is stored once it does", async () => {
  const conversation = await startWith(BOB);
  const bob = await Person.arrive(BOB, conversation.id, { cuttable: true });
  const mend = await breakStorage(bob.page);
  await typeOffline(bob, " Full,");
  await bob.hasStatus("Only in this tab");
  await mend();
  await bob.type(" then free.");
  await bob.hasStatus("On this device");
  await bob.page.reload();
  bob.linked = true;
  await bob.sees("Start. Full, then free.");
});

test("typing that another account left on the device is announced", async () => {
  const conversation = await startWith(BOB);
  const bob = await Person.arrive(BOB, "", { cuttable: true });
  await bob.choose("Account and settings", "Add another account");
  await bob.signIn("carol@beta.test");
  await bob.choose("Account and settings", `Switch to ${BOB}`);
  await bob.page.goto(`/#/${conversation.id}`);
  await bob.sees("Start.");
  await typeOffline(bob, " From Bob.");
  await bob.hasStatus("On this device");
  await bob.page.close();

  bob.linked = true;
  bob.page = await bob.newTab();
  await bob.reads(`Typing by ${BOB} is waiting on this device`);
  await inspectWideAndNarrow(bob, "left-typing");
  await bob.button("switch to that account").click();
  await expect.poll(() => conversation.document?.messages[0]?.text).toBe("Start. From Bob.");
});

test("every tab and conversation tells of unsent and refused text, and warns on signing out", async () => {
  const [first, second] = [await startWith(BOB), await startWith(BOB)];
  const bob = await Person.arrive(BOB, first.id, { cuttable: true });
  const [typist, other] = [bob.page, await bob.newTab(second.id)];
  await other.getByText("Start.", { exact: true }).last().waitFor();
  await other.locator("article").first().waitFor();
  await typist.bringToFront();
  await typeOffline(bob, " Unsent.");
  bob.page = other;
  await bob.hasStatus("On this device");
  await bob.reads("in another conversation");
  await inspectWideAndNarrow(bob, "status-elsewhere");
  await bob.choose("Account and settings", "Sign out");
  await bob.reads("has not reached your server");
  await bob.button("Cancel").click();

  first.edit((edits) => edits.removeParticipant(BOB));
  await saved(first);
  bob.linked = true;
  await bob.hasStatus("Not all saved");
  await bob.choose("Account and settings", "Sign out");
  await bob.reads("Some of your text was refused");
  await bob.button("Cancel").click();
  await typist.getByRole("button", { name: "Discard" }).dblclick();
  await typist.getByRole("button", { name: "Discard for good" }).click();
  await bob.hasStatus("Saved");
});

test("refused text is listed once, as it was on screen, on the device and on the server", async () => {
  const conversation = await startWith(BOB);
  const bob = await Person.arrive(BOB, conversation.id, { cuttable: true });
  bob.linked = false;
  await bob.composer.click();
  await bob.type("wrods");
  await bob.press("Backspace", "Backspace", "Backspace", "Backspace");
  await bob.type("ords");
  await bob.press("Control+Enter");
  await bob.type("Second");
  conversation.edit((edits) => edits.removeParticipant(BOB));
  await saved(conversation);

  bob.linked = true;
  const api = new HttpApi(() => homeOf(BOB).urls, (await credentialsOf(BOB)).token);
  const onServer = async () =>
    (await api.refused())
      .filter((kept) => kept.conversation === conversation.id)
      .map(({ text }) => text);
  await expect.poll(onServer).toEqual(["words\n\nSecond"]);
  await bob.hasStatus("Not all saved");
  const listed = bob.page.waitForResponse("**/v1/refused");
  await bob.page.reload();
  await listed;
  await bob.reads("you are not in it");
  expect(await bob.page.locator(".kept-text").allInnerTexts()).toEqual(["words\n\nSecond"]);
  await bob.button("Discard").click();
  await bob.button("Discard for good").click();
  await expect.poll(onServer).toEqual([]);
});

test("the status tells of an outage of the host during steady typing", async () => {
  const conversation = await startWith(BOB);
  const bob = await Person.arrive(BOB, conversation.id);
  await bob.point(0, "Start.");
  freeze(homeOf(ALICE).pids);
  const typeAndLook = async () => {
    await bob.type("x");
    return bob.page.locator(".save-status").innerText();
  };
  await expect.poll(typeAndLook, { interval: 100 }).toContain("Held by your server");
});

test("a server's own words about its trouble are not shown", async () => {
  const bob = await Person.arrive(BOB, "", { signedOut: true });
  await bob.context.route("**/v1/sign-in", (route) =>
    route.fulfill({ status: 503, json: { message: "this node is not serving: no leader" } }),
  );
  await bob.signIn();
  await bob.reads("Your server cannot answer just now");
});

test("through an outage no socket is dialled until a node answers a plain request", async () => {
  const conversation = await startWith(BOB);
  const bob = await Person.arrive(BOB, conversation.id);
  const counts = { probes: 0, sockets: 0 };
  let down = true;
  await bob.context.route("**/v1/server", (route) => {
    counts.probes++;
    return down ? route.abort() : route.continue();
  });
  await bob.context.routeWebSocket(/./, (socket) => {
    counts.sockets++;
    if (down) void socket.close();
    else socket.connectToServer();
  });
  await bob.page.reload();
  await expect.poll(() => counts.probes).toBeGreaterThan(8);
  expect(counts.sockets).toBeLessThanOrEqual(homeOf(BOB).urls.length);
  down = false;
  await bob.sees("Start.");
});

test("refused text does not hide where later typing is", async () => {
  const conversation = await startWith(BOB);
  const bob = await Person.arrive(BOB, conversation.id, { cuttable: true });
  await typeOffline(bob, " Refused.");
  conversation.edit((edits) => edits.removeParticipant(BOB));
  await saved(conversation);
  bob.linked = true;
  await bob.hasStatus("Not all saved");
  conversation.edit((edits) => edits.setParticipant(BOB, "editor"));
  await bob.composer.waitFor();

  const wake = freeze(homeOf(ALICE).pids);
  await typeOffline(bob, " Later.");
  await bob.hasStatus("Not all saved · On this device");
  bob.linked = true;
  await bob.hasStatus("Not all saved · Held by your server");
  await inspectWideAndNarrow(bob, "refused-and-held");
  wake();
  await bob.hasStatus("Not all saved");
  await expect.poll(() => conversation.document?.messages[0]?.text).toBe("Start. Later.");
  await bob.button("Discard").click();
  await bob.button("Discard for good").click();
  await bob.hasStatus("Saved");
});

test("a new tab counts the stored typing of a tab that does not answer", async () => {
  const conversation = await startWith(BOB);
  const bob = await Person.arrive(BOB, conversation.id, { cuttable: true });
  await typeOffline(bob, " Unsent.");
  await bob.hasStatus("On this device");
  await bob.page.evaluate(() => (BroadcastChannel.prototype.postMessage = () => undefined));
  const silent = bob.page;
  bob.page = await bob.context.newPage();
  await bob.page.routeWebSocket(/./, (socket) => void socket.connectToServer());
  await bob.page.goto(`/#/${conversation.id}`);
  await bob.hasStatus("On this device");
  await silent.close();
  await bob.hasStatus("Saved");
  await expect.poll(() => conversation.document?.messages[0]?.text).toBe("Start. Unsent.");
});
