import { useState } from "preact/hooks";
import type { Message } from "../../client";
import { navigate } from "../shell/route";
import { closeDialog, Dialog, DialogForm } from "../ui/dialog";
import { titleOf } from "../ui/names";
import { parseAddresses } from "./addresses";
import { mayTakePart } from "./groups";
import { PeopleField } from "./people-field";
import type { Stage } from "./stage";

const MAX_TITLE_CHARS = 200;

/** A private reply is a conversation of its own that names its parent. The parent never names it. */
export function PrivateReplyDialog({ stage, message }: { stage: Stage; message: Message }) {
  const { session, document, conversation } = stage;
  const [error, setError] = useState<string>();
  const submit = (field: (name: string) => string) => {
    const { addresses, error } = parseAddresses(field("people"));
    const outsider = addresses.find(
      (address) => !mayTakePart([...document.participants.keys()], address),
    );
    setError(error ?? (outsider && `${outsider} is not in this conversation.`));
    if (error || outsider || !conversation) return;
    const title = [...titleOf(document.attributes.get("title"))].slice(0, MAX_TITLE_CHARS).join("");
    const reply = session.startConversation(addresses, {
      title: `Re: ${title}`,
      parent: `${conversation.id}#${message.id}`,
    });
    closeDialog();
    navigate({ conversation: reply.id });
  };
  return (
    <Dialog title="Reply privately">
      <DialogForm action="Start private reply" error={error} onSubmit={submit}>
        <PeopleField
          label="With"
          known={[...stage.participants()].filter((address) => address !== session.address)}
          initial={message.author === session.address ? "" : `${message.author}, `}
          required
          autofocus
        />
        <p class="note">
          Only these people and their servers receive it. Nobody else can tell that it exists.
        </p>
      </DialogForm>
    </Dialog>
  );
}
