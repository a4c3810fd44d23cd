// Bob joins a conversation after his domain's backup. The relay pauses, and he types a word, which is held. His domain is restored, which loses
// its outbox. His client reconnects, sends the word again and is told Deferred, yet goes on saying "held". He leaves, and the word never arrives.
// With --control the backup is taken after he joined, so the server holds the word again.
import { append, control, run, show, sleep, until, within } from "../harness/rig.mjs";

await run(async (federation) => {
  const [ann, bob] = [await federation.account("ann", "alpha.test"), await federation.account("bob", "beta.test")];
  if (!control) await federation.backUp("beta.test");
  const id = await ann.create("Notes:", [bob]);
  if (control) await federation.backUp("beta.test");
  const client = bob.client();
  const conversation = client.open(id);
  await until("the conversation", () => conversation.canEdit);

  federation.relay("SIGSTOP");
  await sleep(20_000); // Until the link is given up, so that nothing waits in the relay's socket.
  append(conversation, conversation.document.messages[0], " evacuate");
  await until("the word to be held", () => client.saveState === "held");
  await federation.kill("beta.test");
  await federation.restore("beta.test");
  await until("the client", () => client.state === "connected");
  await sleep(5000);
  const deferral = await within(2000, () => conversation.deferral);
  const state = client.saveState;
  console.log(`after the restore the client is ${client.state} and says ${show(state)}; deferral: ${deferral}`);
  if (state !== "held") return;

  client.close();
  federation.relay("SIGCONT");
  await until("the link", async () => (await bob.api("POST", `conversations/${id}/messages`, { text: "Back" })).status === 201, 120_000);
  const arrived = await within(15_000, async () => (await ann.texts(id))[0].includes("evacuate"), 500);
  console.log(`the host has ${show(await ann.texts(id))}`);
  if (!arrived) return 'the client said "held" of an edit that its server had just declined to hold, and the edit is lost';
});
