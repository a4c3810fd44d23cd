// While the host is away, a program writes, is told "held", and then makes itself a reader with `changeRole`. That overtakes its
// text, which the host refuses. With --control it keeps its role.
import { append, control, run, show, sleep, until } from "../harness/rig.mjs";

const TEXT = " The pool was full from ten to eleven, and we have raised its limit.";

await run(async (federation) => {
  const alice = await federation.account("alice", "alpha.test");
  const bob = await federation.account("bob", "beta.test");
  const id = await alice.create("Notes", [bob]);
  const client = bob.client();
  const conversation = client.open(id);
  const is = (...states) => until(states, () => states.includes(conversation.saveState));
  const write = (text) => append(conversation, conversation.document.messages[0], text);
  await until("it loads", () => conversation.canEdit);
  write(":");
  await is("saved");
  await federation.kill("alpha.test");
  for (const key of TEXT) write(key), await sleep(100);
  await is("held");
  if (!control) conversation.changeRole(bob.address, "reader");
  await is("held");
  await federation.start("alpha.test");
  await is("saved", "refused");
  const { refusal } = conversation;
  client.close();
  const [text] = await alice.texts(id);
  if (text !== `Notes:${TEXT}`) return `the host has ${show(text)}, and refused ${show(refusal?.text)}: ${refusal?.reason}`;
});
