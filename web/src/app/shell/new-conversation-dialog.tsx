import { useEffect, useRef, useState } from "preact/hooks";
import { useSession } from "../account/session";
import { findMistake, HISTORY_HIDDEN, parseAddresses } from "../conversation/addresses";
import { PeopleField } from "../conversation/people-field";
import { closeDialog, Dialog, DialogForm } from "../ui/dialog";
import { navigate } from "./route";

export function NewConversationDialog() {
  const session = useSession();
  const [error, setError] = useState<string>();
  // Only the last press counts, and none once the dialog has closed.
  const presses = useRef(0);
  useEffect(
    () => () => {
      presses.current++;
    },
    [],
  );
  const submit = async (field: (name: string) => string) => {
    const press = ++presses.current;
    const { addresses, error } = parseAddresses(field("people"));
    const mistake = error ?? (await findMistake(session, addresses));
    setError(mistake);
    if (mistake || press !== presses.current) return;
    const conversation = session.startConversation(addresses, { title: field("title").trim() });
    closeDialog();
    navigate({ conversation: conversation.id });
  };
  return (
    <Dialog title="New conversation">
      <DialogForm action="Start" error={error} onSubmit={(field) => void submit(field)}>
        <label>
          Title
          <input name="title" maxLength={200} autocomplete="off" required autofocus />
        </label>
        <PeopleField
          label="People, from any organisation"
          known={session.inbox.people().filter((address) => address !== session.address)}
          isIn={(address) => address === session.address}
        />
        <p class="note">{HISTORY_HIDDEN}</p>
      </DialogForm>
    </Dialog>
  );
}
