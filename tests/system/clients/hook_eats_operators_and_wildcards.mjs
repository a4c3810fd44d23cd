// An alert quotes a query, a host pattern or a threshold. The hook answers "ok", and saves it without some of its characters, or with
// a link that leads elsewhere. With --control each is sent as code.
import { control, run, show } from "../harness/rig.mjs";

await run(async (federation) => {
  const alice = await federation.account("alice", "alpha.test");
  const id = await alice.create("alerts");
  const { hook } = await alice.api("POST", "tokens", { label: "alerts", access: "hook", conversation: id });
  const url = `${alice.urls[0]}/graph`;
  const texts = ['errors{status=~"5..",path!~"/health"}', "SELECT count(*), sum(*) FROM t", "expires: *.a.test,*.b.test", "C:\\*.log, D:\\*.tmp", ">= 90% used", `{"url":"${url}","code":500}`, `${url}。次は再起動`];
  const wrong = [];
  for (const text of texts) {
    const answer = await fetch(alice.urls[0] + hook, { method: "POST", body: show({ text: control ? `\`${text}\`` : text }) });
    if (!answer.ok) throw new Error(await answer.text());
    const saved = (await alice.api("GET", `conversations/${id}`)).messages.at(-1);
    const link = saved.spans?.find((it) => it.attributes?.link)?.attributes.link ?? url;
    if (saved.text !== text) wrong.push(`${text} became ${saved.text.trim()}`);
    if (link !== url) wrong.push(`${text} leads to ${link}`);
  }
  return wrong.join("; ");
}, 1);
