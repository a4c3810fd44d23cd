import type { Incoming, Outgoing } from "./connection";

/** Makes a name that is no conversation's. */
const FENCE = "~";

export type OpenRequest = Extract<Outgoing, { case: "open" }>["value"] & { conversation: string };
export type AboutConversation = Exclude<
  Extract<Incoming, { value: { conversation: string } }>,
  { case: "inboxNews" }
>;

/**
 * Matches what a socket brings to the Open that it is for. Answers do not name their Open, and one
 * that is replaced may get none. So each Close is followed by a fence: an Open that the server turns
 * down at once. Until that comes back, all that is said of the conversation is for an earlier Open.
 */
export class Subscriptions {
  private readonly current = new Set<string>();
  private readonly unanswered = new Set<string>();
  /** How many fences each conversation has on their way. */
  private readonly fences = new Map<string, number>();

  constructor(private readonly send: (message: Outgoing) => void) {}

  get areAnswered(): boolean {
    return this.unanswered.size === 0;
  }

  /** A new socket starts with none. */
  reset(): void {
    this.current.clear();
    this.unanswered.clear();
    this.fences.clear();
  }

  open(request: OpenRequest): void {
    this.close(request.conversation);
    this.current.add(request.conversation);
    this.unanswered.add(request.conversation);
    this.send({ case: "open", value: request });
  }

  close(id: string): void {
    if (!this.current.delete(id)) return;
    this.unanswered.delete(id);
    this.fences.set(id, (this.fences.get(id) ?? 0) + 1);
    this.send({ case: "close", value: id });
    this.send({ case: "open", value: { conversation: FENCE + id } });
  }

  /** Takes note of a message, and returns whether it is for its conversation's latest Open. */
  admit(message: AboutConversation): boolean {
    const name = message.value.conversation;
    if (name.startsWith(FENCE)) {
      const id = name.slice(FENCE.length);
      const left = (this.fences.get(id) ?? 0) - 1;
      if (left > 0) this.fences.set(id, left);
      else this.fences.delete(id);
      return false;
    }
    if (this.fences.has(name)) return false;
    if (message.case !== "status") this.unanswered.delete(name);
    return message.case === "closed" ? this.current.delete(name) : this.current.has(name);
  }
}
