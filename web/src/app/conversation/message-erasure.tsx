import { useEffect, useMemo, useState } from "preact/hooks";
import type {
  Conversation,
  LocalDocument,
  Message,
  MessageChoice,
  MessageErasure,
} from "../../client";
import { useSession } from "../account/session";
import { closeDialog, Dialog, DialogForm } from "../ui/dialog";
import { describe } from "../ui/explanations";
import { Domains, REFRESH_MS } from "./erasure";
import { isGone, plainText } from "./outline";

const DELETED = "deleted";
/** A domain that may keep it does not say whether it has. */
const FINAL_STATES = new Set(["erased", "may_keep"]);
const MOST_OFFERED = 20;
const LABEL_LENGTH = 40;

function counted(count: number): string {
  return count === 1 ? "1 message" : `${count.toLocaleString()} messages`;
}

/** The messages that are still there, and have lost words. The last to be changed comes first. */
function shortenedIn(document: LocalDocument | undefined, author: string | undefined): Message[] {
  const changedMs = (message: Message) => Math.max(message.timeMs, message.changedMs);
  return (document?.messages ?? [])
    .filter((it) => (author ?? it.author) === it.author && !isGone(it))
    .filter(({ runs }) => runs.some(({ deleted }) => deleted > 0))
    .sort((a, b) => changedMs(b) - changedMs(a))
    .slice(0, MOST_OFFERED);
}

function labelOf(message: Message): string {
  const letters = [...plainText(message)];
  const start = letters.slice(0, LABEL_LENGTH).join("") + (letters[LABEL_LENGTH] ? "…" : "");
  return `${start ? `“${start}”` : "An empty message"} by ${message.author}`;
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
  const [isRefused, setRefused] = useState(false);
  /** The version of the count that was confirmed, once all of that is erased. */
  const [confirmed, setConfirmed] = useState<number>();
  const shortened = useMemo(() => shortenedIn(document, isOwner ? undefined : address), [document]);
  const one = message ?? shortened.find((it) => String(it.id) === whose)?.id;
  const deleted: MessageChoice = isOwner ? { deleted: true } : { author: address, deleted: true };
  const several = whose === DELETED ? deleted : { author: whose };
  const choice = one === undefined ? { ...several, version: confirmed } : { messages: [one] };

  useEffect(() => {
    let timer: ReturnType<typeof setTimeout> | undefined;
    let isWanted = true;
    const look = async () => {
      try {
        const now = await api.messageErasure(id, choice);
        if (isWanted) setReport(now);
        const isFinal = Object.values(now.domains).every((state) => FINAL_STATES.has(state));
        if (isWanted && now.erasable === 0 && !isFinal)
          timer = setTimeout(() => void look(), REFRESH_MS);
      } catch (failure) {
        if (isWanted) setError(describe(failure));
        if (isWanted) setRefused(true);
      }
    };
    setRefused(false);
    void look();
    return () => {
      isWanted = false;
      clearTimeout(timer);
    };
  }, [api, id, JSON.stringify(choice), erasures]);

  const erase = async (shown: MessageErasure) => {
    // One message is still that message, whatever is typed into it meanwhile.
    const version = one === undefined ? shown.asOf : undefined;
    // A host of 0.6.0 erases all that meets the conditions by then.
    if (one === undefined && version === undefined) {
      const now = await api.messageErasure(id, choice);
      if (now.erasable > shown.erasable) {
        setReport(now);
        setError("There are more by now, so nothing was erased.");
        return;
      }
    }
    const after = await api.eraseMessages(id, { ...choice, version });
    const { changed = 0 } = after;
    if (changed > 0) setError(`Left, since someone typed there meanwhile: ${counted(changed)}.`);
    setReport(changed > 0 ? undefined : after);
    setConfirmed(changed > 0 ? undefined : version);
    setErasures(erasures + 1);
  };
  const isDone = report ? report.erasable === 0 : isRefused;
  const submit = () => {
    if (isDone) closeDialog();
    // Nobody confirms before they have been told how much goes.
    if (isDone || isBusy || !report) return;
    setBusy(true);
    setError(undefined);
    erase(report)
      .catch((failure: unknown) => setError(describe(failure)))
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
                setConfirmed(undefined);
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
              {shortened.length > 0 && (
                <optgroup label="One message, with the words that were deleted from it">
                  {shortened.map((it) => (
                    <option key={it.id} value={it.id}>
                      {labelOf(it)}
                    </option>
                  ))}
                </optgroup>
              )}
            </select>
          </label>
        )}
        <div role="status">
          {report ? <Outcome report={report} /> : !error && "Asking the host…"}
        </div>
        {message === undefined && whose === DELETED && shortened.length > 0 && (
          <p>
            <b>Words that were deleted from a message that is still here stay in its history.</b> To
            erase those, choose that message above, or use its own menu.
          </p>
        )}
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
  const done = erased > 0 ? `Erased: ${counted(erased)}.` : "There is no such message.";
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
