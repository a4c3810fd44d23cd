// A program keeps the Message that `post` returned. Another edit of its own is refused, which replaces the document.
// An edit to the kept Message must then throw, or be saved in its place. With --control nothing is refused.
import { append, control, plain, run, show, until } from "../harness/rig.mjs";

await run(async (federation) => {
  const ann = await federation.account("ann", "alpha.test");
  const bot = await federation.account("bot", "alpha.test");
  const id = await ann.create("Incident", [bot]);
  const client = bot.client();
  const [a, b] = [ann.client().open(id), client.open(id)];
  await until("the conversation", () => a.canEdit && b.canEdit);
  const status = b.edit((edits) => edits.post("Status: paged"));
  await until("the post", () => b.saveState === "saved");
  b.edit((edits) => edits.setParticipant(control ? bot.address : "nobody@alpha.test", "editor"));
  await until("the answer", () => b.canEdit && ["saved", "refused"].includes(b.saveState));
  if (b.saveState === "refused") client.dismissRefusal(id);
  await until("Ann to have the post", () => a.document.message(status.id));
  a.edit((edits) => edits.insert(a.document.message(status.id), undefined, plain("(db1) ")));
  await until("Ann's edit", () => a.saveState === "saved" && b.document.message(status.id).text.startsWith("(db1)"));
  try {
    append(b, status, ", resolved");
  } catch (error) {
    console.log(`the edit threw: ${error.message}`);
    append(b, b.document.message(status.id), ", resolved");
  }
  await until("the edit", () => b.saveState === "saved" && b.version === a.version);
  const [saved, held] = [(await ann.texts(id))[1], b.document.message(status.id).text];
  console.log(`the host saved ${show(saved)}; the program's document holds ${show(held)}`);
  if (saved !== "(db1) Status: paged, resolved") return "the host saved the words in the wrong place";
  if (held !== saved) return "the program's document differs from the host's";
}, 1);
