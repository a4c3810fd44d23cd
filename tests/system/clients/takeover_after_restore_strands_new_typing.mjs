// A restore loses one saved edit of Ann's, and her next waits in her store. Someone posts once, so the lost version's number is taken again.
// Her program starts, and carries on as its old writer, because the numbers match. All that she types from then on is never saved.
// With --control someone posts twice.
import { append, control, run, show, sleep, until, within } from "../harness/rig.mjs";

await run(async (federation) => {
  const ann = await federation.account("ann", "alpha.test");
  const id = await ann.create("Notes:");
  const kept = new Map();
  const store = {
    add: (it) => kept.set(`${it.writer}:${it.number}`, it),
    saved: (writer, number) => kept.forEach((it, key) => it.writer === writer && it.number <= number && kept.delete(key)),
    refused: ({ writer }) => store.saved(writer, Infinity),
    written: async () => {},
  };
  const first = ann.client({ store });
  const before = first.open(id);
  await until("the conversation", () => before.canEdit);
  await federation.backUp("alpha.test");
  append(before, before.document.messages[0], "!");
  await until("the first edit", () => first.saveState === "saved" && before.version === 2);
  await federation.kill("alpha.test");
  before.edit((edits) => edits.post("During the outage"));
  first.close();
  await federation.restore("alpha.test");
  for (let i = 0; i < (control ? 2 : 1); i++)
    await until("the recovery", async () => (await ann.api("POST", `conversations/${id}/messages`, { text: "We are back" })).status === 201, 120_000);

  const client = ann.client({ store });
  const refused = [];
  client.refusals.subscribe(({ text }) => refused.push(text));
  client.resend([...kept.values()]);
  const conversation = client.open(id);
  await until("the conversation", () => conversation.canEdit);
  await sleep(2000);
  conversation.edit((edits) => edits.post("Typed after the restore"));
  const saved = await within(30_000, async () => (await ann.texts(id)).includes("Typed after the restore"), 500);
  console.log(`the host has ${show(await ann.texts(id))}; the client is ${client.state}, ${conversation.access}, ${client.saveState}; refused ${show(refused)}`);
  if (!saved) return "typing in a freshly loaded document of a healthy domain is not saved";
}, 1);
