// The edit of docs/http-api.md: a bot replaces "investigating" by "resolved", against version 1. Bob has typed "not " before that word since.
// The host saves "Status: resolvednot ". With --control he has typed " twice" after it.
import { control, run, show } from "./rig.mjs";

await run(async (federation) => {
  const bot = await federation.account("bot", "alpha.test");
  const bob = await federation.account("bob", "alpha.test");
  const id = await bot.create("Status: investigating", [bob]);
  const [message] = (await bot.api("GET", `conversations/${id}`)).messages;
  const edit = (who, one) => who.api("PATCH", `conversations/${id}/messages/${message.id}`, { version: 1, edits: [one] });
  await edit(bob, control ? { position: 21, insert: " twice" } : { position: 8, insert: "not " });
  await edit(bot, { position: 8, delete: 13, insert: "resolved" });
  const [text] = await bob.texts(id);
  if (text !== (control ? "Status: resolved twice" : "Status: not resolved")) return `the host saved ${show(text)}`;
}, 1);
