import { useEffect, useState } from "preact/hooks";
import type { Conversation, MessageChoice, MessageErasure } from "../../client";
import { useSession } from "../account/session";
import { closeDialog, Dialog, DialogForm } from "../ui/dialog";
import { describe } from "../ui/explanations";
import { Domains, REFRESH_MS } from "./erasure";

const DELETED = "deleted";

function counted(count: number): string {
  return count === 1 ? "1 message" : `${count.toLocaleString()} messages`;
}

/** Erases one message, or without one, a person's or those that have been deleted. */
export function EraseMessagesDialog({
  conversation,
  message,
}: {
  conversation: Conversation;
  message?: number;
}) {
  const { api, address } = useSession();
  const { id, document } = conversation;
  const isOwner = document?.participants.get(address) === "owner";
  const [whose, setWhose] = useState(DELETED);
  const [report, setReport] = useState<MessageErasure>();
  const [error, setError] = useState<string>();
  const [erasures, setErasures] = useState(0);
  const [isBusy, setBusy] = useState(false);
  const deleted: MessageChoice = isOwner ? { deleted: true } : { author: address, deleted: true };
  const several = whose === DELETED ? deleted : { author: whose };
  const choice = message === undefined ? several : { messages: [message] };

  useEffect(() => {
    let timer: ReturnType<typeof setTimeout> | undefined;
    let isWanted = true;
    const look = async () => {
      try {
        const now = await api.messageErasure(id, choice);
        if (isWanted) setReport(now);
        const isFinal = Object.values(now.domains).every((state) => state === "erased");
        if (isWanted && now.erasable === 0 && !isFinal)
          timer = setTimeout(() => void look(), REFRESH_MS);
      } catch (failure) {
        if (isWanted) setError(describe(failure));
      }
    };
    void look();
    return () => {
      isWanted = false;
      clearTimeout(timer);
    };
  }, [api, id, JSON.stringify(choice), erasures]);

  const isDone = report?.erasable === 0;
  const submit = () => {
    if (isDone) closeDialog();
    // Nobody confirms before they have been told how much goes.
    if (isDone || isBusy || !report) return;
    setBusy(true);
    setError(undefined);
    api
      .eraseMessages(id, choice)
      .then(
        (after) => {
          setReport(after);
          setErasures(erasures + 1);
        },
        (failure: unknown) => setError(describe(failure)),
      )
      .finally(() => setBusy(false));
  };
  const authors = isOwner
    ? [...new Set(document.messages.map(({ author }) => author))].sort()
    : [address];
  const action = isBusy ? "Erasing…" : "Erase";
  return (
    <Dialog title={message === undefined ? "Erase messages" : "Erase this message?"}>
      <DialogForm
        action={isDone ? "Done" : action}
        danger={!isDone}
        error={error}
        onSubmit={submit}
      >
        {message === undefined && (
          <label>
            Which
            <select
              value={whose}
              disabled={isBusy}
              onChange={({ currentTarget }) => {
                setReport(undefined);
                setError(undefined);
                setWhose(currentTarget.value);
              }}
            >
              <option value={DELETED}>
                {isOwner ? "All deleted messages" : "My deleted messages"}
              </option>
              {authors.map((author) => (
                <option key={author} value={author}>
                  All messages by {author}
                </option>
              ))}
            </select>
          </label>
        )}
        <div role="status">
          {report ? <Outcome report={report} /> : !error && "Asking the host…"}
        </div>
        {report && <Domains domains={report.domains} isAfter={isDone} />}
        <p class="note">
          Exports, earlier backups, quotations and whatever people have copied stay. If a password
          was here, change it.
        </p>
      </DialogForm>
    </Dialog>
  );
}

function Outcome({ report: { erased, erasable, forOwners } }: { report: MessageErasure }) {
  const done = erased > 0 ? `Erased: ${counted(erased)}.` : "There is nothing to erase.";
  return (
    <p>
      {erasable > 0 ? (
        <>
          Everyone loses {counted(erasable)}, with all earlier wordings and files. Playback shows
          asterisks instead, and what anyone has written since loses its signature.{" "}
          <b>This cannot be undone.</b>
        </>
      ) : (
        done
      )}
      {forOwners > 0 && ` Only an owner can erase ${counted(forOwners)} more.`}
    </p>
  );
}
