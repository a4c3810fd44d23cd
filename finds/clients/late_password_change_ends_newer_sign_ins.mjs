// Ann's node pauses. She changes her password with HttpApi.changePassword, as the web app does, and the library repeats the call at the next node.
// She then signs in on her phone with the new password, and makes a token for a bot. The paused node wakes, and ends both.
// With --control no node pauses.
import { control, lib, run, sleep, until } from "./rig.mjs";

await run(async (federation) => {
  for (const node of [0, 1, 2]) {
    const ann = await federation.account("ann", "alpha.test");
    const client = ann.client({ nodes: [...ann.urls.slice(node), ...ann.urls.slice(0, node)] });
    const api = new lib.HttpApi(() => client.nodes, ann.token);
    await until("the client", () => client.state === "connected");
    await api.tokens();
    const paused = ann.urls.indexOf(client.nodes[0]);
    const other = ann.urls[(paused + 1) % 3];
    const status = async (token) => (await fetch(`${other}/v1/unread`, { headers: { Authorization: `Bearer ${token}` } })).status;

    if (!control) federation.signal("alpha.test", "SIGSTOP", [paused]);
    await api.changePassword(ann.password, "battery staple");
    const tokens = [(await new lib.HttpApi(() => [other]).signIn(ann.name, "battery staple")).token, await api.issueToken("bot")];
    const before = await Promise.all(tokens.map(status));
    if (before.some((it) => it !== 200)) throw new Error(`the new tokens got ${before}`);
    federation.signal("alpha.test", "SIGCONT", [paused]);
    await sleep(5000);
    client.close();

    const after = await Promise.all(tokens.map(status));
    console.log(`node ${paused}: the phone and the bot got ${before}, and then ${after}`);
    if (after.includes(401)) return "a sign-in and a token that were made after the password change had returned were ended by it";
  }
}, 1);
