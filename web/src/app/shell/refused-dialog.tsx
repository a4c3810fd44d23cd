import { useState } from "preact/hooks";
import type { Recoverable } from "../account/refused-texts";
import { useSession } from "../account/session";
import { Dialog } from "../ui/dialog";
import { messageTime } from "../ui/times";
import { copyText, toastError } from "../ui/toasts";

export function RefusedItem({ kept }: { kept: Recoverable }) {
  // This may be the only copy, so one stray click must not lose it.
  const [sure, setSure] = useState(false);
  const discard = () => (sure ? void kept.discard().catch(toastError) : setSure(true));
  return (
    <section class="refused" aria-label={`Text refused at ${messageTime(kept.timeMs)}`}>
      <p>
        <b>This text was not saved.</b> {kept.reason}
      </p>
      <pre class="kept-text" tabIndex={0}>
        {kept.text}
      </pre>
      <div class="buttons">
        <time class="note">{messageTime(kept.timeMs)}</time>
        <button
          class={sure ? "button danger" : "button"}
          onClick={discard}
          onBlur={() => setSure(false)}
        >
          {sure ? "Discard for good" : "Discard"}
        </button>
        <button class="button primary" onClick={() => copyText(kept.text)}>
          Copy text
        </button>
      </div>
    </section>
  );
}

export function RefusedDialog() {
  const all = useSession().refused.all.value;
  return (
    <Dialog title="Unsaved text">
      {all.map((kept) => (
        <RefusedItem key={kept.id} kept={kept} />
      ))}
      {all.length === 0 && <p class="note">There is none left.</p>}
    </Dialog>
  );
}
