import { expect, onTestFinished, test } from "vitest";
import { type Credentials, HttpApi, HttpError, userOf } from "../../src/client";
import { homeOf, passwordOf } from "../support/federation";
import type { Person } from "../support/person";
import { inspectWideAndNarrow, loseAnswers, signedIn } from "../support/situations";

const USER = "alice@gamma.test";

const apiWith = (token?: string) => new HttpApi(() => homeOf(USER).urls, token);

async function tokenOf({ page }: Person): Promise<string> {
  const stored = await page.evaluate(() => localStorage.getItem("lattice.1.accounts") ?? "");
  return (JSON.parse(stored) as Credentials[])[0]?.token ?? expect.unreachable();
}

async function isValid(token: string): Promise<boolean> {
  try {
    await apiWith(token).tokens();
    return true;
  } catch (error) {
    if (error instanceof HttpError && error.status === 401) return false;
    throw error;
  }
}

test.for(["refuses", "hangs"])(
  "while the server %s, a sign-out is not claimed, and it is finished later",
  async (fault) => {
    const user = await signedIn(USER);
    const token = await tokenOf(user);
    await user.page.route("**/v1/sign-out", (route) => fault === "refuses" && route.abort());
    await user.choose("Account and settings", "Sign out");
    await user.reads("is still valid");
    expect(await user.page.getByText("You are signed out").count()).toBe(0);
    expect(await isValid(token)).toBe(true);
    await inspectWideAndNarrow(user, "sign-out-unconfirmed");

    await user.page.close();
    user.page = await user.newTab();
    await expect.poll(() => isValid(token)).toBe(false);
    await user.page.getByText("is still valid").waitFor({ state: "detached" });
  },
);

test("adding an account again ends its earlier sign-in", async () => {
  const user = await signedIn(USER);
  const first = await tokenOf(user);
  await user.choose("Account and settings", "Add another account");
  await user.signIn();
  await user.reads("Work it out together");
  const second = await tokenOf(user);
  await user.choose("Account and settings", "Sign out");
  await user.reads("You are signed out");
  expect([await isValid(first), await isValid(second)]).toEqual([false, false]);
});

test("someone signs out and in again although the node in the address bar is dead", async () => {
  const user = await signedIn(USER);
  await user.page.locator(".account .avatar.here").waitFor();
  await user.page.route(`${new URL(user.page.url()).origin}/v1/**`, (route) => route.abort());
  await user.choose("Account and settings", "Sign out");
  await user.reads("You are signed out");
  await user.signIn();
  await user.reads("Work it out together");
});

test("a password change whose answer was lost can be repeated", async () => {
  const user = await signedIn(USER);
  const [old, fresh] = [passwordOf(USER), "a password for one test"];
  const api = apiWith(await tokenOf(user));
  onTestFinished(() => api.changePassword(fresh, old));
  const restore = await loseAnswers(user.page, "POST", "**/v1/password");
  await user.choose("Account and settings", "Change password");
  await user.page.getByLabel("Current password").fill(old);
  for (const field of await user.page.getByLabel("New password").all()) await field.fill(fresh);
  await user.button("Change").click();
  await user.reads("the password may have changed");
  await restore();
  await user.button("Change").click();
  await user.reads("Your password is changed");
  await expect(apiWith().signIn(userOf(USER), fresh)).resolves.toMatchObject({ address: USER });
  await expect(api.changePassword("wrong", "neither is right")).rejects.toThrow("is wrong");
});

test("lost answers make one token, and a double click revokes one", async () => {
  const user = await signedIn(USER);
  const api = apiWith(await tokenOf(user));
  const labels = async () =>
    (await api.tokens()).map(({ label }) => label).filter((label) => label.endsWith("bot"));
  await api.issueToken("older bot");
  const restore = await loseAnswers(user.page, "POST", "**/v1/tokens");
  await user.choose("Account and settings", "Tokens and sign-ins");
  await user.page.getByLabel("What the token is for").fill("newer bot");
  await user.button("Create token").click();
  await user.reads("cannot be reached");
  await restore();
  await user.button("Create token").click();
  const shown = user.page.locator("dialog .kept-text");
  expect(await isValid(await shown.innerText())).toBe(true);
  expect(await shown.evaluate((token) => getComputedStyle(token).fontFamily)).toContain(
    "monospace",
  );
  expect(await labels()).toEqual(["older bot", "newer bot"]);

  await user.button("Revoke newer bot").hover();
  await user.page.mouse.down();
  await user.page.mouse.up();
  await user.reads("Revoked");
  await user.page.mouse.down({ clickCount: 2 });
  await user.page.mouse.up({ clickCount: 2 });
  await inspectWideAndNarrow(user, "tokens-revoked");
  expect(await labels()).toEqual(["older bot"]);
  await user.button("Revoke older bot").click();
  await expect.poll(labels).toEqual([]);
});
