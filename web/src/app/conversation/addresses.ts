import { domainOf, isAddress, isGroup, userOf } from "../../client";
import type { Session } from "../account/session";

export const LOOK_UP_MS = 2000;

/** A group's members follow what was typed, and need no check. */
const MOST_LOOK_UPS = 100;

export const HISTORY_HIDDEN =
  "People who are added later cannot read what was deleted before they came. Their server still " +
  "gets the whole history, and shows it if it runs Lattice 0.5 or earlier.";
export const HISTORY_SHARED =
  "Anyone you add will see the whole history, including deleted text. So will their server.";

const SEPARATORS = /[\s,;]+/;

/** The one spelling that conversations use: a domain in ASCII, without a final dot. */
function canonical(address: string): string {
  const domain = domainOf(address);
  const ascii = /[/:@?#\\%]/.test(domain) ? undefined : URL.parse(`http://${domain}`)?.hostname;
  return `${userOf(address)}@${ascii?.replace(/\.$/, "") ?? domain}`;
}

/** As mail programs write a person: `Ann Lee <address>`, or `"Lee, Ann" <address>`. */
const NAMED = /(?<=^|[\s,;>])(?:"[^"]*"\s*|[^@<>,;"]*)<([^<>]*)>/g;

/** Reads a list that a person typed. It completes nothing: a namesake would read the whole history. */
export function parseAddresses(input: string): { addresses: string[]; error?: string } {
  const words = input
    .replace(NAMED, ",$1,")
    .split(SEPARATORS)
    .filter((word) => word !== "");
  const addresses = words.map((word) => (word.includes("@") ? canonical(word.toLowerCase()) : ""));
  const wrong = words[addresses.findIndex((address) => !isAddress(address) && !isGroup(address))];
  if (wrong === undefined) return { addresses: [...new Set(addresses)] };
  const error = `“${wrong}” is not an address. Write it like name@example.org, or Name <name@example.org>.`;
  return { addresses: [], error };
}

/** Reads one address or domain. A word without a dot is more likely a name, unless it is a `known` domain. */
export function parseBlocked(
  input: string,
  known: readonly string[],
): { target: string } | { error: string } {
  const text = input.trim();
  const { addresses } = parseAddresses(text);
  const anyone = canonical(`anyone@${text.replace(/^@/, "").toLowerCase()}`);
  const domain = domainOf(anyone);
  if (addresses[0] && addresses.length === 1 && !isGroup(addresses[0]))
    return { target: addresses[0] };
  if (isAddress(anyone) && (domain.includes(".") || known.includes(domain)))
    return { target: domain };
  return {
    error: `“${text}” is not an address or a domain. Write it like name@example.org, or example.org.`,
  };
}

/**
 * Says what is wrong with the first address of this domain that nobody has. A server that does not
 * answer holds nothing up: the host checks again.
 */
export async function findMistake(
  session: Session,
  addresses: readonly string[],
): Promise<string | undefined> {
  const own = domainOf(session.address);
  const local = addresses.filter((address) => domainOf(address) === own).slice(0, MOST_LOOK_UPS);
  if (session.connection.value !== "connected") return undefined;
  const statuses = await Promise.race([
    Promise.all(local.map((address) => session.api.lookUp(address).catch(() => undefined))),
    new Promise<[]>((resolve) => setTimeout(resolve, LOOK_UP_MS, [])),
  ]);
  const index = statuses.findIndex((status) => status === "unknown" || status === "disabled");
  if (index < 0) return undefined;
  return statuses[index] === "unknown"
    ? `Nobody has the address ${local[index]}.`
    : `The account ${local[index]} is disabled.`;
}
