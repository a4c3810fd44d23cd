import type { ComponentChildren } from "preact";
import { copyText } from "../ui/toasts";

/** Text that is not saved, to read and to copy. The children stand beside the button. */
export function KeptText({
  text,
  below,
  children,
}: {
  text: string;
  below?: ComponentChildren;
  children?: ComponentChildren;
}) {
  return (
    <>
      {text && (
        <pre class="kept-text" tabIndex={0}>
          {text}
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
