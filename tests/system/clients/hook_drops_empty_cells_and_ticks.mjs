// Two hooks' payloads that say different things are saved as the same message: a table with 7 under "errors" or under "warnings", and a
// checklist with one or the other box ticked. With --control the other cell holds 0, and there is no checklist.
import { control, run, show } from "../harness/rig.mjs";

const blank = control ? "0" : " ";
const table = (...row) => ({ type: "table", rows: [["host", "errors", "warnings"], row].map((cells) => cells.map((text) => ({ type: "raw_text", text }))) });
const options = ["backup", "drain"].map((text) => ({ text: { type: "plain_text", text }, value: text }));
const boxes = (ticked) => ({ type: "actions", elements: [{ type: "checkboxes", options, initial_options: [ticked] }] });

await run(async (federation) => {
  const alice = await federation.account("alice", "alpha.test");
  const id = await alice.create("alerts");
  const { hook } = await alice.api("POST", "tokens", { label: "alerts", access: "hook", conversation: id });
  const saved = async (block) => {
    const answer = await fetch(alice.urls[0] + hook, { method: "POST", body: show({ blocks: [block] }) });
    if (!answer.ok) throw new Error(await answer.text());
    const { text, spans } = (await alice.api("GET", `conversations/${id}`)).messages.at(-1);
    return show(spans ?? text);
  };
  const wrong = [];
  for (const [one, other] of [[table("db1", "7", blank), table("db1", blank, "7")], ...(control ? [] : [options.map(boxes)])]) {
    const first = await saved(one);
    if (first === (await saved(other))) wrong.push(`both are saved as ${first}`);
  }
  return wrong.join("; ");
}, 1);
