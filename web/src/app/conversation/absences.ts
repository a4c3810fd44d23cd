// Participants whose address nobody may be behind.
import { type Signal, signal } from "@preact/signals";
import { useEffect } from "preact/hooks";
import { type Absence, type Conversation, domainOf, type ParticipantList } from "../../client";
import type { Session } from "../account/session";
import { Throttle } from "../ui/throttle";

const GAP_MS = 2000;

const lists = new WeakMap<Conversation, Signal<ParticipantList | undefined>>();

/** The server's last word on the participants. It may lag behind the document. */
export function participantListOf(conversation: Conversation): Signal<ParticipantList | undefined> {
  const list = lists.get(conversation) ?? signal(undefined);
  lists.set(conversation, list);
  return list;
}

export function absencesIn(conversation: Conversation): Map<string, Absence> {
  const listed = participantListOf(conversation).value?.participants ?? [];
  return new Map(
    listed.flatMap(({ address, status }) =>
      status && conversation.document?.participants.has(address) ? [[address, status]] : [],
    ),
  );
}

/** Someone whose server is only out of reach still counts. */
export function isPresent(absence: Absence | undefined): boolean {
  return absence === undefined || absence === "unreachable";
}

export function describeAbsence(address: string, absence: Absence): string {
  return {
    unknown: "No such account",
    disabled: "Account disabled",
    undelivered: `Not delivered to ${domainOf(address)}`,
    unreachable: `${domainOf(address)} is unreachable`,
  }[absence];
}

/** Asks again when the participants may have changed, or with `steadily` all the time. */
export function useParticipantList(
  { api }: Session,
  conversation: Conversation,
  steadily = false,
): void {
  useEffect(() => {
    const list = participantListOf(conversation);
    const throttle = new Throttle(GAP_MS, async () => {
      if (conversation.access !== "open") return;
      const latest = await api.participants(conversation.id).catch(() => undefined);
      list.value = latest ?? list.value;
      const lags = latest?.participants.length !== conversation.document?.participants.size;
      if (steadily || lags) throttle.request();
    });
    let seen: unknown;
    const look = () => {
      if (seen !== conversation.document?.participants) throttle.request();
      seen = conversation.document?.participants;
    };
    const unsubscribe = conversation.changes.subscribe(look);
    look();
    return () => {
      unsubscribe();
      throttle.cancel();
    };
  }, [conversation]);
}
