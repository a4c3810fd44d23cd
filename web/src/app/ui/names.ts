import { domainOf, isGroup, type Role, userOf } from "../../client";

/** Far enough apart to tell at a glance. */
const HUES = [25, 60, 135, 170, 205, 250, 290, 325, 355, 100];

export function withArticle(role: Role): string {
  return `${role === "editor" || role === "owner" ? "an" : "a"} ${role}`;
}

/** A person's colour, the same for everyone who sees them. */
export function hueOf(address: string): number {
  let hash = 0x811c9dc5;
  for (let i = 0; i < address.length; i++)
    hash = Math.imul(hash ^ address.charCodeAt(i), 0x01000193);
  return HUES[(hash >>> 8) % HUES.length] ?? 0;
}

export function titleOf(title: string | undefined): string {
  return title?.trim() ? title : "Untitled conversation";
}

/** What a group's address means, if it is one. */
export function describeGroup(address: string): string | undefined {
  if (!address.startsWith("_") || !isGroup(address)) return undefined;
  const [name, domain] = [userOf(address), domainOf(address)];
  if (name === "_all") return `Everyone at ${domain}`;
  return name === "_open" ? `Open to everyone at ${domain}` : `${name.slice(3)} at ${domain}`;
}

/** The name alone, unless one of the others has it too, on another domain. */
export function nameAmong(address: string, others: Iterable<string>): string {
  const group = describeGroup(address);
  if (group) return group;
  const name = userOf(address);
  for (const other of others) if (other !== address && other.startsWith(`${name}@`)) return address;
  return name;
}

/** "ann, bob and 3 others". A name that several of `among` have is given with its domain. */
export function listOfPeople(addresses: readonly string[], among = addresses, most = 3): string {
  const shown = addresses.length > most ? most - 1 : most;
  const names = addresses.slice(0, shown).map((address) => nameAmong(address, among));
  if (addresses.length > shown) names.push(`${addresses.length - shown} others`);
  return new Intl.ListFormat("en").format(names);
}
