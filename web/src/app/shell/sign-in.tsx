import { useEffect, useRef, useState } from "preact/hooks";
import { HttpApi, type ServerInfo } from "../../client";
import { accounts, addAccount, currentAddress, switchTo } from "../account/accounts";
import { knownNodes, rememberNodes } from "../account/nodes";
import { explainSignOn, homecoming, visitProvider } from "../account/sign-on";
import { unconfirmedSignOuts } from "../account/sign-outs";
import { UploadList } from "../files/upload-list";
import { Address, Avatar } from "../ui/controls";
import { FormError, submitted } from "../ui/dialog";
import { describe } from "../ui/explanations";
import { Toasts } from "../ui/toasts";
import { LeftTyping } from "./left-typing";

const api = new HttpApi(knownNodes);

const RETRY_MS = 2000;

/** Keeps asking, since without an answer the page may offer no way in that works. */
function useServer(): ServerInfo | undefined {
  const [server, setServer] = useState<ServerInfo>();
  const [failures, setFailures] = useState(0);
  useEffect(
    () =>
      void api.server().then(
        (answer) => {
          setServer(answer);
          if (knownNodes().length === 1) rememberNodes([location.origin, ...answer.nodes]);
        },
        () => setTimeout(() => setFailures(failures + 1), RETRY_MS),
      ),
    [failures],
  );
  return server;
}

export function SignIn() {
  const { domain = "", provider } = useServer() ?? {};
  const [error, setError] = useState(homecoming.peek().error);
  const [busy, setBusy] = useState(false);
  const providerButton = useRef<HTMLButtonElement>(null);
  useEffect(() => void (homecoming.value = {}), []);
  useEffect(() => {
    if (provider?.passwords === false) providerButton.current?.focus();
  }, [provider]);
  const signOn = () => {
    setError(undefined);
    visitProvider().catch((failure: unknown) => setError(explainSignOn(failure)));
  };

  const unconfirmed = unconfirmedSignOuts.value.map(({ address }) => address);
  const listed = new Intl.ListFormat("en").format(new Set(unconfirmed));

  const submit = submitted((field) => {
    const [name = "", home = ""] = field("name").trim().toLowerCase().split("@");
    const elsewhere = domain !== "" && home !== "" && home !== domain;
    setError(elsewhere ? `This server is ${domain}. Sign in on ${home}’s own server.` : undefined);
    if (elsewhere || busy) return;
    setBusy(true);
    api
      .signIn(name, field("password"))
      .then(addAccount)
      .catch((failure: unknown) => setError(describe(failure)))
      .finally(() => setBusy(false));
  });

  return (
    <main class="sign-in">
      <form class="stack" onSubmit={submit}>
        <img src="/favicon.svg" alt="" width="44" height="44" />
        <h1>Sign in to {domain || "Lattice"}</h1>
        <p class="note">
          {unconfirmed.length > 0
            ? "Signing out…"
            : currentAddress.value
              ? "You are signed out."
              : "Live conversations across organisations."}
        </p>
        {unconfirmed.length > 0 && (
          <p class="notice warning late" role="status">
            <b>The sign-in of {listed} is still valid.</b> Your server has not confirmed its end.
            This browser keeps asking while Lattice is open. You can also revoke it from another
            device.
          </p>
        )}
        <LeftTyping />
        <UploadList />
        {provider && (
          <button ref={providerButton} type="button" class="button primary" onClick={signOn}>
            Sign in with {provider.label}
          </button>
        )}
        {provider && <FormError error={error} />}
        {provider?.passwords && <p class="note or">or with a password</p>}
        {provider?.passwords !== false && (
          <>
            <label>
              Name
              <input
                name="name"
                defaultValue={currentAddress.value}
                autocomplete="username"
                autocapitalize="off"
                spellcheck={false}
                required
                autofocus
              />
            </label>
            <label>
              Password
              <input name="password" type="password" autocomplete="current-password" required />
            </label>
            {!provider && <FormError error={error} />}
            <button class={provider ? "button" : "button primary"}>
              {busy ? "Signing in…" : "Sign in"}
            </button>
          </>
        )}
        {accounts.value.map(({ address }) => (
          <button key={address} type="button" class="button" onClick={() => switchTo(address)}>
            <Avatar address={address} /> Continue as <Address address={address} />
          </button>
        ))}
      </form>
      <Toasts />
    </main>
  );
}
