// A group is one participant, and only its own domain knows its members. See docs/groups.md.
import { domainOf, isAddress } from "../names";
import { banKey } from "./controls";
import type { LocalDocument } from "./local-document";
import { type Role, ROLES } from "./ops";

/** Every account of a domain. */
export function allAt(domain: string): string {
  return `_all@${domain}`;
}

/** The same, but only those who join have the conversation in their inboxes. */
export function openAt(domain: string): string {
  return `_open@${domain}`;
}

export function isGroup(text: string): boolean {
  if (text.startsWith("_g.")) return isAddress(text.slice("_g.".length));
  return /^_(all|open)@/.test(text) && isAddress(text.slice(1));
}

export function groupsIn({ participants }: LocalDocument): string[] {
  return [...participants.keys()].filter((address) => address.startsWith("_"));
}

/** A person's own role, or else their groups' highest. `named` are those of the directory. */
export function roleIn(
  { participants, attributes }: LocalDocument,
  person: string,
  named: readonly string[],
): Role | undefined {
  const own = participants.get(person);
  if (own || attributes.has(banKey(person))) return own;
  const groups = [allAt(domainOf(person)), openAt(domainOf(person)), ...named];
  return ROLES.findLast((role) => groups.some((group) => participants.get(group) === role));
}
