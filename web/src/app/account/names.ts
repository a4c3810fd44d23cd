// What people are called. A host passes on other domains' names, so those count only in its conversation.
import { computed, signal } from "@preact/signals";
import { useEffect } from "preact/hooks";
import { type Conversation, type HttpApi, type Profile } from "../../client";
import { isCrowded } from "../conversation/crowds";
import { Throttle } from "../ui/throttle";

const GAP_MS = 2000;
const FIRST_REPEAT_MS = 3000;
const CROWDS_FIRST_REPEAT_MS = 48_000;
const LAST_REPEAT_MS = 600_000;
const MOST_REMEMBERED = 50;

type Names = Readonly<Record<string, string>>;

/** Of the account that this tab uses. */
export const profile = signal<Profile | undefined>(undefined);

const byConversation = signal<ReadonlyMap<string, Names>>(new Map());
const open = signal("");
const shown = computed(() => byConversation.value.get(open.value));

/** Never show it without the address or its domain. */
export function nameOf(address: string): string | undefined {
  return address === profile.value?.address ? profile.value.name : shown.value?.[address];
}

export async function loadProfile(api: HttpApi, failed?: (error: unknown) => void): Promise<void> {
  await api.profile().then(
    (answer) => (profile.value = answer),
    (error: unknown) => failed?.(error),
  );
}

function remember(id: string, names: Names): void {
  const all = byConversation.value;
  if (JSON.stringify(all.get(id) ?? {}) === JSON.stringify(names)) return;
  byConversation.value = new Map([...all].slice(-MOST_REMEMBERED)).set(id, names);
}

/** Shows a conversation's names. While some are late it asks again, ever more rarely. */
export function useNames(api: HttpApi, id: string, conversation?: Conversation): void {
  useEffect(() => {
    open.value = id;
    let [timer, repeatMs] = [
      0,
      conversation && isCrowded(conversation) ? CROWDS_FIRST_REPEAT_MS : FIRST_REPEAT_MS,
    ];
    let people = conversation?.document?.participants;
    const throttle = new Throttle(GAP_MS, async () => {
      const answer = await api.namesSoFar(id).catch(() => undefined);
      if (answer) remember(id, answer.names);
      if (answer?.complete) repeatMs = LAST_REPEAT_MS;
      clearTimeout(timer);
      timer = window.setTimeout(() => throttle.request(), repeatMs);
      repeatMs = Math.min(4 * repeatMs, LAST_REPEAT_MS);
    });
    const unsubscribe = conversation?.changes.subscribe(() => {
      const { participants } = conversation.document ?? {};
      if (people === participants || (people && isCrowded(conversation))) return;
      [people, repeatMs] = [participants, FIRST_REPEAT_MS];
      throttle.request();
    });
    throttle.request();
    return () => {
      if (open.value === id) open.value = "";
      unsubscribe?.();
      throttle.cancel();
      clearTimeout(timer);
    };
  }, [id, conversation]);
}
