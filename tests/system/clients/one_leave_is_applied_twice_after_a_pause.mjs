// Bob's node pauses. He dismisses an invitation with HttpApi.leave, as the web app does, and the library repeats the call at the next node.
// Ann invites him again, and he writes there. The paused node wakes, and removes him once more. With --control no node pauses.
import { control, lib, run, show, sleep, until } from "../harness/rig.mjs";

await run(async (federation) => {
  const [ann, bob] = [await federation.account("ann", "alpha.test"), await federation.account("bob", "beta.test")];
  for (const node of [0, 1, 2]) {
    const id = await ann.create("Notes", [bob]);
    const client = bob.client({ nodes: [...bob.urls.slice(node), ...bob.urls.slice(0, node)] });
    const api = new lib.HttpApi(() => client.nodes, bob.token);
    await until("the client", () => client.state === "connected");
    await api.participants(id);
    const paused = bob.urls.indexOf(client.nodes[0]);
    const other = bob.urls[(paused + 1) % 3];
    const present = async () => (await ann.api("GET", `conversations/${id}`)).participants.some(({ address }) => address === bob.address);
    const asBob = (method, call, body) =>
      fetch(`${other}/v1/conversations/${id}${call}`, { method, headers: { Authorization: `Bearer ${bob.token}` }, body: body && show(body) });

    if (!control) federation.signal("beta.test", "SIGSTOP", [paused]);
    await api.leave(id, bob.address);
    await until("the departure", async () => !(await present()));
    await ann.api("PUT", `conversations/${id}/participants/${bob.address}`, { role: "editor" });
    await until("the second invitation", async () => (await asBob("GET", "")).ok);
    const posted = await asBob("POST", "/messages", { text: "Glad to be back" });
    if (posted.status !== 201) throw new Error(`Bob's post got ${posted.status}`);
    federation.signal("beta.test", "SIGCONT", [paused]);
    await sleep(5000);
    client.close();

    const { changes } = await ann.api("GET", `conversations/${id}/changes`);
    const history = changes.map(({ version, author, ops }) => `${version} ${author.slice(0, 3)} ${ops[0].type}`);
    console.log(`node ${paused}: ${history.join("; ")}`);
    if (!(await present())) return "one call of leave removed Bob twice, the second time after he had been invited again and had written";
  }
});
