import { useState } from "preact/hooks";
import { useSession } from "../account/session";
import { closeDialog, Dialog, DialogForm } from "../ui/dialog";
import { describe, isUnanswered } from "../ui/explanations";
import { toast } from "../ui/toasts";

const LEAST_LENGTH = 8;
const UNANSWERED =
  "Your server did not answer, so the password may have changed. Press Change again to make sure.";

export function PasswordDialog() {
  const { address, api } = useSession();
  const [error, setError] = useState<string>();
  const [busy, setBusy] = useState(false);
  const submit = (field: (name: string) => string) => {
    const mistyped = field("new") !== field("again");
    setError(mistyped ? "The two new passwords differ." : undefined);
    if (mistyped || busy) return;
    setBusy(true);
    api
      .changePassword(field("current"), field("new"))
      .then(() => {
        closeDialog();
        toast("Your password is changed.");
      })
      .catch((failure: unknown) => setError(isUnanswered(failure) ? UNANSWERED : describe(failure)))
      .finally(() => setBusy(false));
  };
  return (
    <Dialog title="Change password">
      <DialogForm action={busy ? "Changing…" : "Change"} error={error} onSubmit={submit}>
        {/* Tells a password manager which of its entries to update. */}
        <input value={address} autocomplete="username" readOnly hidden />
        <label>
          Current password
          <input
            name="current"
            type="password"
            autocomplete="current-password"
            required
            autofocus
          />
        </label>
        <label>
          New password
          <input
            name="new"
            type="password"
            autocomplete="new-password"
            minLength={LEAST_LENGTH}
            required
          />
        </label>
        <label>
          New password again
          <input name="again" type="password" autocomplete="new-password" required />
        </label>
        <p class="note">
          This signs out your other browsers, and ends your programs’ tokens and your hooks.
        </p>
      </DialogForm>
    </Dialog>
  );
}
