// Sign-ins that this browser has given up, and that stay valid until the server has ended them.
import { signal } from "@preact/signals";
import { type Credentials, HttpApi } from "../../client";
import { Throttle } from "../ui/throttle";
import { knownNodes } from "./nodes";

const ENDING_KEY = "lattice.1.ending";
const RETRY_MS = 2000;

function read(): Credentials[] {
  return JSON.parse(localStorage.getItem(ENDING_KEY) ?? "[]") as Credentials[];
}

function write(list: Credentials[]): void {
  unconfirmedSignOuts.value = list;
  try {
    localStorage.setItem(ENDING_KEY, JSON.stringify(list));
  } catch {
    // Storage is full, so only this page goes on trying.
  }
}

export const unconfirmedSignOuts = signal(read());

const attempts = new Throttle(RETRY_MS, async () => {
  await Promise.allSettled(
    unconfirmedSignOuts.value.map(async ({ token }) => {
      await new HttpApi(knownNodes, token).signOut();
      write(unconfirmedSignOuts.value.filter((other) => other.token !== token));
    }),
  );
  if (unconfirmedSignOuts.value.length > 0) attempts.request();
});

/** Asks the server to end it, until it has: from this page, or from the next that is opened. */
export function endSignIn(credentials: Credentials): void {
  write([...unconfirmedSignOuts.value, credentials]);
  attempts.request();
}

function resume(): void {
  unconfirmedSignOuts.value = read();
  if (unconfirmedSignOuts.value.length > 0) attempts.request();
}

resume();
addEventListener("storage", ({ key }) => key === ENDING_KEY && resume());
