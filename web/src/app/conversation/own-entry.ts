import { ANCHOR_MARKER, type Conversation } from "../../client";
import type { Session } from "../account/session";
import { Throttle } from "../ui/throttle";
import { isCrowded } from "./crowds";

const GAP_MS = 1000;
/** As the server has it. */
const SNIPPET_LENGTH = 160;

/** Keeps an open conversation's entry in the inbox up to date from its document, until it is stopped. */
export function followEntry(session: Session, conversation: Conversation): () => void {
  const { inbox, inboxPace, held } = session;
  const { id } = conversation;
  let { version, otherDeletions } = conversation;
  let people = conversation.document?.participants;
  // A creator has the attribute before the server does.
  let parent =
    conversation.saveState === "saved"
      ? conversation.document?.attributes.get("parent")
      : undefined;
  let wordless: number | undefined;
  const throttle = new Throttle(GAP_MS, () => {
    const { document, changedMs, typedIn } = conversation;
    if (!document || conversation.version === version) return Promise.resolve();
    const snippet = typedIn === undefined ? undefined : snippetOf(conversation, typedIn);
    const title = document.attributes.get("title") ?? "";
    const havePeopleChanged = document.participants !== people;
    // Whether it is a private reply is the server's word.
    const hasNewParent = document.attributes.get("parent") !== parent;
    if (conversation.saveState === "saved") parent = document.attributes.get("parent");
    // The snippet may be of another message than the one that was typed in.
    const mayHaveLostWords = !snippet && conversation.otherDeletions !== otherDeletions;
    ({ version, otherDeletions } = conversation);
    people = document.participants;
    held.noteChange(id);
    if (changedMs > 0)
      inbox.advance(id, { title, updatedMs: changedMs, ...(snippet && { snippet }) });
    // Only the server knows which message stands in for one without words.
    const isUnknown = changedMs === 0 || (snippet === "" && typedIn !== wordless);
    wordless = snippet === "" ? typedIn : undefined;
    if (
      isUnknown ||
      mayHaveLostWords ||
      hasNewParent ||
      (havePeopleChanged && !isCrowded(conversation))
    )
      inbox.reload(id);
    return Promise.resolve();
  });
  const stops = [conversation.changes.subscribe(() => throttle.request()), inboxPace.follow(id)];
  return () => {
    throttle.cancel();
    stops.forEach((stop) => stop());
  };
}

function snippetOf({ document }: Conversation, message: number): string {
  const items = document?.message(message)?.items;
  const start = items?.slice(0, Math.min(items.length, SNIPPET_LENGTH)) ?? [];
  const text = start.map(({ char }) => char).join("");
  const rest = items && items.length > SNIPPET_LENGTH ? "…" : "";
  return text.replaceAll(ANCHOR_MARKER, "").replaceAll(/\s+/g, " ").trim() + rest;
}
