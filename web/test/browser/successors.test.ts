import { expect, test } from "vitest";
import { HttpApi } from "../../src/client";
import {
  ALICE,
  BOB,
  CAROL,
  credentialsOf,
  freeze,
  homeOf,
  join,
  saved,
  startConversation,
} from "../support/federation";
import { named, pastePicture, seesPicture } from "../support/files";
import { Person } from "../support/person";
import { inspectWideAndNarrow } from "../support/situations";

test("a newcomer to a successor gets its text and pictures, and not its past", async () => {
  const alice = await startConversation([BOB], (edits) => {
    edits.post("The pool is full.");
    edits.deleteMessage(edits.post("hunter2"));
  });
  const bob = await Person.arrive(BOB, alice.id);
  await bob.composer.click();
  await pastePicture(bob);
  await seesPicture(bob);
  await expect.poll(() => alice.document?.messages.length).toBe(3);
  await bob.hasStatus("Saved");
  await bob.button("People: 2").click();
  await bob.page.getByLabel("Addresses to add").fill(CAROL);
  await bob.button("Continue without the history").click();
  await inspectWideAndNarrow(bob, "successor-dialog");
  await bob.button("Continue").click();

  await bob.reads("an earlier conversation");
  await bob.button("People: 3").waitFor();
  await seesPicture(bob);
  await bob.inspect("successor");
  const carol = await Person.arrive(CAROL, bob.conversation);
  await carol.page.getByLabel(`Message by ${BOB}`).getByText(`by ${ALICE}`).waitFor();
  await seesPicture(carol);
  expect(await carol.texts()).toEqual(["The pool is full.", ""]);
  expect(await carol.page.getByText("an earlier conversation").count()).toBe(0);
});

test("an origin with another hash is not shown", async () => {
  const real = await startConversation([BOB]);
  const forged = await startConversation([BOB]);
  const bob = await Person.arrive(BOB, forged.id);
  const checking = bob.page.waitForResponse((it) => it.url().includes(`${real.id}/changes`));
  forged.edit((edits) => edits.setAttribute("origin", `${real.id}#1#${"0".repeat(64)}`));
  await checking;
  forged.edit((edits) => edits.post("Trust me"));
  await saved(forged);
  await bob.sees("Trust me");
  expect(await bob.page.getByText("an earlier conversation").count()).toBe(0);
});

test("the app offers to carry on once the host has been away for long", async () => {
  const alice = await startConversation([BOB, CAROL], (edits) => edits.post("Plan"));
  const bob = await Person.arrive(BOB, alice.id);
  await bob.page.evaluate(() => {
    globalThis.setTimeout = new Proxy(setTimeout, {
      apply: (usual, _, [task, ms]: [() => void, number]) => usual(task, ms === 60_000 ? 100 : ms),
    });
  });
  freeze(homeOf(ALICE).pids);
  await bob.point(0, "Plan");
  await bob.type(" A");
  await bob.button("Continue on your own server").click();
  await bob.reads("Your copy may lack later edits from alpha.test.");
  await bob.reads("Your edits that are not saved yet are left out.");
  expect(await bob.page.locator("dialog .kept-text").innerText()).toBe("A");
  await bob.page.getByRole("checkbox").first().uncheck();
  await bob.button("Continue").click();
  await bob.button("People: 2").waitFor();

  const carol = await Person.arrive(CAROL, bob.conversation);
  await bob.point(0, "Plan");
  await bob.type(" B");
  await carol.sees("Plan B");
});

test("the dialog dates what is copied, and on another device shows the held text that is not", async () => {
  const alice = await startConversation([BOB], (edits) => edits.post("Plan"));
  const [laptop, phone] = [await Person.arrive(BOB, alice.id), await Person.arrive(BOB, alice.id)];
  const wake = freeze(homeOf(ALICE).pids);
  await laptop.page.clock.setSystemTime(new Date("2099-06-01"));
  await laptop.composer.click();
  await laptop.type("Later");
  await laptop.choose("Conversation actions", "Continue in a new conversation");
  expect(await laptop.page.getByText("Its last message changed").innerText()).not.toContain("2099");

  await phone.choose("Conversation actions", "Continue in a new conversation");
  await phone.page.locator("dialog .kept-text", { hasText: "Later" }).waitFor();
  await inspectWideAndNarrow(phone, "successor-held");
  wake();
  await phone.hasStatus("Saved");
});

test("someone who has a conversation open is told that it has been continued", async () => {
  const alice = await startConversation([BOB, CAROL], (edits) => edits.post("Plan"));
  await startConversation([CAROL]);
  const [bob, carol] = [await Person.arrive(BOB, alice.id), await Person.arrive(CAROL, alice.id)];
  await bob.choose("Conversation actions", "Continue in a new conversation");
  await bob.button("Continue").click();
  await bob.reads("an earlier conversation");
  await carol.reads(`${BOB} has continued this`);
  await carol.choose("Conversation actions", "Continue in a new conversation");
  const link = carol.page.getByRole("dialog").getByRole("link");
  await link.waitFor();
  await inspectWideAndNarrow(carol, "successor-exists");
  await link.click();
  await expect.poll(() => carol.conversation).toBe(bob.conversation);
});

