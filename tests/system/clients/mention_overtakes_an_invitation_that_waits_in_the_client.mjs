// With no fault, a program creates a conversation, calls `invite`, and posts a mention of its guest. The invitation waits in the client for the
// creation's answer and the post does not, so the guest has no mention. So it is after a reconnection, if something was typed before the invitation.
// With --control it waits until the invitation is saved.
import { append, control, run, sleep, until } from "../harness/rig.mjs";

await run(async (federation) => {
  const [ann, cat] = await Promise.all(["ann", "cat"].map((name) => federation.account(name, "alpha.test")));
  const client = ann.client();
  await until("it connects", () => client.state === "connected");
  const wrong = [];
  const inviteAndMention = async (how, conversation) => {
    const saved = () => (client.link.mend(), until("saved", () => conversation.saveState === "saved"));
    conversation.invite(cat.address, "editor");
    if (control) await saved();
    conversation.edit((edits) => edits.insert(edits.post("Please look"), undefined, [{ text: "@cat ", attributes: new Map([["mention", cat.address]]) }]));
    await saved();
    const { status, mention } = await cat.api("GET", `conversations/${conversation.id}/attention`);
    if (status !== 200) throw new Error(`Cat gets ${status}`);
    if (!mention) wrong.push(how);
  };
  await inviteAndMention("just after `create`", client.create());
  const old = client.open(await ann.create("Outage"));
  await until("it loads", () => old.canEdit);
  client.link.cut();
  await sleep(200);
  append(old, old.document.messages[0], "!");
  await inviteAndMention("while offline", old);
  client.close();
  return wrong.length > 0 && `Cat, invited and then mentioned ${wrong.join(", and ")}, has no mention`;
}, 1);
