import { signal } from "@preact/signals";
import {
  noteAuthorship,
  type Change,
  type HttpApi,
  isControl,
  isErasure,
  isLockKey,
  LocalDocument,
  type Op,
  RETENTION,
  userOf,
} from "../../client";
import { isAnnouncement } from "../../client/document/restorations";
import { describe } from "../ui/explanations";
import { withArticle } from "../ui/names";

const PAGE_VERSIONS = 5000;
/** Each version takes a few hundred bytes here. Longer histories can be exported. */
const MAX_VERSIONS = 1_000_000;
const MARKS = new Map([
  ["history-hidden", "hid the earlier history from people who are added"],
  ["history-shared", "shared the whole history with people who are added"],
]);

/** What the account may read of a history, and the document at any version of that. */
export class Playback {
  /** The first version, which is 0 unless the account was added later. Others count from it. */
  from = 0;
  readonly loaded = signal(0);
  readonly version = signal(0);
  readonly state = signal<"loading" | "ready" | "truncated">("loading");
  readonly error = signal<string | undefined>(undefined);
  /** Going backwards makes a new one. */
  document = new LocalDocument();
  /** The message that changed last. */
  lastMessage: number | undefined;
  private readonly changes: Change[] = [];
  private start: Uint8Array | undefined;
  private closed = false;

  /** The change that made the current version. */
  get change(): Change | undefined {
    return this.changes[this.version.value - 1];
  }

  async load(api: HttpApi, conversation: string): Promise<void> {
    try {
      this.from = await api.firstVersion(conversation);
      if (this.from > 0) this.start = await api.content(conversation, this.from);
      for (let more = true; more && !this.closed && this.changes.length < MAX_VERSIONS;) {
        const after = this.from + this.changes.length;
        const page = await api.changes(conversation, after, PAGE_VERSIONS);
        this.changes.push(...page.changes);
        this.loaded.value = this.changes.length;
        more = page.more;
      }
      this.rewind();
      this.seek(this.changes.length);
      this.state.value = this.changes.length < MAX_VERSIONS ? "ready" : "truncated";
    } catch (error) {
      this.error.value = describe(error);
    }
  }

  seek(target: number): void {
    const version = Math.max(0, Math.min(target, this.changes.length));
    const backwards = version < this.version.value;
    if (backwards) this.rewind();
    for (const change of this.changes.slice(backwards ? 0 : this.version.value, version)) {
      this.lastMessage = this.document.applyRemote(change)?.message.id ?? this.lastMessage;
      noteAuthorship(this.document, change);
    }
    this.version.value = version;
  }

  private rewind(): void {
    this.document = this.start ? LocalDocument.load(this.start) : new LocalDocument();
  }

  /** The nearest version at which someone else takes over, or does something else. */
  turnFrom(version: number, direction: 1 | -1): number {
    const turnOf = (change: Change | undefined) =>
      change && `${change.author} ${describeChange(change)}`;
    let next = version + direction;
    while (
      next > 0 &&
      next < this.changes.length &&
      turnOf(this.changes[next - 1]) === turnOf(this.changes[next])
    ) {
      next += direction;
    }
    return next;
  }

  close(): void {
    this.closed = true;
  }
}

export function describeChange(change: Change): string {
  const { ops } = change;
  const isSalt = change.author.startsWith("_server@") && ops.some(isSaltOp);
  if (isSalt || isErasure(change)) return "erased messages";
  if (ops.some(isAnnouncement)) return "brought back text";
  const op = ops.findLast((it) => it.kind === "deleteMessage") ?? ops.at(-1);
  return op ? describeOp(op) : "changed nothing";
}

const isSaltOp = (op: Op) => op.kind === "setAttribute" && op.key.startsWith("erase.");

function describeOp(op: Op): string {
  switch (op.kind) {
    case "edit":
    case "addMessage":
      return "wrote";
    case "deleteMessage":
      return "deleted a message";
    case "setParticipant":
      return `made ${userOf(op.address)} ${withArticle(op.role)}`;
    case "removeParticipant":
      return `removed ${userOf(op.address)}`;
    case "setStanding":
      return `reported on the account of ${userOf(op.address)}`;
    case "setAttribute":
      if (op.key === RETENTION) return "changed how long the conversation is kept";
      if (isLockKey(op.key)) return `${op.value ? "locked" : "unlocked"} a message`;
      if (isControl(op.key, op.value)) return "changed what only owners may do";
      return MARKS.get(op.key) ?? `changed the ${op.key}`;
  }
}
