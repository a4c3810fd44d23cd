// Ann writes "@everyone". Bob deletes that word, and his inbox rightly has no mention. Later, in the same editor, he types an
// "@everyone" of his own in that message. His inbox now says that Ann has mentioned him. With --control he does so in a new editor.
// Tags: known issue
import { control, plain, run, show, until } from "../harness/rig.mjs";

await run(async (federation) => {
  const [ann, bob] = [await federation.account("ann", "alpha.test"), await federation.account("bob", "alpha.test")];
  const id = await ann.create("Notes", [bob]);
  await ann.api("POST", `conversations/${id}/messages`, { spans: [{ text: "@everyone", attributes: { mention: "everyone" } }, { text: " lunch" }] });
  const mention = async () => (await bob.api("GET", `conversations/${id}/attention`)).mention;
  await until("Ann's mention", mention);
  let client, conversation;
  const open = () => ((client = bob.client()), (conversation = client.open(id)), until("it loads", () => conversation.canEdit));
  const edit = (change) => {
    conversation.edit((edits) => change(edits, conversation.document.messages[1]));
    return until("saved", () => conversation.saveState === "saved");
  };
  const add = (spans) => edit((edits, message) => edits.insert(message, message.items.before(message.items.length), spans));
  await open();
  await edit((edits, message) => edits.delete(message, Array.from({ length: 9 }, (_, i) => message.items.before(i + 1))));
  await until("it is deleted", async () => !(await mention()));
  for (let i = 0; i < 100; i++) await add(plain("."));
  if (control) client.close(), await open();
  await add([{ text: "@everyone", attributes: new Map([["mention", "everyone"]]) }]);
  client.close();
  const back = await mention();
  return back && `the deleted mention is back: ${show(back)}`;
}, 1);
