import type { FileInfo, HttpApi } from "../../client";

/** No script can be in these. A browser never takes bytes of such a type for a page. */
const PICTURE = /^image\/(png|jpeg|gif|webp|avif)$/;
const MOST_PICTURE_BYTES = 20 << 20;
const MOST_KEPT_BYTES = 100 << 20;

export function isPicture({ type, size }: { type: string; size: number }): boolean {
  return PICTURE.test(type) && size <= MOST_PICTURE_BYTES;
}

interface Kept {
  readonly picture: Promise<Blob>;
  bytes: number;
}

let last: Shelf | undefined;
/** The account's pictures by conversation and digest, the longest unused first. */
const pictures = new Map<string, Kept>();

function makeRoom(): void {
  let bytes = [...pictures.values()].reduce((sum, kept) => sum + kept.bytes, 0);
  for (const [key, kept] of pictures) {
    if (bytes <= MOST_KEPT_BYTES) return;
    pictures.delete(key);
    bytes -= kept.bytes;
  }
}

/** The files of the conversation on screen. It outlives rows, which come and go as the list scrolls. */
export class Shelf {
  /** The digests that have been shown in it, and so may be pasted into it. */
  readonly seen = new Set<string>();

  private constructor(
    private readonly api: HttpApi,
    private readonly conversation: string,
  ) {}

  static of(api: HttpApi, conversation: string): Shelf {
    if (last?.api !== api) pictures.clear();
    if (last?.api !== api || last.conversation !== conversation)
      last = new Shelf(api, conversation);
    return last;
  }

  bytes({ digest }: FileInfo, progress?: (bytes: number) => void): Promise<Blob> {
    return this.api.file(this.conversation, digest, progress);
  }

  picture(file: FileInfo): Promise<Blob> {
    const picture =
      pictures.get(`${this.conversation} ${file.digest}`)?.picture ??
      this.bytes(file).then((bytes) => new Blob([bytes], { type: file.type }));
    this.keep(file, picture);
    return picture;
  }

  keep({ digest }: FileInfo, picture: Promise<Blob>): void {
    const key = `${this.conversation} ${digest}`;
    const kept = { picture, bytes: 0 };
    pictures.delete(key);
    pictures.set(key, kept);
    picture.then(
      ({ size }) => {
        kept.bytes = size;
        makeRoom();
      },
      () => pictures.delete(key),
    );
  }
}
