// Under 0.2.0, a conversation has had 2^20 writers, and two people edit it at once. That release misplaces their words, alike on every node.
// Its nodes stop 3 s later, before the store has those edits. After the upgrade, saved versions must have the hashes that they had.
// With --control the nodes stop after 40 s. KEEP names a folder for a copy of what 0.2.0 wrote.
import { execFileSync } from "node:child_process";
import fs from "node:fs";
import os from "node:os";
import path from "node:path";

const newer = path.resolve(process.env.LATTICE ?? "target/current/bin/lattice");
// The rig starts whichever release this link points to.
const installed = (process.env.LATTICE = path.join(os.tmpdir(), `lattice-installed-${process.pid}`));
fs.symlinkSync(execFileSync("tests/system/release", ["0.2.0"], { encoding: "utf8" }).trim(), installed);
process.on("exit", () => fs.rmSync(installed, { force: true }));
const rig = await import("../harness/rig.mjs");
const { control, plain, run, show, sleep, until, within } = rig;

const WRITERS = 2 ** 20;
const LINES = 40;
const DOMAINS = ["alpha.test", "beta.test"];

/** Encodes a protobuf message from [number, value] pairs. Zeros are left out, as the canonical form asks. */
function encode(...pairs) {
  const varint = (value) => {
    const out = [];
    for (value = BigInt(value); value > 127n; value >>= 7n) out.push(Number(value & 127n) | 128);
    return Buffer.from([...out, Number(value)]);
  };
  return Buffer.concat(
    pairs.flatMap(([number, value]) => {
      if (typeof value === "number") return value ? [varint(number << 3), varint(value)] : [];
      const bytes = Buffer.from(value);
      return [varint((number << 3) | 2), varint(bytes.length), bytes];
    }),
  );
}

/** The fields of a protobuf message, by number. */
function fields(bytes) {
  const all = {};
  let at = 0;
  const varint = () => {
    let value = 0;
    for (let scale = 1, byte = 128; byte & 128; scale *= 128) value += ((byte = bytes[at++]) & 127) * scale;
    return value;
  };
  while (at < bytes.length) {
    const [tag, value] = [varint(), varint()];
    (all[tag >> 3] ??= []).push((tag & 7) === 2 ? bytes.subarray(at, (at += value)) : value);
  }
  return all;
}

/** Each small write is by a new writer, as each write over HTTP is. The socket is only quicker. */
async function write(account, id, { version, hash }) {
  const unsaved = new Set();
  let [made, trouble, socket] = [0];
  const submit = (writer) => {
    const op = encode([6, encode([1, "reading"], [2, `${writer % 100}`])]);
    const delta = encode([1, account.address], [2, writer], [3, 1], [4, version], [5, hash], [7, op]);
    unsaved.add(writer);
    return [1, encode([4, encode([1, id], [2, delta])])];
  };
  const isDone = () => made === WRITERS && unsaved.size === 0;
  const connect = (node) => {
    const own = (socket = new rig.WebSocket(`${account.urls[node % 3].replace("http", "ws")}/v1/socket`));
    own.on("open", () => own.send(encode([1, encode([1, encode([1, 1], [2, account.token])])], ...[...unsaved].map(submit))));
    own.on("error", () => {});
    own.on("close", () => isDone() || setTimeout(connect, 500, node + 1));
    own.on("message", (data) => {
      for (const message of (fields(data)[1] ?? []).map(fields)) {
        if (message[6]) unsaved.delete(fields(message[6][0])[2][0]);
        if (message[8]) setTimeout(() => own.send(encode(submit(fields(message[8][0])[2][0]))), 1000);
        if (message[7]) trouble ??= `${message[7]}`;
      }
      while (made < WRITERS && unsaved.size < 1500) own.send(encode(...Array.from({ length: Math.min(500, WRITERS - made) }, () => submit(++made))));
    });
  };
  connect(0);
  await until("the writes", () => isDone() || trouble, 600_000);
  if (trouble) throw new Error(trouble);
  socket.close();
}

