import type { Conversation } from "./conversation";
import { Listeners } from "./listeners";
import type { Outbox } from "./outbox";
import { isCreation, type Submission } from "./writer";

/**
 * - copy: the writer's unsaved deltas, or none once they have their answers.
 * - outdated: the writer has gone on, or was refused, so a copy must not be carried on.
 * - taken: the sender has carried on after the delta `number`, and now sends and stores them all.
 */
export type SiblingNews = { readonly conversation: string; readonly writer: number } & (
  | { readonly kind: "copy"; readonly submissions: readonly Submission[] }
  | { readonly kind: "outdated" }
  | { readonly kind: "taken"; readonly number: number }
);

/**
 * Lets clients that share a store, as a browser's tabs do, show each other's unsaved typing in place.
 * Only its own writer can type after that, so whichever client edits next takes the writer.
 *
 * The news must arrive sooner than a person can change tabs. If two clients do carry on at once, the
 * server takes one delta, and the other is refused.
 */
export class Siblings {
  /** What to give each other client's `hear`, in order. */
  readonly news = new Listeners<SiblingNews>();
  /** By writer: the conversations of the last copies. */
  private shared = new Map<number, string>();

  constructor(
    private readonly outbox: Outbox,
    private readonly conversations: ReadonlyMap<string, Conversation>,
    private readonly during: (change: () => void) => void,
  ) {}

  /** Sends copies. Call it when typing has paused, and all of it is stored. */
  share(): void {
    const earlier = this.shared;
    this.shared = new Map();
    for (const { conversation, writer, submissions } of this.outbox.lend()) {
      if (submissions[0]?.roleOf || isCreation(submissions)) continue;
      this.shared.set(writer, conversation);
      this.news.notify({ kind: "copy", conversation, writer, submissions: [...submissions] });
    }
    for (const [writer, conversation] of earlier)
      if (!this.shared.has(writer))
        this.news.notify({ kind: "copy", conversation, writer, submissions: [] });
  }

  hear(news: SiblingNews): void {
    const conversation = this.conversations.get(news.conversation);
    this.during(() => {
      if (news.kind === "copy" && this.yieldIfBehind(news)) conversation?.dropWriter(news.writer);
      if (news.kind === "copy") conversation?.receiveCopy(news.writer, news.submissions);
      else if (news.kind === "outdated") conversation?.dropCopy(news.writer);
      else if (this.outbox.yield(news.writer, news.number)) conversation?.dropWriter(news.writer);
    });
  }

  /** A slow store can hand this client a writer's deltas after it has heard that they were taken. */
  private yieldIfBehind({ conversation, writer, submissions }: SiblingNews & { kind: "copy" }) {
    const backlog = this.outbox.of(conversation).find((it) => it.writer === writer);
    const last = backlog?.submissions.at(-1);
    const same = submissions.slice(0, -1).find(({ number }) => number === last?.number);
    return (
      last && same?.bytes.join() === last.bytes.join() && this.outbox.yield(writer, last.number)
    );
  }
}
