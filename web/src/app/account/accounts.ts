// The accounts signed in on this browser. Each tab uses one of them.
import { signal } from "@preact/signals";
import type { Credentials } from "../../client";
import { endSignIn } from "./sign-outs";

const ACCOUNTS_KEY = "lattice.1.accounts";
const CURRENT_KEY = "lattice.1.current";

function read(): Credentials[] {
  return JSON.parse(localStorage.getItem(ACCOUNTS_KEY) ?? "[]") as Credentials[];
}

function write(list: Credentials[]): void {
  localStorage.setItem(ACCOUNTS_KEY, JSON.stringify(list));
  accounts.value = list;
}

/** The latest sign-in comes first. */
export const accounts = signal(read());

/** The address that this tab uses, or "" on the sign-in page. */
export const currentAddress = signal("");

export function switchTo(address: string): void {
  sessionStorage.setItem(CURRENT_KEY, address);
  currentAddress.value = address;
}

/** Ends the account's earlier sign-in here, which nothing could reach afterwards. */
export function addAccount({ address, token }: Credentials): void {
  const earlier = read().find((other) => other.address === address);
  write([{ address, token }, ...read().filter((other) => other.address !== address)]);
  switchTo(address);
  if (earlier) endSignIn(earlier);
}

/** By token, because another tab may have signed the same account in again. */
export function forgetToken(token: string): void {
  write(read().filter((account) => account.token !== token));
}

switchTo(sessionStorage.getItem(CURRENT_KEY) ?? accounts.value[0]?.address ?? "");
addEventListener("storage", () => (accounts.value = read()));
