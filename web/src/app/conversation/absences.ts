// Participants whose address nobody may be behind.
import { type Signal, signal } from "@preact/signals";
import { useEffect } from "preact/hooks";
import {
  type Absence,
  type Conversation,
  domainOf,
  isGroup,
  type ParticipantList,
} from "../../client";
import type { Session } from "../account/session";
import { Throttle } from "../ui/throttle";
import { isCrowded } from "./crowds";

const GAP_MS = 2000;

const lists = new WeakMap<Conversation, Signal<ParticipantList | undefined>>();
/** The participants as they were when the server was last asked. */
const askedAbout = new WeakMap<Conversation, unknown>();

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
    unknown: isGroup(address)
      ? `${domainOf(address)} has no such group, or does not let it be added so`
      : "No such account",
    disabled: "Account disabled",
    undelivered: `Not delivered to ${domainOf(address)}`,
    outdated: `${domainOf(address)} needs to upgrade Lattice`,
    unreachable: `${domainOf(address)} is unreachable`,
  }[absence];
}

/** Asks again when the participants may have changed, or with `steadily` all the time. In a crowd only owners do the first. */
export function useParticipantList(
  { api, address }: Session,
  conversation: Conversation,
  steadily = false,
): void {
  useEffect(() => {
    const list = participantListOf(conversation);
    const throttle = new Throttle(GAP_MS, async () => {
      const isOwner = conversation.document?.participants.get(address) === "owner";
      if (conversation.access !== "open" || (isCrowded(conversation) && !steadily && !isOwner))
        return;
      conversation.loadParticipants();
      if (conversation.document?.omitted) return;
      const latest = await api.participants(conversation.id).catch(throttle.retryIfPassing);
      list.value = latest ?? list.value;
      const lags =
        latest && latest.participants.length !== conversation.document?.participants.size;
      if (steadily || lags) throttle.request();
    });
    const look = () => {
      if (askedAbout.get(conversation) !== conversation.document?.participants) throttle.request();
      askedAbout.set(conversation, conversation.document?.participants);
    };
    const unsubscribe = conversation.changes.subscribe(look);
    if (steadily) throttle.request();
    else look();
    return () => {
      unsubscribe();
      throttle.cancel();
    };
  }, [conversation]);
}
