import { expect, inject, onTestFinished, vi } from "vitest";
import WebSocket from "ws";
import {
  Client,
  type Conversation,
  type Credentials,
  domainOf,
  type Edits,
  HttpApi,
  userOf,
} from "../../src/client";
import type { Domain } from "./federation-setup";

export const ALICE = "alice@alpha.test";
export const BOB = "bob@beta.test";
export const CAROL = "carol@gamma.test";

const NEW_PASSWORD = "a password";

const signIns = new Map<string, Promise<Credentials>>();

export function homeOf(address: string): Domain {
  const domains = inject("federations")[Number(process.env.VITEST_POOL_ID) - 1];
  return domains?.find(({ name }) => name === domainOf(address)) ?? expect.unreachable();
}

export function passwordOf(address: string): string {
  const { users } = homeOf(address);
  return users.find(({ name }) => name === userOf(address))?.password ?? NEW_PASSWORD;
}

/** An account in Bob's domain, for a test that must hear nothing of earlier tests. */
export async function newAccount(): Promise<string> {
  const { urls, adminSecret } = homeOf(BOB);
  const name = `u${crypto.randomUUID().slice(0, 8)}`;
  await vi.waitFor(async () => {
    const response = await fetch(`${urls[0]}/admin/accounts`, {
      method: "POST",
      headers: { Authorization: `Bearer ${adminSecret}` },
      body: JSON.stringify([{ name, password: NEW_PASSWORD }]),
    });
    expect(response.ok, await response.text()).toBe(true);
  }, inject("patienceMs"));
  return `${name}@${domainOf(BOB)}`;
}

/** Signs in once for each test file, because signing in is slow on purpose. */
export function credentialsOf(address: string): Promise<Credentials> {
  const credentials =
    signIns.get(address) ??
    vi.waitFor(
      () => new HttpApi(() => homeOf(address).urls).signIn(userOf(address), passwordOf(address)),
      inject("patienceMs"),
    );
  signIns.set(address, credentials);
  return credentials;
}

export async function apiOf(address: string): Promise<HttpApi> {
  return new HttpApi(() => homeOf(address).urls, (await credentialsOf(address)).token);
}

/** Alice erases a message, and has heard of that. */
export async function erase(alice: Conversation, message: number): Promise<void> {
  const api = await apiOf(ALICE);
  await vi.waitFor(
    () => api.eraseMessages(alice.id, { messages: [message] }),
    inject("patienceMs"),
  );
  await expect
    .poll(() => alice.document?.message(message)?.editors)
    .toContain(`_server@${domainOf(ALICE)}`);
}

/** The client library, run from Node for the length of a test. */
export async function clientOf(address: string): Promise<Client> {
  const client = new Client({
    ...(await credentialsOf(address)),
    nodes: homeOf(address).urls,
    openSocket: (url) => new WebSocket(url),
  });
  onTestFinished(() => client.close());
  return client;
}

export async function saved(conversation: Conversation): Promise<void> {
  await expect.poll(() => conversation.saveState).toBe("saved");
}

/** Alice starts a conversation with some editors. */
export async function startConversation(
  editors: readonly string[],
  fill?: (edits: Edits) => void,
): Promise<Conversation> {
  const conversation = (await clientOf(ALICE)).create();
  conversation.edit((edits) => {
    edits.setAttribute("title", expect.getState().currentTestName ?? "");
    for (const address of editors) edits.setParticipant(address, "editor");
    fill?.(edits);
  });
  await saved(conversation);
  return conversation;
}

export async function join(address: string, id: string): Promise<Conversation> {
  const conversation = (await clientOf(address)).open(id);
  await expect.poll(() => (conversation.reopen(), conversation.access)).toBe("open");
  return conversation;
}

/** Tests share accounts, and a server keeps an account's refused text until it is discarded. */
export async function discardKeptText(address: string): Promise<void> {
  const api = new HttpApi(() => homeOf(address).urls, (await credentialsOf(address)).token);
  await vi.waitFor(async () => {
    for (const { id } of await api.refused()) await api.discardRefused(id);
  }, inject("patienceMs"));
}

/** Freezes processes of the test federation. They wake when the test ends, if not before. */
export function freeze(pids: readonly number[]): () => void {
  const wake = () => pids.forEach((pid) => process.kill(pid, "SIGCONT"));
  for (const pid of pids) process.kill(pid, "SIGSTOP");
  const urls = inject("federations")
    .flat()
    .flatMap((domain) => domain.urls.filter((_, i) => pids.includes(domain.pids[i] ?? 0)));
  onTestFinished(async () => {
    wake();
    // The next test must not meet their election.
    for (const url of urls)
      await vi.waitUntil(async () => (await fetch(`${url}/ready`)).ok, inject("patienceMs"));
  });
  return wake;
}
