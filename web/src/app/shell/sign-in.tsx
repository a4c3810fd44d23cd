import { useEffect, useState } from "preact/hooks";
import { HttpApi } from "../../client";
import { accounts, addAccount, currentAddress, switchTo } from "../account/accounts";
import { Address, Avatar } from "../ui/controls";
import { FormError, submitted } from "../ui/dialog";
import { describe } from "../ui/toasts";

const api = new HttpApi(() => [location.origin]);

export function SignIn() {
  const [domain, setDomain] = useState("");
  const [error, setError] = useState<string>();
  const [busy, setBusy] = useState(false);
  useEffect(
    () =>
      void api.server().then(
        (server) => setDomain(server.domain),
        () => undefined,
      ),
    [],
  );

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
          {currentAddress.value
            ? "You are signed out."
            : "Live conversations across organisations."}
        </p>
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
    </main>
  );
}
