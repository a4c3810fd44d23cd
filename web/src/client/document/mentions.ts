import { type Attributes, attributesOf, patched } from "./attributes";
import type { Op } from "./ops";

/** A value of the attribute `mention`. Any other is an address. */
export const EVERYONE = "everyone";

const SILENT = attributesOf({ silent: "1" });

/** Whom an op mentions, silently or not. */
export function mentionsIn(op: Op): string[] {
  if (op.kind !== "edit") return [];
  return op.steps.flatMap((step) =>
    step.kind === "delete" ? [] : (step.attributes.get("mention") ?? []),
  );
}

/** The same attributes, for text or a format that must alert nobody. */
export function silenced(attributes: Attributes): Attributes {
  return attributes.get("mention") ? patched(attributes, SILENT) : attributes;
}
