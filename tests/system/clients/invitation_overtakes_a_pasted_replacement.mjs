// With no fault, a program replaces a password with 6 KB of other text, and then invites Cat. The host saves the invitation first, so Cat reads the
// password in the history for good. With --control the program waits until the replacement is saved.
import { control, plain, run, until } from "../harness/rig.mjs";

await run(async (federation) => {
  const [ann, cat] = [await federation.account("ann", "alpha.test"), await federation.account("cat", "alpha.test")];
  const id = await ann.create("hunter2");
  const client = ann.client();
  const conversation = client.open(id);
  const saved = () => until("saved", () => conversation.saveState === "saved");
  await until("it loads", () => conversation.canEdit);
  const [message] = conversation.document.messages;
  const password = message.items.slice(0, 7);
  conversation.edit((edits) => (edits.insert(message, password[0], plain("x".repeat(6000))), edits.delete(message, password)));
  if (control) await saved();
  conversation.invite(cat.address, "reader");
  await saved();
  client.close();
  const { history } = await cat.api("GET", `conversations/${id}/participants`);
  const { messages } = await cat.api("GET", `conversations/${id}?version=${Math.max(1, history.from)}`);
  return messages[0].text.includes("hunter2") && `Cat's history is from ${history.from}, and has the password`;
}, 1);
