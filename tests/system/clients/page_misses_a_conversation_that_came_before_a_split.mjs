// Carol starts a conversation with Alice and replies to her privately, just before a shard is split. In about one round of eight, the
// loads that this causes get 503 from every node, and Alice's idle page never asks again. With --control nothing is split.
import { chromium, using } from "../harness/pages.mjs";
import { control, run, sleep, until, within } from "../harness/rig.mjs";

await run(async (federation) => {
  const alice = await federation.account("alice", "alpha.test");
  const carol = await federation.account("carol", "alpha.test");
  const participants = [{ address: alice.address, role: "editor" }];
  const start = (body) => until("Carol's post", async () => [201, 409].includes((await carol.api("POST", "conversations", { ...body, participants })).status));
  const id = await alice.create("Notes", [carol]);
  const parent = `${id}#${(await carol.api("GET", `conversations/${id}`)).messages[0].id}`;
  return using(chromium(alice), async (page) => {
    await page.enter(id);
    const textOf = (part) => page.raw.locator(part).first().innerText();
    for (let n = 0; n < (control ? 8 : 30); n++) {
      await sleep(2000);
      // The page loads at once for the first, and for the others once its gap is over.
      await start({ name: `a${n}`, text: "Earlier" });
      await sleep(100);
      await Promise.all([start({ name: `b${n}`, title: `Outage ${n}.` }), start({ name: `c${n}`, text: `Whisper ${n}.`, attributes: { parent } })]);
      await sleep(150 + (n % 5) * 120);
      if (!control) await federation.admin("alpha.test", "POST", `shards/${n < 2 ? 0 : Math.floor(n / 2) + 1}/halve`);
      await sleep(2000);
      const wrongs = async () => {
        const [list, main] = [await textOf("nav"), await textOf("main")];
        return [
          !list.includes(`Outage ${n}.`) && "the inbox lacks the conversation",
          list.includes("out of date") && "the inbox says that the server cannot answer",
          !main.includes(`Whisper ${n}.`) && "the message lacks its private reply",
        ].filter(Boolean);
      };
      if (!(await within(20_000, async () => (await wrongs()).length === 0))) return `20 s after split ${n + 1}, ${(await wrongs()).join(", and ")}`;
    }
  });
}, 1);
