import type { ComponentChildren } from "preact";
import { useState } from "preact/hooks";
import type { Conversation } from "../../client";
import { useSession } from "../account/session";
import { FormError } from "../ui/dialog";
import { describe } from "../ui/explanations";
import { participantListOf } from "./absences";
import { HISTORY_HIDDEN, HISTORY_SHARED } from "./addresses";

/**
 * Says what people who are added can read, and lets an owner choose. It goes by the server's word,
 * and until that has come warns of the most that they may see.
 */
export function HistoryChoice({
  conversation,
  children,
}: {
  conversation: Conversation;
  children: ComponentChildren;
}) {
  const { api, address } = useSession();
  const list = participantListOf(conversation);
  const shared = list.value?.history?.shared;
  const [wanted, setWanted] = useState<boolean>();
  const [error, setError] = useState<string>();
  const choose = async (choice: boolean) => {
    setWanted(choice);
    setError(undefined);
    try {
      if (!(await api.shareHistory(conversation.id, choice)))
        setError("Your choice takes effect when the host has answered.");
      list.value = await api.participants(conversation.id);
    } catch (failure) {
      setError(describe(failure));
    }
    setWanted(undefined);
  };
  return (
    <>
      <p class="note">
        {shared === false ? HISTORY_HIDDEN : HISTORY_SHARED} {children}
      </p>
      {shared !== undefined && conversation.document?.participants.get(address) === "owner" && (
        <label class="choice">
          <input
            type="checkbox"
            checked={wanted ?? shared}
            disabled={wanted !== undefined}
            onChange={({ currentTarget }) => void choose(currentTarget.checked)}
          />
          Let everyone here read what was deleted before they came
        </label>
      )}
      <FormError error={error} />
    </>
  );
}
