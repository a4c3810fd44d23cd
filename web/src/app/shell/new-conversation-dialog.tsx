import { useState } from "preact/hooks";
import { useSession } from "../account/session";
import { HISTORY_WARNING, parseAddresses } from "../conversation/addresses";
import { closeDialog, Dialog, DialogForm } from "../ui/dialog";
import { navigate } from "./route";

export function NewConversationDialog() {
  const session = useSession();
  const [error, setError] = useState<string>();
  const submit = (field: (name: string) => string) => {
    const { addresses, error } = parseAddresses(field("people"), session.address);
    setError(error);
    if (error) return;
    const conversation = session.startConversation(addresses, { title: field("title").trim() });
    closeDialog();
    navigate({ conversation: conversation.id });
  };
  return (
    <Dialog title="New conversation">
      <DialogForm action="Start" error={error} onSubmit={submit}>
        <label>
          Title
          <input name="title" maxLength={200} autocomplete="off" required autofocus />
        </label>
        <label>
          People, from any organisation
          <input
            name="people"
            placeholder="name@example.org, another@example.com"
            autocapitalize="off"
            autocomplete="off"
            spellcheck={false}
          />
        </label>
        <p class="note">{HISTORY_WARNING}</p>
      </DialogForm>
    </Dialog>
  );
}
