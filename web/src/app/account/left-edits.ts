import { fromBinary } from "@bufbuild/protobuf";
import type { Change, Conversation, HttpApi, Submission } from "../../client";
import { PastCrossings } from "../../client/document/past-crossings";
import { DeltaSchema } from "../../client/generated/lattice/document_pb";

const PAGE_VERSIONS = 1000;
/** Text that has stood through more than this is left where it is. */
const MOST_VERSIONS = 20_000;
const RETRY_MS = 5000;
const MOST_TRIES = 5;

/** One writer's deltas that edit messages. */
interface Left {
  readonly conversation: string;
  /** By number. */
  readonly bases: Map<number, number>;
  readonly messages: Set<number>;
}

/**
 * Edits that were unsaved when their page closed or left the conversation. Once they are saved, and
 * the conversation is open here, this finds what they crossed, and its editors put that right.
 */
export class LeftEdits {
  /** By writer. */
  private readonly left = new Map<number, Left>();
  private readonly shown = new Map<string, Conversation>();

  constructor(
    private readonly address: string,
    private readonly api: Pick<HttpApi, "changes">,
  ) {}

  /** Give each writer's in order, once the client has them. */
  add(submissions: readonly Submission[]): void {
    const changed = new Map<number, Left>();
    for (const { conversation, writer, number, bytes } of submissions) {
      const { baseVersion, ops } = fromBinary(DeltaSchema, bytes);
      const edited = ops.flatMap(({ kind }) => (kind.case === "edit" ? kind.value.message : []));
      if (edited.length === 0) continue;
      // A new object, so that a review of the old one stops.
      const { bases, messages } = this.left.get(writer) ?? {};
      const left = changed.get(writer) ?? {
        conversation,
        bases: new Map(bases),
        messages: new Set(messages),
      };
      changed.set(writer, left);
      left.bases.set(number, Number(baseVersion));
      for (const id of edited) left.messages.add(Number(id));
    }
    for (const [writer, left] of changed) {
      this.left.set(writer, left);
      void this.review(writer, left);
    }
  }

  /** Another tab has these now. One tab is enough to put them right. */
  forget(submissions: readonly Submission[]): void {
    for (const { writer } of submissions) this.left.delete(writer);
  }

  show(conversation: Conversation): void {
    this.shown.set(conversation.id, conversation);
    for (const [writer, left] of this.left)
      if (left.conversation === conversation.id) void this.review(writer, left);
  }

  hide(conversation: Conversation): void {
    this.shown.delete(conversation.id);
    this.add(conversation.unsavedDeltas);
  }

  private async review(writer: number, left: Left): Promise<void> {
    const conversation = this.shown.get(left.conversation);
    if (!conversation) return;
    const isDue = () =>
      this.shown.get(conversation.id) === conversation && this.left.get(writer) === left;
    for (let tries = 0; tries < MOST_TRIES && isDue(); tries++) {
      try {
        await this.noteCrossings(conversation, writer, left, isDue);
        if (isDue()) this.left.delete(writer);
      } catch {
        await new Promise((resolve) => setTimeout(resolve, RETRY_MS));
      }
    }
  }

  private async noteCrossings(
    conversation: Conversation,
    writer: number,
    { bases, messages }: Left,
    isDue: () => boolean,
  ): Promise<void> {
    await until(conversation, () => conversation.saveState === "saved");
    if (!isDue()) return;
    const [after = 0] = bases.values();
    const changes: Change[] = [];
    const isOwn = (change: Change) => change.author === this.address && change.writer === writer;
    const baseOf = (change: Change) => (isOwn(change) ? bases.get(change.number) : undefined);
    const readOn = async () => {
      const page = await this.api.changes(conversation.id, after + changes.length, PAGE_VERSIONS);
      changes.push(...page.changes);
      return page.more && changes.length < MOST_VERSIONS;
    };
    while (await readOn());
    const end = changes.findLastIndex((change) => baseOf(change) !== undefined) + 1;
    if (changes.slice(0, end).every(isOwn)) return;

    await until(conversation, () => conversation.version >= after + end);
    const { document, version } = conversation;
    if (version - after > MOST_VERSIONS) return;
    // The document may move on while the rest is read, but its items stay the same ones.
    const edited = [...messages]
      .flatMap((id) => document?.message(id) ?? [])
      .map((message) => ({ message, saved: message.items.all().filter((it) => !it.unsaved) }));
    while (after + changes.length < version && (await readOn()));
    if (conversation.document !== document || after + changes.length < version)
      throw new Error("The history is not the document's.");
    if (!isDue()) return;
    const history = { after, changes: changes.slice(0, version - after) };
    for (const { message, saved } of edited) {
      new PastCrossings(message.items, message.id, saved, history).note(baseOf);
      if (message.items.crossings.arePending) message.revision++;
    }
    conversation.changes.notify();
  }
}

/** Settles once the conversation is open and passes the test. */
function until(conversation: Conversation, test: () => boolean): Promise<void> {
  return new Promise((resolve) => {
    const check = () => {
      if (conversation.access !== "open" || !test()) return;
      unsubscribe();
      resolve();
    };
    const unsubscribe = conversation.changes.subscribe(check);
    check();
  });
}
