// The host is cut off. Bob changes the role of Cat, who has long been a participant, twice, then mentions her and types on. The mention needs no
// invitation, so his server must hold it and all later typing. With --control he mentions Ann.
import { append, control, run, show, sleep, until, within } from "../harness/rig.mjs";

await run(async (federation) => {
  const [ann, cat] = [await federation.account("ann", "alpha.test"), await federation.account("cat", "alpha.test")];
  const bob = await federation.account("bob", "beta.test");
  const id = await ann.create("Outage", [bob, cat]);
  await ann.api("PUT", `conversations/${id}/participants/${bob.address}?wait=30`, { role: "owner" });
  const client = bob.client();
  const conversation = client.open(id);
  await until("it loads", () => conversation.document.participants.get(bob.address) === "owner");
  federation.relay("SIGSTOP");
  conversation.changeRole(cat.address, "reader");
  await until("held", () => conversation.saveState === "held");
  conversation.changeRole(cat.address, "editor");
  const spans = [{ text: "@you ", attributes: new Map([["mention", (control ? ann : cat).address]]) }];
  conversation.edit((edits) => edits.insert(edits.post("please look"), undefined, spans));
  await sleep(1000);
  append(conversation, conversation.document.messages[0], " The pool is full.");
  const isHeld = await within(15_000, async () => show(await bob.api("GET", "held")).includes("The pool is full."), 300);
  client.close();
  federation.relay("SIGCONT");
  const isSaved = await within(30_000, async () => (await ann.texts(id))[0].includes("The pool is full."));
  return !(isHeld && isSaved) && `after 15 s his server ${isHeld ? "holds" : "does not hold"} the typing, and once the program has ended the host ${isSaved ? "gets" : "never gets"} it`;
});
