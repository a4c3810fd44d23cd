import { useEffect, useState } from "preact/hooks";
import { HttpApi } from "../../client";
import { accounts, addAccount, currentAddress, switchTo } from "../account/accounts";
import { knownNodes, rememberNodes } from "../account/nodes";
import { unconfirmedSignOuts } from "../account/sign-outs";
import { Address, Avatar } from "../ui/controls";
import { FormError, submitted } from "../ui/dialog";
import { describe } from "../ui/explanations";
import { Toasts } from "../ui/toasts";
import { LeftTyping } from "./left-typing";

const api = new HttpApi(knownNodes);

export function SignIn() {
  const [domain, setDomain] = useState("");
  const [error, setError] = useState<string>();
  const [busy, setBusy] = useState(false);
  useEffect(
    () =>
      void api.server().then(
        (server) => {
          setDomain(server.domain);
          if (knownNodes().length === 1) rememberNodes([location.origin, ...server.nodes]);
        },
        () => undefined,
      ),
    [],
  );

  const unconfirmed = unconfirmedSignOuts.value.map(({ address }) => address);
  const listed = new Intl.ListFormat("en").format(new Set(unconfirmed));

  const submit = submitted((field) => {
    const [name = "", home = domain] = field("name").trim().toLowerCase().split("@");
    const elsewhere = domain !== "" && home !== domain;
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
        <FormError error={error} />
        <button class="button primary">{busy ? "Signing in…" : "Sign in"}</button>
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
