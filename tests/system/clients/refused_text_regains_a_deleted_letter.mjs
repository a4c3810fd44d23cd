// Bob's edits are held up on their way out. He types "wordz", sees Ann's edit, and deletes the "z". Then she makes him a reader.
// The text that his server keeps for him has the "z" again. With --control Ann does not edit.
import { append, control, plain, run, show, until, within } from "../harness/rig.mjs";

await run(async (federation) => {
  const ann = await federation.account("ann", "alpha.test");
  const bob = await federation.account("bob", "beta.test");
  const id = await ann.create("Text: ", [bob]);
  let held;
  const watch = (socket) => {
    const send = socket.send.bind(socket);
    socket.send = (data) => (held ? held.push(() => send(data)) : send(data));
  };
  const [anns, bobs] = [ann.client().open(id), bob.client({ watch }).open(id)];
  await until("the conversation", () => anns.canEdit && bobs.canEdit);
  const [message] = bobs.document.messages;
  held = [];
  append(bobs, message, "wordz");
  if (!control) {
    anns.edit((edits) => edits.insert(anns.document.messages[0], undefined, plain("The ")));
    await until("Ann's word", () => message.text.startsWith("The "));
  }
  bobs.edit((edits) => edits.delete(message, message.items.slice().slice(-1)));
  anns.edit((edits) => edits.setParticipant(bob.address, "reader"));
  await until("the new role", () => anns.saveState === "saved");
  const sends = held;
  held = undefined;
  for (const send of sends) send();
  await until("the refusal", () => bobs.refusal);
  const kept = async () => (await bob.api("GET", "refused")).refused[0]?.text;
  await until("the kept text", kept);
  if (!(await within(10_000, async () => (await kept()) === "word"))) return `the server keeps ${show(await kept())}`;
});
