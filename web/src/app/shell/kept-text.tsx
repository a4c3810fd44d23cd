import type { ComponentChildren } from "preact";
import { useMemo } from "preact/hooks";
import type { FileInfo } from "../../client";
import { useSession } from "../account/session";
import { Chip } from "../files/file-view";
import { partsOf } from "../files/named-files";
import { copyText } from "../ui/toasts";

/** Text that is not saved, to read and to copy, with its files. The children stand beside the button. */
export function KeptText({
  conversation,
  text,
  below,
  children,
}: {
  conversation: string;
  text: string;
  below?: ComponentChildren;
  children?: ComponentChildren;
}) {
  const { api } = useSession();
  const parts = useMemo(() => partsOf(text), [text]);
  const shelf = {
    bytes: ({ digest }: FileInfo, progress?: (bytes: number) => void) =>
      api.file(conversation, digest, progress),
  };
  return (
    <>
      {text && (
        <pre class="kept-text" tabIndex={0}>
          {parts.map((part) =>
            typeof part === "string" ? part : <Chip key={part.digest} file={part} shelf={shelf} />,
          )}
        </pre>
      )}
      {below}
      <div class="buttons">
        {children}
        {text && (
          <button type="button" class="button primary" onClick={() => copyText(text)}>
            Copy text
          </button>
        )}
      </div>
    </>
  );
}
