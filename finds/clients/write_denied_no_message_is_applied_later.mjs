// Bob's program posts while the host is cut off, gets 202 with the message's id, and takes the post back: DELETE, with a key.
// That answers 404 no_message, "a first answer too". Once the post is saved, the very same request answers 200 and is applied.
// With --control the 404 is for a conversation that Bob joins only later, and stays.
import { control, run, show, until } from "./rig.mjs";

await run(async (federation) => {
  const alice = await federation.account("alice", "alpha.test");
  const bob = await federation.account("bob", "beta.test");
  const id = await alice.create("Plans", control ? [] : [bob]);
  const write = async (key, method, call, body) => {
    const headers = { Authorization: `Bearer ${bob.token}`, "Idempotency-Key": key };
    const answer = await fetch(`${bob.urls[0]}/v1/conversations/${id}/${call}`, { method, headers, body: body && show(body) });
    return { ...(await answer.json()), status: answer.status };
  };
  let message;
  if (control) {
    message = (await alice.api("POST", `conversations/${id}/messages`, { text: "wrong room" })).message;
  } else {
    federation.relay("SIGSTOP");
    const held = await write("post", "POST", "messages?wait=0", { text: "wrong room" });
    if (held.status !== 202) throw new Error(show(held));
    message = held.message;
  }
  const tries = () =>
    Promise.all([
      write("mark", "PATCH", `messages/${message}`, { version: 1, text: "SORRY " }),
      write("take-back", "DELETE", `messages/${message}?version=1`),
    ]);
  const first = await tries();
  console.log("first: ", show(first));
  federation.relay("SIGCONT");
  if (control) await alice.api("PUT", `conversations/${id}/participants/${bob.address}`, { role: "editor" });
  await until("the post", async () => (await bob.texts(id)).length === 2);
  const second = await tries();
  console.log("repeat:", show(second));
  if (first.some((it, i) => it.status < 500 && it.status >= 400 && second[i].status !== it.status))
    return `first ${show(first.map((it) => `${it.status} ${it.error}`))}, then ${show(second.map((it) => it.status))}; the host has ${show(await alice.texts(id))}`;
});
