import { domainOf, isAddress } from "../../client";

export const HISTORY_WARNING =
  "Anyone you add will see the whole history, including deleted text. So will their server.";

export const SEPARATORS = /[\s,;]+/;

/** Reads a list that a person typed. A bare name means someone on their own domain. */
export function parseAddresses(input: string, me: string): { addresses: string[]; error?: string } {
  const words = input
    .toLowerCase()
    .split(SEPARATORS)
    .filter((word) => word !== "");
  const addresses = words.map((word) => (word.includes("@") ? word : `${word}@${domainOf(me)}`));
  const wrong = words[addresses.findIndex((address) => !isAddress(address))];
  return {
    addresses: [...new Set(addresses)],
    error: wrong && `“${wrong}” is not an address. Write it like name@example.org.`,
  };
}
