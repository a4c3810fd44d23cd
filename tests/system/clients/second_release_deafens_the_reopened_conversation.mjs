// A TypeScript program releases a conversation, opens it again, and then a clean-up releases the old object a second time.
// The new object goes on saying open and live, and hears nothing. With --control the old one is released once.
import { control, run, until, within } from "../harness/rig.mjs";

await run(async (federation) => {
  const ann = await federation.account("ann", "alpha.test");
  const id = await ann.create("Notes:");
  const client = ann.client();
  const old = client.open(id);
  await until("the conversation", () => old.canEdit);
  client.release(old);
  const conversation = client.open(id);
  await until("the conversation again", () => conversation.canEdit);
  if (!control) client.release(old);
  const { version } = await ann.api("POST", `conversations/${id}/messages`, { text: "News" });
  const heard = await within(10_000, () => conversation.version === version);
  console.log(`the host is at ${version}; the client is ${client.state}, ${conversation.access}, ${conversation.host.state}, at ${conversation.version}`);
  if (!heard) return "a conversation that was never released gets no updates, and says that it is live";
}, 1);