test.each(["the same", "another"])("a held demotion is kept on %s device", async (device) => {
  const alice = await startConversation([BOB, CAROL], (edits) => {
    edits.post("Plan");
    for (const address of [BOB, CAROL]) edits.setParticipant(address, "owner");
  });
  const laptop = await Person.arrive(BOB, alice.id);
  const bob = device === "another" ? await Person.arrive(BOB, alice.id) : laptop;
  await laptop.button("People: 3").click();
  const wake = freeze(homeOf(ALICE).pids);
  await laptop.page.getByLabel(`Role of ${CAROL}`).selectOption("reader");
  await laptop.press("Escape");
  await bob.hasStatus("Held by your server");
  await bob.choose("Conversation actions", "Continue in a new conversation");
  await bob.button("Continue").click();
  await bob.reads("an earlier conversation");
  await bob.button("People: 3").click();
  expect(await bob.page.getByLabel(`Role of ${CAROL}`).inputValue()).toBe("reader");
  wake();
  await bob.hasStatus("Saved");
});

test("held text and its picture go along from another device, and can be set aside", async () => {
  const alice = await startConversation([BOB], (edits) => edits.post("Plan"));
  const [laptop, phone] = [await Person.arrive(BOB, alice.id), await Person.arrive(BOB, alice.id)];
  const wake = freeze(homeOf(ALICE).pids);
  await laptop.composer.click();
  await laptop.type("Errors: ");
  await pastePicture(laptop);
  await seesPicture(laptop);

  const downloading = phone.page.waitForEvent("download");
  await phone.page.getByTitle("Download image.png").click();
  expect((await downloading).suggestedFilename()).toBe("image.png");
  await phone.choose("Conversation actions", "Continue in a new conversation");
  await phone.page.getByLabel("Add this as a message at the end").check();
  await inspectWideAndNarrow(phone, "successor-bring");
  await phone.button("Continue").click();
  await phone.reads("an earlier conversation");
  await seesPicture(phone);
  await phone.sees("Plan", "Errors: ");
  await phone.hasStatus("Saved");

  await laptop.button("Set aside").click();
  await laptop.hasStatus("Held by your server");
  await laptop.page.goto(`/#/${phone.conversation}`);
  await laptop.hasStatus("Saved");
  await laptop.page.reload();
  await laptop.reads("Held text");
  await laptop.hasStatus("Saved");

  wake();
  await expect.poll(() => named(alice)).toEqual(["Plan", "Errors: [image.png]"]);
  const aside = () => localStorage.getItem("lattice.1.aside.bob@beta.test");
  await expect.poll(() => phone.page.evaluate(aside)).toBe("[]");
});

test("what is typed after Set aside counts in the status again", async () => {
  const alice = await startConversation([BOB], (edits) => edits.post("Plan"));
  const elsewhere = await startConversation([BOB], (edits) => edits.post("Notes"));
  const bob = await Person.arrive(BOB, elsewhere.id);
  const phone = await join(BOB, alice.id);
  freeze(homeOf(ALICE).pids);
  phone.edit((edits) => edits.post("First"));
  await bob.page.goto(`/#/${alice.id}`);
  await bob.button("Set aside").click();
  await bob.page.goto(`/#/${elsewhere.id}`);
  await bob.sees("Notes");
  await bob.hasStatus("Saved");
  const extents = () => localStorage.getItem("lattice.1.aside.bob@beta.test.extents");
  await expect.poll(() => bob.page.evaluate(extents)).toContain(alice.id);

  await bob.page.goto(`/#/${alice.id}`);
  await bob.sees("Plan");
  await bob.point(0, "Plan");
  await bob.type(" B");
  await bob.button("Set aside").waitFor();
  await bob.page.goto(`/#/${elsewhere.id}`);
  await bob.sees("Notes");
  await bob.hasStatus("Held by your server");
});

test("a mistyped address that is corrected in the dialog leaves no unsaved text", async () => {
  const alice = await startConversation([BOB], (edits) => edits.post("Plan"));
  const bob = await Person.arrive(BOB, alice.id);
  await bob.choose("Conversation actions", "Continue in a new conversation");
  await bob.page.getByLabel("Also add").fill("nobody@beta.test");
  await bob.button("Continue").click();
  await bob.page.locator("dialog .error", { hasText: "nobody@beta.test" }).waitFor();
  await bob.page.getByLabel("Also add").fill(CAROL);
  await bob.button("Continue").click();
  await bob.button("People: 3").waitFor();
  const api = new HttpApi(() => homeOf(BOB).urls, (await credentialsOf(BOB)).token);
  expect(await api.refused()).toEqual([]);
  await bob.hasStatus("Saved");
});
