// A program writes while its device is offline, and then makes itself a reader with `changeRole`. No server fails.
// Back online, the change of role overtakes the text, which the host refuses. With --control it is online, and waits for "held" or "saved".
import { append, control, run, show, sleep, until } from "../harness/rig.mjs";

const TEXT = " The pool was full from ten to eleven, and we have raised its limit.";

await run(async (federation) => {
  const alice = await federation.account("alice", "alpha.test");
  const wrong = [];
  for (const domain of ["beta.test", "alpha.test"]) {
    const bob = await federation.account("bob", domain);
    const id = await alice.create("Notes", [bob]);
    const client = bob.client();
    const conversation = client.open(id);
    const is = (...states) => until(states, () => states.includes(conversation.saveState));
    const write = (text) => append(conversation, conversation.document.messages[0], text);
    await until("it loads", () => conversation.canEdit);
    write(":");
    await is("saved");
    if (!control) client.link.cut();
    for (const key of TEXT) write(key), await sleep(100);
    if (control) await is("held", "saved");
    conversation.changeRole(bob.address, "reader");
    await sleep(1000);
    if (!control) client.link.mend();
    await is("saved", "refused");
    const { refusal } = conversation;
    client.close();
    const [text] = await alice.texts(id);
    if (text !== `Notes:${TEXT}`) wrong.push(`from ${domain} the host has ${show(text)}, and refused ${show(refusal?.text)}: ${refusal?.reason}`);
  }
  return wrong.join("; ");
});
