// A TypeScript client has 1,500 conversations with long names open (the limit is 2,000), and 3,000 keys are typed while it is offline.
// Back online it holds its first frame, Hello included, until a Welcome that therefore never comes. With --control 300 keys are typed.
import { append, control, run, show, until, within } from "../harness/rig.mjs";

await run(async (federation) => {
  const ann = await federation.account("ann", "alpha.test");
  const ids = [];
  for (let batch = 0; batch < 30; batch++) {
    const create = async (_, i) => {
      const made = await ann.api("POST", "conversations", { name: `${ann.name}-${batch}-${i}-`.padEnd(110, "x"), text: "Notes:" });
      if (made.status !== 201) throw new Error(show(made));
      ids.push(made.conversation);
    };
    await Promise.all(Array.from({ length: 50 }, create));
  }
  let sent = 0;
  const watch = (socket) => {
    const send = socket.send.bind(socket);
    socket.send = (data) => ((sent += data.length), send(data));
  };
  const client = ann.client({ watch });
  const all = ids.map((id) => client.open(id));
  await until("the conversations", () => all.every((it) => it.canEdit));

  client.link.cut();
  await until("the cut", () => client.state !== "connected");
  for (let i = 0; i < (control ? 300 : 3000); i++) append(all[0], all[0].document.messages[0], "x");
  [sent, client.link.dialled] = [0, 0];
  client.link.mend();
  const saved = await within(40_000, () => client.saveState === "saved");
  console.log(`${client.state}, ${client.saveState}; ${client.link.dialled} sockets were dialled, and ${sent} bytes sent`);
  if (!saved) return "40 s after its link came back, the client has not connected and its typing is not saved";
}, 1);
