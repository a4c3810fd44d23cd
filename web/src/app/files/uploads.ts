// A file goes to the server first, and only then into its message, so no item names missing bytes.
import { type ReadonlySignal, signal } from "@preact/signals";
import {
  type FileInfo,
  HttpError,
  type Message,
  MOST_FILE_BYTES,
  safeFileName,
  type Sender,
} from "../../client";
import type { Session } from "../account/session";
import { troubleOf } from "./file-view";
import { sizeLabel } from "./saving";
import { isPicture } from "./shelf";

/** Those of this tab that are under way, or have failed. */
export const uploads = signal<readonly Upload[]>([]);

addEventListener("beforeunload", (event) => {
  if (uploads.value.length > 0) event.preventDefault();
});

/** Where a file goes once the server has its bytes. */
export interface Destination {
  /** The account that attached it. */
  readonly address: string;
  readonly conversation: string;
  readonly message: Message;
  /** Whether the server may have its message, so that it is too late to cancel. */
  readonly isSent: ReadonlySignal<boolean>;
  receive(info: FileInfo, file: File, session: Session): Promise<void>;
}

/** It outlives a sign-in, and can be tried again under the next. */
export class Upload {
  readonly sentBytes = signal(0);
  readonly trouble = signal<string | undefined>(undefined);
  private readonly cancelling = new AbortController();

  constructor(
    readonly file: File,
    readonly destination: Destination,
  ) {
    uploads.value = [...uploads.value, this];
  }

  get isTooLarge(): boolean {
    return this.file.size > MOST_FILE_BYTES;
  }

  async run(session: Session): Promise<void> {
    const { destination, file } = this;
    this.trouble.value = undefined;
    try {
      if (this.isTooLarge) throw new Error(`A file is at most ${sizeLabel(MOST_FILE_BYTES)}.`);
      await checkReadable(file);
      const name = safeFileName(file.name);
      const digest = await session.api.addFile(destination.conversation, name, file, this.send);
      const shape = await shapeOf(file);
      this.cancelling.signal.throwIfAborted();
      const info = { digest, name, type: file.type, size: file.size, ...shape };
      await destination.receive(info, file, session);
      this.end();
    } catch (error) {
      this.trouble.value = explain(error);
    }
  }

  end(): void {
    this.cancelling.abort();
    uploads.value = uploads.value.filter((it) => it !== this);
  }

  /** `fetch` does not say how much of a body has gone. */
  private readonly send: Sender = (url, headers, timeout, moved) =>
    new Promise((resolve, reject) => {
      const ending = AbortSignal.any([timeout, this.cancelling.signal]);
      ending.throwIfAborted();
      const request = new XMLHttpRequest();
      ending.addEventListener("abort", () => request.abort());
      request.upload.onprogress = ({ loaded }) => {
        this.sentBytes.value = loaded;
        moved();
      };
      request.onloadend = () => {
        const { status, responseText } = request;
        if (status > 0) resolve(new Response(responseText, { status }));
        else reject(new Error("The upload was cut off."));
      };
      request.open("POST", url);
      headers.forEach((value, name) => request.setRequestHeader(name, value));
      request.send(this.file);
    });
}

function explain(error: unknown): string {
  if (error instanceof HttpError && error.status === 401) return "The sign-in had ended.";
  return error instanceof HttpError && error.message.includes("status 413")
    ? "A proxy in front of your server does not take a file of this size."
    : troubleOf(error);
}

/** Otherwise its failure would pass for the server's. */
async function checkReadable(file: File): Promise<void> {
  const reader = file.stream().getReader();
  await reader.read().catch(() => {
    throw new Error("It cannot be read. If it is a folder, make a zip file of it first.");
  });
  await reader.cancel();
}

async function shapeOf(file: File): Promise<{ width: number; height: number }> {
  const picture = isPicture(file)
    ? await createImageBitmap(file).catch(() => undefined)
    : undefined;
  const shape = { width: picture?.width ?? 0, height: picture?.height ?? 0 };
  picture?.close();
  return shape;
}
