import type { Recoverable } from "../account/refused-texts";
import { useSession } from "../account/session";
import { Dialog } from "../ui/dialog";
import { messageTime } from "../ui/times";
import { copyText, toastError } from "../ui/toasts";

export function RefusedItem({ kept }: { kept: Recoverable }) {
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
        <button class="button" onClick={() => void kept.discard().catch(toastError)}>
          Discard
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
