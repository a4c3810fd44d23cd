import { SquarePen } from "lucide-preact";
import { useEffect, useState } from "preact/hooks";
import type { Credentials } from "../../client";
import { accounts, currentAddress } from "../account/accounts";
import { Session, SessionContext } from "../account/session";
import { homecoming } from "../account/sign-on";
import { ConversationPage } from "../conversation/conversation-page";
import { keepSendingFiles } from "../conversation/left-files";
import { PlaybackPage } from "../conversation/playback-page";
import { UploadList } from "../files/upload-list";
import { closeDialog, DialogOutlet, openDialog } from "../ui/dialog";
import { describe } from "../ui/explanations";
import { Toasts } from "../ui/toasts";
import { NewConversationDialog } from "./new-conversation-dialog";
import { unreadConversations } from "./page-title";
import { route } from "./route";
import { handlePageKey } from "./shortcuts";
import { Sidebar } from "./sidebar";
import { SignIn } from "./sign-in";

export function App() {
  const credentials = accounts.value.find(({ address }) => address === currentAddress.value);
  if (homecoming.value.waiting) return <main class="empty late">Signing in…</main>;
  return credentials ? <SignedIn key={credentials.token} credentials={credentials} /> : <SignIn />;
}

function SignedIn({ credentials }: { credentials: Credentials }) {
  const [session, setSession] = useState<Session>();
  const [error, setError] = useState<string>();
  useEffect(() => {
    const starting = Session.start(credentials);
    starting.then(setSession, (failure: unknown) => setError(describe(failure)));
    addEventListener("keydown", handlePageKey);
    addEventListener("hashchange", closeDialog);
    return () => {
      removeEventListener("hashchange", closeDialog);
      removeEventListener("keydown", handlePageKey);
      closeDialog();
      unreadConversations.value = 0;
      starting.then(
        (started) => started.close(),
        () => undefined,
      );
    };
  }, []);
  useEffect(() => session && keepSendingFiles(session), [session]);

  if (error)
    return (
      <main class="empty">
        Lattice needs HTTPS and this browser’s storage, to keep your typing safe. {error}
      </main>
    );
  if (!session) return null;
  const { conversation, history } = route.value;
  return (
    <SessionContext.Provider value={session}>
      <div class={conversation ? "app reading" : "app"}>
        <Sidebar />
        <main>
          {!conversation && <Welcome />}
          {conversation && history && <PlaybackPage key={conversation} id={conversation} />}
          {conversation && !history && (
            <ConversationPage key={conversation} id={conversation} route={route.value} />
          )}
          <UploadList session={session} />
        </main>
      </div>
      <DialogOutlet />
      <Toasts />
    </SessionContext.Provider>
  );
}

function Welcome() {
  return (
    <div class="empty">
      <h1>Work it out together</h1>
      <p>
        Everyone sees each keystroke and can edit any message, whichever organisation’s server they
        use.
      </p>
      <button class="button primary" onClick={() => openDialog(<NewConversationDialog />)}>
        <SquarePen /> Start a conversation
      </button>
    </div>
  );
}
