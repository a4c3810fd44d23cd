// Bob's tab shows a conversation, and has been hidden for over 30 s. Ann removes him by mistake, adds him again, and writes on.
// When he looks at the tab, it says "You are no longer in this conversation", and stays so whatever is written later.
// With --control the tab is not hidden.
import { chromium, using } from "../harness/pages.mjs";
import { control, run, sleep, until, within } from "../harness/rig.mjs";
import { must, setHidden, textOf } from "../harness/situations.mjs";

await run(async (federation) => {
  const [ann, bob] = [await federation.account("ann", "alpha.test"), await federation.account("bob", "alpha.test")];
  const id = await ann.create("Hello", [bob]);
  const C = `conversations/${id}`;
  return using(chromium(bob), async (page) => {
    const shows = async (words) => (await textOf(page, "main")).includes(words);
    await page.goto(`/#/${id}`);
    await until("the conversation", () => shows("Hello"));
    await sleep(2000);
    if (!control) await setHidden(page, true), await sleep(33_000);
    await must(ann, "DELETE", `${C}/participants/${bob.address}`);
    const { message, version } = await must(ann, "POST", `${C}/messages`, { text: "Oops" });
    await must(ann, "DELETE", `${C}/messages/${message}?version=${version}`);
    await must(ann, "PUT", `${C}/participants/${bob.address}`, { role: "editor" });
    await sleep(2000);
    await must(ann, "POST", `${C}/messages`, { text: "Welcome back" });
    await sleep(3000);
    await setHidden(page, false);
    await sleep(3000);
    await must(ann, "POST", `${C}/messages`, { text: "Are you there?" });
    await must(bob, "GET", C);
    if (await within(45_000, () => shows("Are you there?"), 500)) return;
    return `Bob is an editor, and 45 s after the last message his page shows: ${(await textOf(page, "main")).replaceAll("\n", " ")}`;
  });
}, 1);
