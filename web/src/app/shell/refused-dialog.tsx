import { useState } from "preact/hooks";
import type { Refused } from "../account/refused-texts";
import { useSession } from "../account/session";
import { onFirstClick } from "../ui/controls";
import { Dialog } from "../ui/dialog";
import { explainRefusal } from "../ui/explanations";
import { messageTime } from "../ui/times";
import { toastError } from "../ui/toasts";
import { ConversationLink } from "./held-dialog";
import { KeptText } from "./kept-text";

export function RefusedItem({ kept }: { kept: Refused }) {
  const { refused } = useSession();
  // This may be the only copy, so one stray click must not lose it.
  const [sure, setSure] = useState(false);
  const discard = () => (sure ? void refused.discard(kept).catch(toastError) : setSure(true));
  const { text, undone = [] } = kept;
  const changes = undone.length > 0 && (
    <>
      {text && <p>Nor were these changes:</p>}
      <ul tabIndex={0}>
        {undone.map((change) => (
          <li key={change}>{change}</li>
        ))}
      </ul>
    </>
  );
  return (
    <section class="refused" aria-label={`Text refused at ${messageTime(kept.timeMs)}`}>
      <p>
        <b>{text ? "This text was not saved." : "These changes were not saved."}</b>{" "}
        {explainRefusal(kept.reason)}
        {undone.length > 1 && Boolean(kept.alike?.length) && " The others were refused likewise."}
      </p>
      <KeptText conversation={kept.conversation} text={text} below={changes}>
        <time class="note">{messageTime(kept.timeMs)}</time>
        <button
          class={sure ? "button danger" : "button"}
          onClick={onFirstClick(discard)}
          onBlur={() => setSure(false)}
        >
          {sure ? "Discard for good" : "Discard"}
        </button>
      </KeptText>
    </section>
  );
}

export function RefusedDialog() {
  const { refused } = useSession();
  const all = refused.all.value;
  return (
    <Dialog title="Unsaved text">
      {all.map((kept) => (
        <div key={kept.id}>
          <ConversationLink id={kept.conversation} />
          <RefusedItem kept={kept} />
        </div>
      ))}
      {refused.more.value && (
        <p class="note">Your server keeps more. It appears once you have discarded these.</p>
      )}
      {all.length === 0 && <p class="note">There is none left.</p>}
    </Dialog>
  );
}
