import type { Op, Refusal } from "../../client";
import { withArticle } from "../ui/names";

const MOST_LISTED = 200;

/** What a refusal undid besides typing, for a list that stays until it is discarded. */
export function listUndone({ undone }: Refusal): string[] {
  const deleted = new Set(undone.map((op) => op.kind === "deleteMessage" && op.id));
  const changes = undone.filter((op) => op.kind !== "edit" || !deleted.has(op.message));
  const messages = changes.filter((op) => op.kind === "deleteMessage").length;
  const all = [...new Set(changes.map((op) => describe(op, messages)))];
  const more = all.splice(MOST_LISTED).length;
  return more > 0 ? [...all, `${more} more changes`] : all;
}

function describe(op: Op, deletedMessages: number): string {
  switch (op.kind) {
    case "setParticipant":
      return `Making ${op.address} ${withArticle(op.role)}`;
    case "removeParticipant":
      return `Removing ${op.address}`;
    case "deleteMessage":
      return deletedMessages > 1 ? `Deleting ${deletedMessages} messages` : "Deleting a message";
    case "edit":
      return op.steps.some(({ kind }) => kind === "delete") ? "Deleting text" : "Formatting text";
    case "setAttribute":
      return `Changing the ${op.key}`;
    default:
      return "Another change";
  }
}
