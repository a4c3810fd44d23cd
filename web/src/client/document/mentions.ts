import { type Attributes, attributesOf, patched } from "./attributes";

/** A value of the attribute `mention`. Any other is an address. */
export const EVERYONE = "everyone";

const SILENT = attributesOf({ silent: "1" });

/** The same attributes, for text or a format that must alert nobody. */
export function silenced(attributes: Attributes): Attributes {
  return attributes.get("mention") ? patched(attributes, SILENT) : attributes;
}
