import { useState } from "preact/hooks";
import {
  type Conversation,
  type HttpApi,
  type Restriction,
  restrictionKey,
  RESTRICTIONS,
} from "../../client";
import { useSession } from "../account/session";
import { FormError } from "../ui/dialog";
import { describe } from "../ui/explanations";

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
  on: boolean,
): Promise<string | undefined> {
  try {
    const isSaved = await api.setAttributes(conversation, { [key]: on ? "1" : "" });
    return isSaved ? undefined : "That takes effect when the host has answered.";
  } catch (failure) {
    return describe(failure);
  }
}

/** Lets an owner choose what only owners may do, and tells everyone else. */
export function Restrictions({ conversation }: { conversation: Conversation }) {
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
