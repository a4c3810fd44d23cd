// A program writes while its device is offline, invites Cat, and then mentions her. No server fails. Back online, the mention is
// saved before the invitation, and calls nobody. With --control it is online.
import { append, control, run, sleep, until } from "../harness/rig.mjs";

await run(async (federation) => {
  const ann = await federation.account("ann", "alpha.test");
  const wrong = [];
  for (const domain of ["beta.test", "alpha.test"]) {
    const [bob, cat] = [await federation.account("bob", domain), await federation.account("cat", "alpha.test")];
    const id = await ann.create("Outage", [bob]);
    const client = bob.client();
    const conversation = client.open(id);
    await until("it loads", () => conversation.canEdit);
    const saved = () => until("saved", () => conversation.saveState === "saved");
    const write = (text) => append(conversation, conversation.document.messages[0], text);
    write("!");
    await saved();
    if (!control) client.link.cut();
    write(" I will ask Cat.");
    await sleep(1000);
    conversation.invite(cat.address, "editor");
    await sleep(1000);
    const spans = [{ text: `@${cat.name} `, attributes: new Map([["mention", cat.address]]) }];
    conversation.edit((edits) => edits.insert(edits.post("Please look"), undefined, spans));
    await sleep(1000);
    if (!control) client.link.mend();
    await saved();
    client.close();
    if (!(await cat.api("GET", `conversations/${id}/attention`)).mention) wrong.push(domain);
  }
  return wrong.length > 0 && `Cat has no mention by someone of ${wrong}`;
});
