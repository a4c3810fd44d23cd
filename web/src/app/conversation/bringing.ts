import { type FileInfo, type HttpApi, HttpError, NO_ATTRIBUTES, type Span } from "../../client";
import { partsOf } from "../files/named-files";
import { sendWithProgress, shapeOf } from "../files/sending";
import { spanOf } from "./own-message";

/** Posts unsaved text of one conversation in another, with the files that it names. */
export async function bringAlong(
  api: HttpApi,
  { from, to }: { from: string; to: string },
  text: string,
  key?: string,
): Promise<void> {
  const copy = async ({ digest, name }: FileInfo): Promise<Span> => {
    const bytes = await api.file(from, digest).catch((error: unknown) => {
      if (!(error instanceof HttpError) || error.status !== 404) throw error;
    });
    if (!bytes) return { text: `[${name}, file ${digest}]`, attributes: NO_ATTRIBUTES };
    const added = await api.addNamedFile(to, name, bytes, sendWithProgress(bytes));
    return spanOf({ ...added, ...(await shapeOf(bytes, added)) });
  };
  const spans: Span[] = [];
  for (const part of partsOf(text))
    spans.push(
      typeof part === "string" ? { text: part, attributes: NO_ATTRIBUTES } : await copy(part),
    );
  await api.post(to, 0, spans, key);
}
