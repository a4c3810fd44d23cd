// With no fault, a program invites two people into another domain's conversation and then mentions both. The second invitation waits
// at its server for the first, the message does not, and the second person has no mention. With --control it waits until both are saved.
import { append, control, run, until } from "../harness/rig.mjs";

await run(async (federation) => {
  const [ann, cat, dan] = await Promise.all(["ann", "cat", "dan"].map((name) => federation.account(name, "alpha.test")));
  const bob = await federation.account("bob", "beta.test");
  const id = await ann.create("Outage", [bob]);
  const client = bob.client();
  const conversation = client.open(id);
  await until("it loads", () => conversation.canEdit);
  const saved = () => until("saved", () => conversation.saveState === "saved");
  append(conversation, conversation.document.messages[0], "!");
  await saved();
  conversation.invite([cat.address, dan.address], "editor");
  if (control) await saved();
  const spans = [cat, dan].map(({ name, address }) => ({ text: `@${name} `, attributes: new Map([["mention", address]]) }));
  conversation.edit((edits) => edits.insert(edits.post("Please look"), undefined, spans));
  await saved();
  client.close();
  const missed = [];
  for (const it of [cat, dan]) if (!(await it.api("GET", `conversations/${id}/attention`)).mention) missed.push(it.name);
  return missed.length > 0 && `no mention for ${missed}`;
});
