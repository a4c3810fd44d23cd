// A paste as plain text gets nothing else from the clipboard, so the page remembers what it put there.
import { Plugin } from "prosemirror-state";

let last: DataTransfer | undefined;

const textOf = (data: DataTransfer) => data.getData("text/plain").replaceAll("\r\n", "\n");

/** The whole of what was copied here, if this is its text. */
export function wholeOf(data: DataTransfer): DataTransfer {
  return last && textOf(data) && textOf(data) === textOf(last) ? last : data;
}

function remember({ clipboardData }: ClipboardEvent): void {
  if (!clipboardData?.types.length) return;
  last = new DataTransfer();
  for (const type of clipboardData.types) last.setData(type, clipboardData.getData(type));
}

/** Its listeners come after ProseMirror's, which fill the clipboard. */
export const remembersCopies = new Plugin({
  view({ dom }) {
    dom.addEventListener("copy", remember);
    dom.addEventListener("cut", remember);
    return {};
  },
});
