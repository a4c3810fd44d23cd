// Hooks that tie a conversation on screen to the inbox.
import { useComputed } from "@preact/signals";
import { useEffect, useLayoutEffect, useMemo, useRef } from "preact/hooks";
import type { Conversation } from "../../client";
import { parseParent, type Route } from "../shell/route";
import { isPassing } from "../ui/explanations";
import { Throttle } from "../ui/throttle";
import { bestMatches } from "./signposts";
import type { Stage } from "./stage";
import { editedByOthers } from "./unread";

const MARK_READ_GAP_MS = 1500;
const PRIVATE_REPLIES_GAP_MS = 1000;
const ASK_AGAIN_MS = 1500;
const MOST_ASKS = 5;

const lastVisits = new WeakMap<Stage, Promise<number | undefined>>();

/** Starts at the message that was linked to or searched for, or else at the first new one. */
export function useStartingPoint(
  stage: Stage,
  conversation: Conversation,
  { message, query }: Route,
): void {
  const shown = useRef(stage);
  // Read while the last stage's editors are still in the page.
  const wasInMessage = useMemo(
    () => [...shown.current.editors.values()].some(({ view }) => view.hasFocus()),
    [stage],
  );
  useLayoutEffect(() => {
    // A refusal replaces the document under someone who may be typing, here or in another field.
    const isReplaced = shown.current !== stage;
    const interrupted = isReplaced ? shown.current.lastUsed : undefined;
    shown.current = stage;
    // The stage resumes that typing.
    if (interrupted && wasInMessage) return;
    const target = message ?? bestMatches(stage.rows, query ?? "")[0];
    if (interrupted && stage.document.message(interrupted.id)) stage.list?.reveal(interrupted.id);
    else if (target) stage.reveal(target);
    else stage.list?.scrollToEnd();
    const isEmpty = stage.document.messages.length === 0;
    // A conversation may open late, when the person has begun a search.
    const isInField = document.activeElement?.matches("input:not(dialog *)");
    if (!isReplaced && isEmpty && !isInField && stage.canEdit()) stage.actions.write(0);
    else if (!document.activeElement?.matches(isReplaced ? ":not(body)" : "input"))
      stage.list?.scroller.focus({ preventScroll: true, focusVisible: false });
    void findUnread(stage, conversation).then(() => {
      const first = stage.rows.find((row) => stage.unread.value.has(row.message.id));
      const untouched = !stage.active.value && stage.list?.atEnd;
      if (first && !target && !interrupted && untouched) stage.list?.reveal(first.message.id);
      for (const id of stage.unread.value) stage.signposts.news.ids.add(id);
      stage.signposts.update();
    });
  }, [stage, message, query]);
}

/** Looks once for each stage, since the read mark then moves. */
async function findUnread(stage: Stage, { id, version }: Conversation): Promise<void> {
  if (lastVisits.has(stage) || version === 0) return;
  const { api, address } = stage.session;
  const lastVisit = askForLastVisit(stage, id, version);
  lastVisits.set(stage, lastVisit);
  const readVersion = await lastVisit;
  // On a first visit everything is new, which is not worth marking.
  if (readVersion) stage.unread.value = await editedByOthers(api, id, readVersion, address);
}

async function askForLastVisit(
  { session }: Stage,
  id: string,
  version: number,
): Promise<number | undefined> {
  for (let asks = 0; asks < MOST_ASKS; asks++) {
    try {
      return await session.inbox.unreadAfter(id, version);
    } catch (error) {
      if (!isPassing(error)) break;
      await new Promise((resolve) => setTimeout(resolve, ASK_AGAIN_MS));
    }
  }
  return undefined;
}

/** Tells the signposts of others' edits, and of what is in the search box. */
export function useSignposts({ session, signposts }: Stage, conversation: Conversation): void {
  const query = useComputed(() => session.inbox.view.value?.query ?? "").value;
  useLayoutEffect(() => signposts.search(query), [signposts, query]);
  useLayoutEffect(
    () => conversation.othersEdits.subscribe((id) => signposts.news.ids.add(id)),
    [signposts],
  );
}

/** What is open in a visible tab counts as read. A new stage may have another history's versions. */
export function useMarkRead(stage: Stage, conversation: Conversation): void {
  const { session } = stage;
  useEffect(() => {
    let marked = 0;
    let seen = 0;
    const throttle = new Throttle(MARK_READ_GAP_MS, async () => {
      // Once the mark has moved, nobody can tell what was new.
      await lastVisits.get(stage);
      if (conversation.document !== stage.document) return;
      const version = seen;
      try {
        await session.api.markRead(conversation.id, version);
        marked = version;
      } catch (error) {
        // Also once the conversation has been left, since it was read all the same.
        if (isPassing(error)) throttle.request();
        return;
      }
      session.inbox.refresh();
    });
    const look = () => {
      if (document.hidden || conversation.access !== "open") return;
      seen = conversation.version;
      if (seen > marked) throttle.request();
    };
    const unsubscribe = conversation.changes.subscribe(look);
    document.addEventListener("visibilitychange", look);
    look();
    return () => {
      unsubscribe();
      document.removeEventListener("visibilitychange", look);
    };
  }, [stage]);
}

export function usePrivateReplies(stage: Stage, { id }: Conversation): void {
  useEffect(() => {
    const { session } = stage;
    const throttle = new Throttle(PRIVATE_REPLIES_GAP_MS, async () => {
      const page = await session.api.inbox({ parent: id, limit: Infinity }).catch(() => undefined);
      if (!page || (page.conversations.length === 0 && stage.privateReplies.value.size === 0))
        return;
      stage.privateReplies.value = Map.groupBy(
        page.conversations,
        (entry) => parseParent(entry.parent)?.message ?? 0,
      );
      stage.outline.answeredPrivately = new Set(stage.privateReplies.value.keys());
      stage.refresh(true);
    });
    throttle.request();
    const unsubscribe = session.watch(
      (changed) => changed !== id,
      () => throttle.request(),
    );
    return () => {
      unsubscribe();
      throttle.cancel();
    };
  }, [stage]);
}
