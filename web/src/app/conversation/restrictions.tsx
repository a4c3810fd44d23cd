import { useRef, useState } from "preact/hooks";
import {
  type Conversation,
  type HttpApi,
  type Restriction,
  RETENTION,
  restrictionKey,
  RESTRICTIONS,
} from "../../client";
import { useSession } from "../account/session";
import { FormError } from "../ui/dialog";
import { describe } from "../ui/explanations";
import { useLive } from "./use-changes";

const PERIODS = ["7", "30", "90", "365"];

const LABELS: Readonly<Record<Restriction, string>> = {
  invite: "add, change or remove people",
  everyone: "alert with @everyone",
  title: "change the title",
  summary: "pin or unpin the summary",
};

/** By a call, so that a refusal takes no typing with it. Returns what the person must be told. */
export async function setControl(
  api: HttpApi,
  conversation: string,
  key: string,
  on: boolean | string,
): Promise<string | undefined> {
  try {
    const isSaved = await api.setAttributes(conversation, { [key]: on === true ? "1" : on || "" });
    return isSaved ? undefined : "That takes effect when the host has answered.";
  } catch (failure) {
    return describe(failure);
  }
}

/** What owners have chosen, for them to change and for everyone else to know. */
export function Restrictions({ conversation }: { conversation: Conversation }) {
  return (
    <>
      <OwnersOnly conversation={conversation} />
      <Retention conversation={conversation} />
    </>
  );
}

function period(days: string): string {
  return days === "1" ? "1 day" : `${days} days`;
}

function Retention({ conversation }: { conversation: Conversation }) {
  useLive(conversation);
  const { api, address } = useSession();
  const { id, document } = conversation;
  const [error, setError] = useState<string>();
  const [chosen, setChosen] = useState<string>();
  const list = useRef<HTMLSelectElement>(null);
  const days = document?.attributes.get(RETENTION) ?? "";
  if (conversation.access !== "open" || document?.participants.get(address) !== "owner")
    return days ? <p class="note">It is erased after {period(days)} without a change.</p> : null;
  const choices = [...new Set([...PERIODS, days, chosen ?? days])]
    .filter(Boolean)
    .sort((a, b) => +a - +b);
  const wanted = chosen ?? days;
  const save = async () => {
    // The button is about to go.
    list.current?.focus();
    setError(await setControl(api, id, RETENTION, wanted));
  };
  // Once it is saved, the list follows others' choices again.
  if (chosen === days) setChosen(undefined);
  return (
    <details>
      <summary>How long it is kept{days && ` (${period(days)})`}</summary>
      <div class="stack tight">
        <label>
          Erase it for everyone, for good
          <select
            ref={list}
            value={wanted}
            onChange={({ currentTarget }) => setChosen(currentTarget.value)}
          >
            <option value="">Only when someone asks</option>
            {choices.map((choice) => (
              <option key={choice} value={choice}>
                After {period(choice)} without a change
              </option>
            ))}
          </select>
        </label>
        {wanted !== days && (
          <div class="buttons">
            <button class={wanted ? "button danger" : "button"} onClick={() => void save()}>
              {wanted ? `Erase it after ${period(wanted)}` : "Keep it"}
            </button>
          </div>
        )}
        <p class="note">Its host’s operator may have set a shorter period.</p>
        <FormError error={error} />
      </div>
    </details>
  );
}

function OwnersOnly({ conversation }: { conversation: Conversation }) {
  useLive(conversation);
  const { api, address } = useSession();
  const { id, document } = conversation;
  const [wanted, setWanted] = useState<{ what: Restriction; on: boolean }>();
  const [error, setError] = useState<string>();
  const chosen = RESTRICTIONS.filter((what) => document?.attributes.has(restrictionKey(what)));
  if (conversation.access !== "open" || document?.participants.get(address) !== "owner") {
    const all = chosen.map((what) => LABELS[what]).join("; ");
    return all ? <p class="note">Only owners may {all}.</p> : null;
  }
  const choose = async (what: Restriction, on: boolean) => {
    setWanted({ what, on });
    setError(undefined);
    setError(await setControl(api, id, restrictionKey(what), on));
    setWanted(undefined);
  };
  return (
    <details>
      <summary>What only owners may do{chosen.length > 0 && ` (${chosen.length})`}</summary>
      <div class="stack tight">
        {RESTRICTIONS.map((what) => (
          <label key={what} class="choice">
            <input
              type="checkbox"
              checked={wanted?.what === what ? wanted.on : chosen.includes(what)}
              onChange={({ currentTarget }) => void choose(what, currentTarget.checked)}
            />
            Only owners {LABELS[what]}
          </label>
        ))}
        <FormError error={error} />
      </div>
    </details>
  );
}
