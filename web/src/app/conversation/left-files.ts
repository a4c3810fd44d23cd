// Files whose tab was closed or reloaded before they were in their messages.
import {
  ANCHOR_MARKER,
  type Conversation,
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
import { caughtUp } from "./dozing";
import { isGone } from "./outline";
import { OwnMessage, spanOf, UPLOAD } from "./own-message";

const LOOK_MS = 2000;
const CHECK_MS = 100;
const MOST_CHECKS = 100;

/** Sends an account's files whenever that may work, until the returned function is called. */
export function keepSendingFiles(session: Session): () => void {
  const adopt = async () => {
    const left = await KeptFile.adopt(session.address).catch(() => []);
    const queue = left.map(
      ({ file, label, kept }) =>
        new Upload(file, new LeftFile({ upload: kept.id, ...label }), kept),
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

  constructor(label: Label) {
    this.own = new OwnMessage(label);
  }

  async receive(arrival: Arrival): Promise<void> {
    if (this.own.isDue || !(await this.insert(arrival))) await this.own.post(arrival);
  }

  private async insert(arrival: Arrival): Promise<boolean> {
    const { info, session, cancelled } = arrival;
    const { label } = this.own;
    const conversation = session.open(label.conversation);
    try {
      await caughtUp(conversation, cancelled);
      await showsAllTyping(session, conversation);
      await caughtUp(conversation, cancelled);
      // The page has shown it and left it meanwhile.
      if (conversation.access === "released" && session.client.state !== "closed")
        return await this.insert(arrival);
      const message = conversation.document?.message(label.message);
      if (!message || !conversation.mayChange(message)) return false;
      if (isGone(message) && !label.wasGone) this.own.offer();
      // Its tab may have gone just after adding it.
      if (!message.items.anchors.some((it) => uploadOf(it) === label.upload)) {
        const left = placeOf(label, message);
        conversation.edit((edits) => edits.insert(message, left, [spanOf(info, label.upload)]));
      }
      return true;
    } finally {
      const isLeft = conversation.access === "released";
      if (!isLeft && route.peek().conversation !== conversation.id) session.leave(conversation);
    }
  }
}

/** The file's place may be in typing that the same tab left. It gives up after a while. */
async function showsAllTyping({ store }: Uploader, conversation: Conversation): Promise<void> {
  for (let checks = 0; checks < MOST_CHECKS; checks++) {
    const onDevice = await store.shared.unanswered(conversation.id).catch(() => []);
    const here = new Set(conversation.unsavedDeltas.map(({ writer }) => writer));
    const hasAll = onDevice.every(({ writer }) => here.has(writer));
    if (conversation.access !== "open" || (hasAll && !conversation.earlierTyping())) return;
    await new Promise((resolve) => setTimeout(resolve, CHECK_MS));
  }
}

/** The item on the left of its place. If the words there have been changed, that is the last. */
function placeOf({ position, before, ahead }: Label, { items }: Message): Item | undefined {
  const live = items.slice();
  const backwards = [...before].reverse();
  const endsHere = (end: number) => {
    let at = end;
    const matches = (char: string) => {
      // Files that were still on their way have come among these letters since.
      while (char !== ANCHOR_MARKER && uploadOf(live[at - 1])) at--;
      return live[--at]?.char === char;
    };
    return backwards.every(matches) && items.positionAfter(live[end - 1]) >= position;
  };
  let end = 0;
  while (end < live.length && !endsHere(end)) end++;
  const isPassed = (item: Item | undefined) => {
    const upload = uploadOf(item);
    return upload ? (ahead?.includes(upload) ?? true) : end === 0 && item?.char === LINE_MARKER;
  };
  while (isPassed(live[end])) end++;
  return live[end - 1];
}

function uploadOf(item: Item | undefined): string | undefined {
  return item?.attributes.get(UPLOAD);
}
