import { signal } from "@preact/signals";
import {
  ANCHOR_MARKER,
  attributesOf,
  attributesOfFile,
  type FileInfo,
  HttpError,
  newSecret,
  patched,
  type Span,
} from "../../client";
import type { Label } from "../files/kept-files";
import type { Arrival } from "../files/uploads";
import { isUnanswered } from "../ui/explanations";
import { toast } from "../ui/toasts";

const DELETED = "Its message has been deleted. Try again to add it as a message of its own.";

/** The attribute by which a later page knows that a file which it has taken over is in its message. */
export const UPLOAD = "upload";

export function spanOf(info: FileInfo, upload = ""): Span {
  const attributes = patched(attributesOfFile(info), attributesOf({ [UPLOAD]: upload }));
  return { text: ANCHOR_MARKER, attributes };
}

/** What becomes of a file that cannot go into the message to which it was attached. */
export class OwnMessage {
  readonly isSent;
  private hasLostMessage = false;

  constructor(public label: Label) {
    this.isSent = signal(label.isSent);
  }

  /** Whether the file may no longer go anywhere else. */
  get isDue(): boolean {
    return this.hasLostMessage || this.isSent.value;
  }

  /** Its message has been deleted, so the person decides. */
  offer(): never {
    this.hasLostMessage = true;
    throw new Error(DELETED);
  }

  async post(arrival: Arrival, exists: (parent: number) => boolean = () => true): Promise<void> {
    if (!this.isSent.value)
      this.label = { ...this.label, parents: this.label.parents.filter(exists) };
    await this.send(arrival);
    toast(`${arrival.info.name} was sent as a message of its own.`);
  }

  private async send(arrival: Arrival): Promise<void> {
    const { conversation, parents, key, isSent: wasSent } = this.label;
    await this.change({ isSent: true }, arrival);
    try {
      await arrival.session.api.post(conversation, parents[0] ?? 0, [spanOf(arrival.info)], key);
    } catch (error) {
      if (isUnanswered(error)) throw error;
      const status = error instanceof HttpError && error.status;
      // These say nothing of an earlier try.
      if (wasSent && (status === 401 || status === 429)) throw error;
      const rest = parents.slice(status === 404 ? 1 : 0);
      // A repeat under the same key would only get the same refusal.
      await this.change({ isSent: false, key: newSecret(), parents: rest }, arrival);
      if (rest.length === parents.length) throw error;
      await this.send(arrival);
    }
  }

  private async change(changes: Partial<Label>, { kept }: Arrival): Promise<void> {
    this.label = { ...this.label, ...changes };
    this.isSent.value = this.label.isSent;
    await kept?.relabel(this.label);
  }
}