/** Twice, Ann's link is down for a moment. She marks every other step, while Cat marks one. */
async function editAtOnce(ann, cat, id, lines) {
  const [annClient, catClient] = [ann.client(), cat.client()];
  const [a, c] = [annClient.open(id), catClient.open(id)];
  await until("the conversation", () => a.canEdit && c.canEdit);
  const tick = (conversation, i, word) => {
    const [message] = conversation.document.messages;
    const at = message.text.indexOf("[", message.text.indexOf(`Step ${String(i).padStart(2, "0")}`)) + 1;
    conversation.edit((edits) => edits.insert(message, message.items.before(at), plain(word)));
    lines[i] = lines[i].replace("[", `[${word}`);
  };
  for (const [round, word] of ["seen ", "done "].entries()) {
    annClient.link.cut();
    await sleep(200);
    for (let i = 1; i < LINES; i += 2) tick(a, i, word);
    tick(c, 2 * round, "skipped");
    await until("Cat's edit", () => c.saveState === "saved");
    annClient.link.mend();
    // 0.2.0 may refuse an edit that it has misplaced, so not all need be saved.
    await within(15_000, () => a.saveState === "saved" && a.version === c.version);
  }
  annClient.close();
  catClient.close();
}

await run(async (federation) => {
  const [ann, cat, bot] = await Promise.all(["ann", "cat", "bot"].map((name) => federation.account(name, "alpha.test")));
  const bob = await federation.account("bob", "beta.test");
  const lines = Array.from({ length: LINES }, (_, i) => `Step ${String(i).padStart(2, "0")} of the plan is to check the pump and the valve [ ].\n`);
  const id = await ann.create(lines.join(""), [cat, bot, bob]);
  const heads = async () => {
    const head = async (name, node) => (await federation.admin(name, "POST", "heads", [id], node)).text();
    return new Set(await Promise.all(DOMAINS.flatMap((name) => [0, 1, 2].map((node) => head(name, node).catch(() => "no answer")))));
  };
  const first = ann.client();
  const start = first.open(id);
  await until("the conversation", () => start.canEdit);
  const { head } = start;
  first.close();
  await write(bot, id, head);
  await until("the follower", async () => (await bob.api("GET", `conversations/${id}`)).version > WRITERS, 200_000);
  await sleep(20_000); // So that the store has the writers.
  await editAtOnce(ann, cat, id, lines);
  await sleep(control ? 40_000 : 3000);

  const [saved] = await ann.texts(id);
  const before = await heads();
  if (saved === lines.join("")) throw new Error("0.2.0 misplaced nothing");
  if (before.size > 1) throw new Error(`0.2.0's own nodes disagree: ${show([...before])}`);
  for (const name of DOMAINS) federation.signal(name, "SIGTERM");
  await until("the nodes to end", () => DOMAINS.every((name) => federation.living(name).length === 0));
  if (process.env.KEEP) {
    fs.cpSync(federation.dir, process.env.KEEP, { recursive: true });
    fs.writeFileSync(path.join(process.env.KEEP, "made.json"), show({ id, ann, cat, bob, saved, heads: [...before] }));
  }

  fs.rmSync(installed);
  fs.symlinkSync(newer, installed);
  // A node that differs from its leader never serves. The heads then tell.
  const failure = await Promise.all(DOMAINS.map((name) => federation.start(name))).then(() => undefined, (error) => error);
  const after = await heads();
  console.log(`before: ${[...before]}\nafter: ${[...after].join("\n       ")}`);
  if ([...after].some((it) => it.includes("hash") && !before.has(it))) return "the upgrade changed saved versions";
  if (failure) throw failure;
  if ((await ann.texts(id))[0] !== saved) return "the upgrade changed the text";
  await bob.api("POST", `conversations/${id}/messages?wait=30`, { text: "after" });
  if (!(await within(60_000, async () => show(await bob.texts(id)) === show([saved, "after"])))) return "the follower does not carry on";
});
