// A link has a round trip of 4.4 s, as a congested one can, and loses nothing. The client is set up as the web app's is, with `answers`.
// Every node answers every request, and the client never connects. With --control it has no `answers`, and connects over the same link.
import net from "node:net";
import { control, lib, run, WebSocket, within } from "../harness/rig.mjs";

const ONE_WAY_MS = 2200;
const FIRST_PROXY = Number(process.env.BASE_PORT ?? 24100) + 20;

function delay(from, to) {
  from.on("data", (data) => setTimeout(() => to.write(data), ONE_WAY_MS));
  from.on("close", () => setTimeout(() => to.end(), ONE_WAY_MS));
  from.on("error", () => undefined);
}

await run(async (federation) => {
  const alice = await federation.account("alice", "alpha.test");
  const ports = alice.urls.map((url) => new URL(url).port);
  ports.forEach((port, i) => {
    const proxy = net.createServer((near) => {
      const far = net.connect(port, "127.0.0.1");
      delay(near, far);
      delay(far, near);
    });
    proxy.listen(FIRST_PROXY + i, "127.0.0.1");
  });
  const overLink = (url) => url.replace(/:(\d+)/, (_, port) => `:${FIRST_PROXY + ports.indexOf(port)}`);
  let answered = 0;
  const answers = (node) => new lib.HttpApi(() => [overLink(node)]).server().then(() => ++answered > 0, () => false);
  const client = alice.client({ openSocket: (url) => new WebSocket(overLink(url)), ...(!control && { answers }) });
  const conversation = client.create();
  conversation.edit((edits) => edits.post("The database is down."));
  if (!(await within(90_000, () => conversation.saveState === "saved")))
    return `after 90 s and ${answered} answers from its nodes, the client is ${client.state}, and the edit's state is ${conversation.saveState}`;
}, 1);
