import { useEffect, useState } from "preact/hooks";
import { domainOf } from "../../client";
import { useSession } from "../account/session";
import { parseBlocked } from "../conversation/addresses";
import { onFirstClick } from "../ui/controls";
import { Dialog, FormError, submitted } from "../ui/dialog";
import { describe } from "../ui/explanations";

/** `offered` are people whom the user may be about to block. */
export function BlocksDialog({ offered = [] }: { offered?: readonly string[] }) {
  const { api, inbox } = useSession();
  const [blocked, setBlocked] = useState<readonly string[]>([]);
  // An unblocked one keeps its row, so that no other moves under the pointer.
  const [rows, setRows] = useState(offered);
  const [error, setError] = useState<string>();
  const show = (latest: readonly string[]) => {
    setBlocked(latest);
    setRows((earlier) => [...new Set([...earlier, ...latest])]);
  };
  const reloadAfter = (call?: Promise<unknown>) => {
    setError(undefined);
    Promise.resolve(call)
      .then(() => api.blocked())
      .then(show, (failure: unknown) => setError(describe(failure)));
  };
  useEffect(() => reloadAfter(), []);
  const add = submitted((field, form) => {
    const parsed = parseBlocked(field("target"), inbox.people().map(domainOf));
    if ("error" in parsed) setError(parsed.error);
    else reloadAfter(api.setBlocked(parsed.target, true).then(() => form.reset()));
  });
  return (
    <Dialog title="Blocked invitations">
      <p class="note">
        If someone blocked adds you to a conversation, you leave it without seeing it. Those that
        you are in already stay as they are.
      </p>
      <form class="inline-fields" onSubmit={add}>
        <input
          name="target"
          aria-label="Address or domain"
          placeholder="name@example.org, or example.org"
          autocapitalize="off"
          autocomplete="off"
          spellcheck={false}
          required
          autofocus
        />
        <button class="button primary">Block</button>
      </form>
      <FormError error={error} />
      <ul class="people" aria-label="Addresses and domains">
        {rows.map((target) => {
          const isBlocked = blocked.includes(target);
          const action = isBlocked ? "Unblock" : "Block";
          return (
            <li key={target}>
              <span class="grow">
                {!target.includes("@") && "Everyone at "}
                {target} <small>{isBlocked ? "Blocked" : "Not blocked"}</small>
              </span>
              <button
                class="button"
                aria-label={`${action} ${target}`}
                onClick={onFirstClick(() => reloadAfter(api.setBlocked(target, !isBlocked)))}
              >
                {action}
              </button>
            </li>
          );
        })}
      </ul>
    </Dialog>
  );
}
