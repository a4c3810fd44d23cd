import type { FileInfo, Sender } from "../../client";
import { isPicture } from "./shelf";

/** `fetch` does not say how much of a body has gone. */
export function sendWithProgress(
  body: Blob,
  cancelled?: AbortSignal,
  progress?: (bytes: number) => void,
): Sender {
  return (url, headers, timeout, moved) =>
    new Promise((resolve, reject) => {
      const ending = cancelled ? AbortSignal.any([timeout, cancelled]) : timeout;
      ending.throwIfAborted();
      const request = new XMLHttpRequest();
      ending.addEventListener("abort", () => request.abort());
      request.upload.onprogress = ({ loaded }) => {
        progress?.(loaded);
        moved();
      };
      request.onloadend = () => {
        const { status, responseText } = request;
        if (status > 0) resolve(new Response(responseText, { status }));
        else reject(new Error("The upload was cut off."));
      };
      request.open("POST", url);
      headers.forEach((value, name) => request.setRequestHeader(name, value));
      request.send(body);
    });
}

export async function shapeOf(
  bytes: Blob,
  file: Pick<FileInfo, "type" | "size"> = bytes,
): Promise<{ width: number; height: number }> {
  const picture = isPicture(file)
    ? await createImageBitmap(bytes).catch(() => undefined)
    : undefined;
  const shape = { width: picture?.width ?? 0, height: picture?.height ?? 0 };
  picture?.close();
  return shape;
}
