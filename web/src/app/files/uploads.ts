// A file goes to the server first, and only then into its message, so no item names missing bytes.
import { type ReadonlySignal, signal } from "@preact/signals";
import {
  type Client,
  type Conversation,
  type FileInfo,
  type HttpApi,
  HttpError,
  MOST_FILE_BYTES,
  safeFileName,
} from "../../client";
import type { DeviceStore } from "../account/device-store";
import { isPassing } from "../ui/explanations";
import { troubleOf } from "./file-view";
import { KeptFile, type Label } from "./kept-files";
import { sizeLabel } from "./saving";
import { sendWithProgress, shapeOf } from "./sending";

/** A try may send 100 MiB, so without a sign that the server is back they are rare. */
const FIRST_PAUSE_MS = 60_000;
const LONGEST_PAUSE_MS = 900_000;

/** Those of this tab that are under way, or have failed. */
export const uploads = signal<readonly Upload[]>([]);

addEventListener("beforeunload", (event) => {
  if (uploads.value.length > 0) event.preventDefault();
});

/** What an upload needs of a sign-in. */
export interface Uploader {
  readonly address: string;
  readonly api: HttpApi;
  readonly client: Client;
  readonly store: DeviceStore;
  open(id: string): Conversation;
  leave(conversation: Conversation): void;
}

/** A file whose bytes the server has. */
export interface Arrival {
  readonly info: FileInfo;
  readonly file: File;
  readonly kept: KeptFile | undefined;
  readonly session: Uploader;
  readonly cancelled: AbortSignal;
}

/** Where a file goes then. */
export interface Destination {
  readonly own: { readonly label: Label; readonly isSent: ReadonlySignal<boolean> };
  receive(arrival: Arrival): Promise<void>;
}

/** For when the server may be back. */
export async function retryUploads(session: Uploader): Promise<void> {
  const own = uploads.value.filter(({ label }) => label.address === session.address);
  for (const upload of own) await upload.retry(session);
}

/** It outlives a sign-in, and can be tried again under the next. */
export class Upload {
  readonly sentBytes = signal(0);
  readonly trouble = signal<string | undefined>(undefined);
  /** Whether the device's disk has it. */
  readonly isStored = signal(false);
  /** Whether its trouble is one that passes, so that it is tried again unasked. */
  willRetry = false;
  private readonly cancelling = new AbortController();
  /** Whether the server has come back since this try began. */
  private hasNewChance = false;
  /** The bytes as they were attached. Unset while they could not be read. */
  private copy: Promise<File> | undefined;
  private pauseMs = FIRST_PAUSE_MS;
  private timer: ReturnType<typeof setTimeout> | undefined;

  /** `kept` is given for one that is on the disk already. */
  constructor(
    public file: File,
    readonly destination: Destination,
    private kept?: KeptFile,
  ) {
    this.isStored.value = kept !== undefined;
    if (!this.isTooLarge) this.copy = kept ? Promise.resolve(file) : this.keep();
    uploads.value = [...uploads.value, this];
  }

  get label(): Label {
    return this.destination.own.label;
  }

  /** Whether the server may have its message, so that it is too late to cancel. */
  get isSent(): boolean {
    return this.destination.own.isSent.value;
  }

  get isTooLarge(): boolean {
    return this.file.size > MOST_FILE_BYTES;
  }

  async run(session: Uploader): Promise<void> {
    const { destination } = this;
    const cancelled = this.cancelling.signal;
    clearTimeout(this.timer);
    this.willRetry = this.hasNewChance = false;
    this.trouble.value = undefined;
    try {
      if (this.isTooLarge) throw new Error(`A file is at most ${sizeLabel(MOST_FILE_BYTES)}.`);
      cancelled.throwIfAborted();
      const file = await (this.copy ??= this.keep());
      const name = safeFileName(file.name);
      const send = sendWithProgress(file, cancelled, (bytes) => (this.sentBytes.value = bytes));
      const digest = await session.api.addFile(this.label.conversation, name, file, send);
      const shape = await shapeOf(file);
      cancelled.throwIfAborted();
      const info = { digest, name, type: file.type, size: file.size, ...shape };
      await destination.receive({ info, file, kept: this.kept, session, cancelled });
      // The disk keeps the file until it has the edit that names it.
      this.end(session.store.written());
    } catch (error) {
      if (!cancelled.aborted) this.fail(error, session);
    }
  }

  async retry(session: Uploader): Promise<void> {
    this.hasNewChance = true;
    if (this.willRetry) await this.run(session);
  }

  end(droppable = Promise.resolve()): void {
    this.willRetry = false;
    this.cancelling.abort();
    uploads.value = uploads.value.filter((it) => it !== this);
    void droppable.then(() => this.kept?.drop());
  }

  private keep(): Promise<File> {
    const copy = copyOf(this.file);
    const { kept, isStored } = KeptFile.add(copy, this.label);
    this.kept = kept;
    void isStored.then((it) => (this.isStored.value = it));
    copy.then(
      (file) => (this.file = file),
      () => {
        this.copy = undefined;
        kept.drop();
      },
    );
    return copy;
  }

  private fail(error: unknown, session: Uploader): void {
    this.willRetry = error instanceof HttpError && isPassing(error);
    this.trouble.value = explain(error);
    const retry = () => session.client.state === "connected" && void this.retry(session);
    this.timer = setTimeout(retry, this.hasNewChance ? 0 : this.pauseMs);
    this.pauseMs = Math.min(2 * this.pauseMs, LONGEST_PAUSE_MS);
  }
}

function explain(error: unknown): string {
  if (error instanceof HttpError && error.status === 401) return "The sign-in had ended.";
  return error instanceof HttpError && error.message.includes("status 413")
    ? "A proxy in front of your server does not take a file of this size."
    : troubleOf(error);
}

/** A file that was picked only refers to the disk, where its bytes may change or go. */
async function copyOf(file: File): Promise<File> {
  const bytes = await new Response(file.stream()).blob().catch(() => {
    throw new Error("It cannot be read. If it is a folder, make a zip file of it first.");
  });
  return new File([bytes], file.name, { type: file.type });
}
