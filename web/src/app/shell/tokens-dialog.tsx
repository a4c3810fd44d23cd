import { useEffect, useState } from "preact/hooks";
import type { TokenInfo } from "../../client";
import { useSession } from "../account/session";
import { Dialog, FormError, submitted } from "../ui/dialog";
import { messageTime } from "../ui/times";
import { copyText, describe } from "../ui/toasts";

export function TokensDialog() {
  const { api } = useSession();
  const [tokens, setTokens] = useState<readonly TokenInfo[]>([]);
  const [issued, setIssued] = useState<string>();
  const [error, setError] = useState<string>();
  const reloadAfter = (call?: Promise<unknown>) => {
    setError(undefined);
    Promise.resolve(call)
      .then(() => api.tokens())
      .then(setTokens, (failure: unknown) => setError(describe(failure)));
  };
  useEffect(() => reloadAfter(), []);
  const issue = submitted((field, form) => {
    reloadAfter(api.issueToken(field("label")).then(setIssued));
    form.reset();
  });
  return (
    <Dialog title="Tokens and sign-ins">
      <p class="note">
        A token lets a program, such as an alert bot, do all that you can. Revoking a sign-in signs
        that browser out.
      </p>
      <form class="inline-fields" onSubmit={issue}>
        <input
          name="label"
          aria-label="What the token is for"
          placeholder="What is it for?"
          maxLength={80}
          autocomplete="off"
          required
          autofocus
        />
        <button class="button primary">Create token</button>
      </form>
      <FormError error={error} />
      {issued && (
        <div class="notice info">
          <b>Copy it now.</b> It is not shown again.
          <pre class="kept-text">{issued}</pre>
          <button class="button" onClick={() => copyText(issued)}>
            Copy token
          </button>
        </div>
      )}
      <ul class="people" aria-label="Tokens">
        {tokens
          .toSorted((a, b) => b.createdMs - a.createdMs)
          .map(({ id, label, createdMs, current }) => (
            <li key={id}>
              <span class="grow">
                {label}{" "}
                <small>
                  {messageTime(createdMs)}
                  {current && " · This browser"}
                </small>
              </span>
              <button
                class="button"
                aria-label={`Revoke ${label}`}
                onClick={() => reloadAfter(api.revokeToken(id))}
              >
                Revoke
              </button>
            </li>
          ))}
      </ul>
    </Dialog>
  );
}
