// Files whose tab was closed or reloaded before they were in their messages.
import {
  type Conversation,
  type FileInfo,
  fileOf,
  type Item,
  LINE_MARKER,
  type Message,
} from "../../client";
import type { Session } from "../account/session";
import { KeptFile, type Label } from "../files/kept-files";
import {
  type Arrival,
  type Destination,
  retryUploads,
  Upload,
  type Uploader,
} from "../files/uploads";
import { route } from "../shell/route";
import { isGone } from "./outline";
import { OwnMessage, spanOf } from "./own-message";

const LOOK_MS = 2000;
const CHECK_MS = 100;
const MOST_CHECKS = 100;

/** The ids of those that this page has added, by `keyOf`. Items would not outlast a new snapshot. */
const arrived = new Map<string, string>();

function keyOf({ conversation, message }: Label, file: FileInfo | undefined): string {
  return `${conversation} ${message} ${file?.digest} ${file?.name}`;
}

/** Sends an account's files whenever that may work, until the returned function is called. */
export function keepSendingFiles(session: Session): () => void {
  const adopt = async () => {
    const left = await KeptFile.adopt(session.address).catch(() => []);
    const queue = left.map(
      ({ file, label, kept }) => new Upload(file, new LeftFile(label, kept.id), kept),
    );
    for (const upload of queue) await upload.run(session);
  };
  const retry = () => void retryUploads(session);
  const timer = setInterval(() => void adopt(), LOOK_MS);
  const unsubscribe = session.connection.subscribe((state) => state === "connected" && retry());
  addEventListener("online", retry);
  void adopt();
  return () => {
    clearInterval(timer);
    unsubscribe();
    removeEventListener("online", retry);
  };
}

class LeftFile implements Destination {
  readonly own: OwnMessage;

  constructor(
    label: Label,
    private readonly id: string,
  ) {
    this.own = new OwnMessage(label);
  }

  async receive(arrival: Arrival): Promise<void> {
    if (this.own.isDue || !(await this.insert(arrival))) await this.own.post(arrival);
  }

  private async insert({ info, session, cancelled }: Arrival): Promise<boolean> {
    const { label } = this.own;
    await showsAllTyping(session, session.open(label.conversation));
    // The page may have shown it and left it meanwhile.
    const conversation = session.open(label.conversation);
    try {
      cancelled.throwIfAborted();
      const message = conversation.document?.message(label.message);
      if (!message || !conversation.mayChange(message)) return false;
      if (isGone(message) && !label.wasGone) this.own.offer();
      // Its tab may have gone just after adding it.
      const key = keyOf(label, info);
      const isIn = message.items.anchors.some((it) => keyOf(label, fileOf(it.attributes)) === key);
      if (!isIn || arrived.has(key)) {
        const left = placeOf(label, this.id, message);
        conversation.edit((edits) => edits.insert(message, left, [spanOf(info)]));
      }
      arrived.set(key, this.id);
      return true;
    } finally {
      if (route.peek().conversation !== conversation.id) session.leave(conversation);
    }
  }
}

/** The file's place may be in typing that the same tab left. It gives up after a while. */
async function showsAllTyping({ store }: Uploader, conversation: Conversation): Promise<void> {
  for (let checks = 0; checks < MOST_CHECKS; checks++) {
    const onDevice = await store.shared.unanswered(conversation.id).catch(() => []);
    const here = new Set(conversation.unsavedDeltas.map(({ writer }) => writer));
    const hasAll = onDevice.every(({ writer }) => here.has(writer));
    if (conversation.access !== "loading" && hasAll && !conversation.earlierTyping()) return;
    await new Promise((resolve) => setTimeout(resolve, CHECK_MS));
  }
}

/** The item on the left of its place. If the words there have been changed, that is the last. */
function placeOf(label: Label, id: string, { items }: Message): Item | undefined {
  const { position, before } = label;
  const live = items.slice();
  const letters = [...before];
  const endsHere = (end: number) =>
    letters.every((char, i) => live[end - letters.length + i]?.char === char) &&
    items.positionAfter(live[end - 1]) >= position;
  let end = 0;
  while (end < live.length && !endsHere(end)) end++;
  const isEarlier = ({ attributes }: Item) =>
    (arrived.get(keyOf(label, fileOf(attributes))) ?? id) < id;
  const isPassed = (item: Item | undefined) =>
    item !== undefined && (isEarlier(item) || (end === 0 && item.char === LINE_MARKER));
  while (isPassed(live[end])) end++;
  return live[end - 1];
}
