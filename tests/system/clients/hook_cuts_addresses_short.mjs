// A hook's bare address is linked only up to a quotation mark in its query, or a full-width sign in its path, so the link leads
// elsewhere. With --control the addresses are in angle brackets.
import { control, run, show } from "../harness/rig.mjs";

const SITE = `http://127.0.0.1:${Number(process.env.BASE_PORT ?? 24100) + 90}`;
const PATHS = ['/search?q=level:"error"&from=1h', '/issues?q=is:open+label:"bug"', "/odata?filter=name%20eq%20'bob',x", "/wiki/東京（都）"];

await run(async (federation) => {
  const alice = await federation.account("alice", "alpha.test");
  const id = await alice.create("alerts");
  const { hook } = await alice.api("POST", "tokens", { label: "alerts", access: "hook", conversation: id });
  const wrong = [];
  for (const path of PATHS) {
    const answer = await fetch(alice.urls[0] + hook, { method: "POST", body: show({ text: `See ${control ? `<${SITE}${path}&n=1>` : `${SITE}${path}&n=1`} now` }) });
    if (!answer.ok) throw new Error(await answer.text());
    const { spans } = (await alice.api("GET", `conversations/${id}`)).messages.at(-1);
    const link = spans.find((it) => it.attributes?.link)?.attributes.link;
    if (link !== `${SITE}${path}&n=1`) wrong.push(`${path}&n=1 leads to ${link?.slice(SITE.length)}`);
  }
  return wrong.join("; ");
}, 1);
