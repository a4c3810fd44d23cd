import { type HeldText, hostOf } from "../../client";
import { useSession } from "../account/session";
import { closeDialog, Dialog } from "../ui/dialog";
import { titleOf } from "../ui/names";
import { KeptText } from "./kept-text";
import { hrefOf } from "./route";

/** The texts of one conversation. */
export function HeldItems({ conversation, held }: { conversation: string; held: HeldText[] }) {
  const text = held.map((it) => it.text.trim()).join("\n\n");
  return (
    <section aria-label={`Text held for ${conversation}`}>
      <p>
        <b>What you wrote elsewhere is not saved yet.</b> Your server holds it, and delivers it once{" "}
        {hostOf(conversation)} answers.
      </p>
      <KeptText conversation={conversation} text={text}>
        <SetAside conversation={conversation} />
      </KeptText>
    </section>
  );
}

/** For edits that are held for a host which may never return. */
export function SetAside({ conversation }: { conversation: string }) {
  const { held } = useSession();
  if (held.aside.value.includes(conversation))
    return <span class="note">Set aside: the status of other conversations ignores it.</span>;
  return (
    <button
      type="button"
      class="button"
      title="It stays held, and no longer counts in the status of other conversations."
      onClick={() => held.setAside(conversation)}
    >
      Set aside
    </button>
  );
}

export function ConversationLink({ id }: { id: string }) {
  const entry = useSession().inbox.entry(id);
  return (
    <a href={hrefOf({ conversation: id })} onClick={closeDialog}>
      {entry ? titleOf(entry.title) : id}
    </a>
  );
}

export function HeldDialog() {
  const { held } = useSession();
  const groups = Map.groupBy(held.withText.value, ({ conversation }) => conversation);
  return (
    <Dialog title="Held text">
      {[...groups].map(([conversation, texts]) => (
        <div key={conversation}>
          <ConversationLink id={conversation} />
          <HeldItems conversation={conversation} held={texts} />
        </div>
      ))}
      {held.more.value && (
        <button class="button" onClick={() => held.showMore()}>
          Show more
        </button>
      )}
      {groups.size === 0 && !held.more.value && <p class="note">None is held any more.</p>}
    </Dialog>
  );
}
