import { useEffect, useState } from "preact/hooks";
import { loadProfile, profile } from "../account/names";
import { useSession } from "../account/session";
import { closeDialog, Dialog, DialogForm } from "../ui/dialog";
import { describe } from "../ui/explanations";

export function NameDialog() {
  const { api } = useSession();
  const [error, setError] = useState<string>();
  useEffect(() => void loadProfile(api), []);
  const submit = (field: (name: string) => string) =>
    void api
      .rename(field("name"))
      .then(() => loadProfile(api))
      .then(closeDialog, (failure: unknown) => setError(describe(failure)));
  return (
    <Dialog title="Your name">
      <DialogForm action="Save" error={error} onSubmit={submit}>
        <label>
          Name
          <input
            name="name"
            defaultValue={profile.value?.name}
            maxLength={100}
            autocomplete="name"
            autofocus
          />
        </label>
        <p class="note">
          It is shown with your address, in your organisation and in your conversations.
        </p>
      </DialogForm>
    </Dialog>
  );
}
