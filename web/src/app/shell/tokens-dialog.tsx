import { useEffect, useRef, useState } from "preact/hooks";
import { newSecret, type TokenInfo, type TokenLimits } from "../../client";
import { useSession } from "../account/session";
import { onFirstClick } from "../ui/controls";
import { Dialog, FormError, submitted } from "../ui/dialog";
import { describe } from "../ui/explanations";
import { fullTime, messageTime } from "../ui/times";
import { copyText } from "../ui/toasts";
import { describeLimits, LimitFields, limitsIn } from "./token-limits";

export function TokensDialog() {
  const { api, address } = useSession();
  const [tokens, setTokens] = useState<readonly TokenInfo[]>([]);
  const [issued, setIssued] = useState<{ token: string; label: string; limits: TokenLimits }>();
  const [error, setError] = useState<string>();
  // A revoked token keeps its row, so that no other moves under the pointer.
  const [revoked, setRevoked] = useState<readonly TokenInfo[]>([]);
  // Kept until a token has been shown, so that trying again cannot make a second.
  const attempt = useRef<{ choice: string; secret: string; limits: TokenLimits } | undefined>(
    undefined,
  );
  const reloadAfter = (call?: Promise<unknown>) => {
    setError(undefined);
    Promise.resolve(call)
      .then(() => api.tokens())
      .then(setTokens, (failure: unknown) => setError(describe(failure)));
  };
  useEffect(() => reloadAfter(), []);
  const checkRole = async ({ access, conversation }: TokenLimits) => {
    if (access !== "hook" || !conversation) return;
    const { participants } = await api.participants(conversation);
    if (participants.some((it) => it.address === address && it.role === "reader"))
      throw new Error("A hook posts as you, and you can only read this conversation.");
  };
  const issue = submitted((field, form) => {
    const choice = `${field("scope")} ${field("days")}`;
    if (attempt.current?.choice !== choice)
      attempt.current = { choice, secret: newSecret(), limits: limitsIn(field) };
    const { secret, limits } = attempt.current;
    reloadAfter(
      checkRole(limits)
        .then(() => api.issueToken(field("label"), secret, limits))
        .then((token) => {
          attempt.current = undefined;
          setIssued({ token, label: field("label"), limits });
          form.reset();
        }),
    );
  });
  const revoke = (token: TokenInfo) => {
    // It may be the one that was made from this secret and never shown.
    attempt.current = undefined;
    reloadAfter(api.revokeToken(token.id).then(() => setRevoked((earlier) => [...earlier, token])));
  };
  const listed = new Map([...tokens, ...revoked].map((token) => [token.id, token]));
  const newestFirst = [...listed.values()].sort(
    (a, b) => b.createdMs - a.createdMs || a.id.localeCompare(b.id),
  );
  const isRevoked = (label: string) =>
    revoked.some((it) => it === newestFirst.find((token) => token.label === label));
  return (
    <Dialog title="Tokens and sign-ins">
      <p class="note">
        A token lets a program, such as an alert bot, act as you. Revoking a sign-in signs that
        browser out.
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
        <LimitFields />
        <button class="button primary">Create token</button>
      </form>
      <FormError error={error} />
      {issued && !isRevoked(issued.label) && <Issued {...issued} />}
      <ul class="people" aria-label="Tokens">
        {newestFirst.map((token) => (
          <li key={token.id}>
            <span class="grow">
              {token.label}{" "}
              <small>
                {messageTime(token.createdMs)}
                {describeLimits(token)}
                {token.expiresMs && ` · Ends ${fullTime(token.expiresMs)}`}
                {token.current && " · This browser"}
              </small>
            </span>
            {revoked.includes(token) ? (
              <span class="note">Revoked</span>
            ) : (
              <button
                class="button"
                aria-label={`Revoke ${token.label}`}
                onClick={onFirstClick(() => revoke(token))}
              >
                Revoke
              </button>
            )}
          </li>
        ))}
      </ul>
    </Dialog>
  );
}

function Issued({ token, limits }: { token: string; limits: TokenLimits }) {
  const isHook = limits.access === "hook";
  const text = isHook
    ? `${location.origin}/v1/conversations/${limits.conversation ?? ""}/hooks/${token}`
    : token;
  return (
    <div class="notice info">
      <b>Copy it now.</b> It is not shown again.
      {isHook && " Give it to any tool that posts to Slack’s webhooks."}
      <pre class="kept-text token">{text}</pre>
      <button class="button" onClick={() => copyText(text)}>
        {isHook ? "Copy address" : "Copy token"}
      </button>
    </div>
  );
}
