import { expect, test } from "vitest";
import { HttpApi, newSecret } from "../../src/client";
import { CAROL, credentialsOf, homeOf, startConversation } from "../support/federation";
import { Person } from "../support/person";
import { inspectWideAndNarrow, loseAnswers } from "../support/situations";

test("a token that was never shown, and then revoked, is not handed out again", async () => {
  const carol = await Person.arrive(CAROL);
  const label = carol.page.getByLabel("What the token is for");
  await new HttpApi(() => homeOf(CAROL).urls, (await credentialsOf(CAROL)).token).issueToken(
    "Other",
    newSecret(),
  );
  await carol.choose("Account and settings", "Tokens and sign-ins");
  const restore = await loseAnswers(carol.page, "POST", "**/v1/tokens");
  await label.fill("Unseen");
  await carol.button("Create token").click();
  await carol.page.locator("dialog .error").waitFor();
  await restore();
  await carol.button("Revoke Other").click();
  await carol.button("Revoke Unseen").click();
  await expect.poll(() => carol.page.getByText("Revoked", { exact: true }).count()).toBe(2);
  await carol.button("Create token").click();
  const token = await carol.page.locator(".token").innerText();
  await expect(new HttpApi(() => homeOf(CAROL).urls, token).tokens()).resolves.not.toEqual([]);
});

test("a hook for the open conversation posts to it from another domain", async () => {
  const { id } = await startConversation([CAROL]);
  const carol = await Person.arrive(CAROL, id);
  await carol.choose("Conversation actions", "Add a hook or a token");
  await carol.page.getByLabel("What the token is for").fill("Alerts");
  await carol.page
    .getByLabel("What it may do")
    .selectOption("A hook that posts to this conversation");
  await carol.page.getByLabel("When it ends").selectOption("Ends in a day");
  await carol.button("Create token").click();
  const address = await carol.page.locator(".token").innerText();
  await carol.reads(/Hook for this conversation · Ends/);
  await inspectWideAndNarrow(carol, "hook");

  const body = JSON.stringify({ text: "*Disk full* on db1" });
  expect(await (await fetch(address, { method: "POST", body })).text()).toBe("ok");
  await carol.press("Escape");
  await expect.poll(() => carol.texts()).toContain("Disk full on db1");
});

test("a reader gets no hook", async () => {
  const { id } = await startConversation([], (edits) => {
    edits.setParticipant(CAROL, "reader");
    edits.post("Notice");
  });
  const carol = await Person.arrive(CAROL, id);
  await carol.choose("Conversation actions", "Add a hook or a token");
  await carol.page.getByLabel("What the token is for").fill("Alerts");
  await carol.page
    .getByLabel("What it may do")
    .selectOption("A hook that posts to this conversation");
  await carol.button("Create token").click();
  await carol.reads("you can only read this conversation");
});
