import { useEffect, useRef, useState } from "preact/hooks";
import { type Conversation, type Erasure, type ErasureState, HttpError } from "../../client";
import { useSession } from "../account/session";
import { navigate } from "../shell/route";
import { closeDialog, Dialog, DialogForm } from "../ui/dialog";
import { describe, isUnanswered } from "../ui/explanations";
import { toast } from "../ui/toasts";

export const REFRESH_MS = 5000;
export const ERASED = "This conversation has been erased.";
const CONFIRMATION = "erase";

const STATES: Readonly<Record<ErasureState, string>> = {
  ready: "will erase it",
  may_keep: "may have to keep it, out of its users' sight",
  pending: "has not answered",
  kept: "keeps it, out of its users' sight",
  erasing: "has dropped it, and is cleaning its disks",
  erased: "has erased it",
  unsupported: "runs an older release, and keeps it until it upgrades",
};

export function Domains({ domains, isAfter }: { domains: Erasure["domains"]; isAfter: boolean }) {
  return (
    <ul aria-label="Servers" style={{ listStyle: "none" }}>
      {Object.entries(domains).map(([domain, state]) => (
        <li key={domain}>
          <b>{domain}</b> {isAfter && state === "pending" ? "has not done so yet" : STATES[state]}
        </li>
      ))}
    </ul>
  );
}

export function EraseDialog({ conversation }: { conversation: Conversation }) {
  const { api, client, inbox } = useSession();
  const { id, version } = conversation;
  const [outlook, setOutlook] = useState<Erasure>();
  const [error, setError] = useState<string>();
  const [isBusy, setBusy] = useState(false);
  const [keepsPresent, setKeepsPresent] = useState(true);
  /** The same name finishes the same copy, until the conversation has moved on from it. */
  const name = useRef<string>(undefined);
  const erase = async () => {
    name.current ??= client.newName();
    const successor = keepsPresent
      ? await api.successor(id, undefined, name.current, name.current)
      : undefined;
    await api.erase(id, successor);
    return successor;
  };
  useEffect(() => {
    api.erasure(id).then(setOutlook, (failure: unknown) => setError(describe(failure)));
  }, [api, id]);
  const submit = (field: (name: string) => string) => {
    if (field("confirmation").trim().toLowerCase() !== CONFIRMATION) {
      setError(`Type “${CONFIRMATION}” to confirm.`);
    } else if (!isBusy) {
      setBusy(true);
      erase().then(
        (successor) => {
          inbox.drop(id);
          closeDialog();
          if (successor) toast("This is the new conversation. The old one is erased.");
          if (successor) navigate({ conversation: successor });
        },
        (failure: unknown) => {
          if (!isUnanswered(failure)) name.current = undefined;
          setBusy(false);
          setError(describe(failure));
        },
      );
    }
  };
  return (
    <Dialog title="Erase this conversation?">
      <DialogForm action={isBusy ? "Erasing…" : "Erase"} danger error={error} onSubmit={submit}>
        <p>
          Everyone loses{" "}
          {keepsPresent ? "all that was ever deleted from it" : "its messages, its files"} and the
          playback of all {version.toLocaleString()} versions. <b>This cannot be undone.</b>
        </p>
        <label class="choice">
          <input
            type="checkbox"
            checked={keepsPresent}
            onChange={({ currentTarget }) => setKeepsPresent(currentTarget.checked)}
          />
          Keep the present text and files, in a new conversation with the same people
        </label>
        {outlook && <Domains domains={outlook.domains} isAfter={outlook.erased} />}
        <p class="note">
          Exports, earlier backups, private replies and whatever people have copied stay. If a
          password was here, change it.
        </p>
        <label>
          Type “{CONFIRMATION}” to confirm
          <input name="confirmation" autocomplete="off" />
        </label>
      </DialogForm>
    </Dialog>
  );
}

/** Tells an owner of an erased conversation how each domain stands. Others are shown nothing. */
export function ErasureReport({ id }: { id: string }) {
  const { api } = useSession();
  const [erasure, setErasure] = useState<Erasure>();
  useEffect(() => {
    let timer: ReturnType<typeof setTimeout> | undefined;
    let isWanted = true;
    const look = async () => {
      try {
        const now = await api.erasure(id);
        if (isWanted) setErasure(now);
        if (Object.values(now.domains).every((state) => state === "erased")) return;
      } catch (failure) {
        if (failure instanceof HttpError && failure.status === 404) return;
      }
      if (isWanted) timer = setTimeout(() => void look(), REFRESH_MS);
    };
    setErasure(undefined);
    void look();
    return () => {
      isWanted = false;
      clearTimeout(timer);
    };
  }, [api, id]);
  return erasure ? (
    <div class="notice info">
      <p>{erasure.by === "operator" ? "Its host's operator" : erasure.by} erased it.</p>
      <Domains domains={erasure.domains} isAfter />
    </div>
  ) : null;
}
