import type { Session } from "../account/session";
import { askAfreshNextTime } from "../account/sign-on";
import { worstOf } from "../account/typing-state";
import { uploads } from "../files/uploads";
import { closeDialog, Dialog, DialogForm, openDialog } from "../ui/dialog";
import { copyText } from "../ui/toasts";
import { navigate } from "./route";

/** Asks first if any tab has typing or a file of this account that its server lacks, or that was refused. */
export function signOut(session: Session): void {
  const { typing, refused } = session;
  if (worstOf(typing.all.value).unsent || hasFiles(session) || refused.onDevice.value.length > 0)
    openDialog(<SignOutDialog session={session} />);
  else finish(session);
}

function hasFiles({ typing }: Session): boolean {
  return typing.all.value.some(({ place }) => place === "uploading" || place === "unadded");
}

function finish(session: Session): void {
  closeDialog();
  session.signOut();
  askAfreshNextTime();
  navigate({});
}

function SignOutDialog({ session }: { session: Session }) {
  const { typing, store, refused } = session;
  const { place, unsent } = worstOf(typing.all.value);
  const hasRefused = refused.onDevice.value.length > 0;
  const notStored = store.failed && typing.atRisk;
  const text = notStored ? store.text() : "";
  const copy = (
    <button type="button" class="button" onClick={() => copyText(text)}>
      Copy text
    </button>
  );
  return (
    <Dialog title="Sign out now?">
      <DialogForm action="Sign out" danger extra={text && copy} onSubmit={() => finish(session)}>
        {notStored || place === "tab" ? (
          <p>
            This browser could not store some of your typing, so it is only in{" "}
            {notStored ? "this" : "another"} tab. It is lost if that tab is closed or reloaded
            before you have signed in again.
          </p>
        ) : (
          unsent && (
            <p>
              Some of your typing has not reached your server. It stays on this device, and is sent
              when you sign in here again.
            </p>
          )
        )}
        {text && (
          <pre class="kept-text" tabIndex={0}>
            {text}
          </pre>
        )}
        {hasRefused && (
          <p>Some of your text was refused. Once you sign in again, it is under Unsaved text.</p>
        )}
        {hasFiles(session) && (
          <p>
            A file has not been added yet.{" "}
            {uploads.value.every(({ isStored }) => isStored.value)
              ? "It stays on this device, and can be sent when you sign in here again."
              : "It is lost unless you keep its tab open, sign in there again and try again."}
          </p>
        )}
        {!unsent && !hasRefused && !hasFiles(session) && (
          <p>Your server has all your typing now.</p>
        )}
      </DialogForm>
    </Dialog>
  );
}
