// Hooks that tie a conversation on screen to the inbox.
import { useComputed } from "@preact/signals";
import { useEffect, useLayoutEffect, useMemo, useRef } from "preact/hooks";
import { type Choices, type Conversation, HttpError } from "../../client";
import type { Session } from "../account/session";
import { parseParent, type Route } from "../shell/route";
import { Backoff, RETRY_GAPS } from "../ui/backoff";
import { isPassing } from "../ui/explanations";
import { Throttle } from "../ui/throttle";
import { plainText } from "./outline";
import { followEntry } from "./own-entry";
import { ReadMark } from "./read-mark";
import { bestMatches } from "./signposts";
import type { Stage } from "./stage";
import { editedByOthers, type Found, withHiddenNews } from "./unread";

const LOOK_GAP_MS = 500;
const PRIVATE_REPLIES_GAP_MS = 1000;
const ASK_AGAIN_MS = 1500;

/** Whether it is known what was new when the stage opened. */
const searches = new WeakMap<Stage, Promise<boolean>>();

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
    else if (target && query) stage.revealMatch(target, query);
    else if (target) stage.revealNews(target);
    else stage.list?.scrollToEnd();
    const isEmpty = stage.document.messages.length === 0;
    // A conversation may open late, when the person has begun a search.
    const isInField = document.activeElement?.matches("input:not(dialog *)");
    if (!isReplaced && isEmpty && !isInField && stage.canEdit()) stage.actions.write(0);
    else if (!document.activeElement?.matches(isReplaced ? ":not(body)" : "input"))
      stage.list?.scroller.focus({ preventScroll: true, focusVisible: false });
    const revealFirstNew = () => {
      const first = stage.rows.find((row) => stage.unread.value.has(row.message.id));
      const untouched = !stage.active.value && stage.list?.atEnd;
      if (!first || target || interrupted || !untouched) return;
      stage.list?.reveal(first.message.id);
      stage.scrollToNews(first.message);
    };
    // Once for each stage, since the read mark then moves.
    if (searches.has(stage)) {
      revealFirstNew();
      return;
    }
    const search = findUnread(stage, conversation).then((found) => {
      stage.newsPlaces = found?.places;
      revealFirstNew();
      const isUnguided =
        !stage.active.value && !interrupted && (!target || found?.news.has(target));
      if (found?.calling && isUnguided) stage.revealNews(found.calling);
      stage.signposts.addNews(found ?? { news: new Map() });
      return found !== undefined;
    });
    searches.set(stage, search);
  }, [stage, message, query]);
}

/** Undefined if the server has not said. */
async function findUnread(stage: Stage, { id, version }: Conversation): Promise<Found | undefined> {
  const { inbox } = stage.session;
  const retries = new Backoff(RETRY_GAPS);
  for (;;) {
    try {
      const readVersion = version === 0 ? undefined : await inbox.unreadAfter(id, version);
      if (readVersion === undefined) return { news: new Map() };
      if (readVersion === 0) {
        // What was there before a first visit is no news, unless it calls for the visitor.
        const mention = await inbox.mentionIn(id, version);
        const news = new Map(mention && [[mention.message, mention.version - 1]]);
        const calling = mention?.everyone ? lastToCall(stage) : undefined;
        return { news: calling ? news.set(calling, 0) : news, calling };
      }
      const found = await newsAfter(stage, id, readVersion);
      stage.unread.value = new Set(found.news.keys());
      return found;
    } catch (error) {
      if (!isPassing(error) || !stage.list) return undefined;
      await new Promise((resolve) => setTimeout(resolve, retries.next()));
    }
  }
}

function lastToCall({ document, author }: Stage): number | undefined {
  return document.messages.findLast(({ runs }) =>
    runs.some(({ attributes }) => attributes.get("mention") === author),
  )?.id;
}

/** A read mark may be from before an erasure, or from before the reader was last added. */
function newsAfter({ session: { api, address }, document }: Stage, id: string, version: number) {
  const reading = { conversation: id, reader: address, messages: document.messages };
  return editedByOthers(api, reading, version).catch(async (error: unknown) => {
    if (!(error instanceof HttpError) || error.status !== 403) throw error;
    const [first, { unread }] = await Promise.all([api.firstVersion(id), api.entry(id)]);
    const known = await editedByOthers(api, reading, first);
    const present = document.messages.filter((message) => plainText(message) !== "");
    return withHiddenNews(known, { ...reading, messages: present }, version, unread);
  });
}

/** Tells the signposts of others' edits, and of what is in the search box. */
export function useSignposts({ session, signposts }: Stage, conversation: Conversation): void {
  const query = useComputed(() => session.inbox.view.value?.query ?? "").value;
  useLayoutEffect(() => signposts.search(query), [signposts, query]);
  useLayoutEffect(() => {
    let before = conversation.version;
    const stops = [
      conversation.othersEdits.subscribe((id) => {
        if (!signposts.unseen.has(id)) signposts.unseen.set(id, before);
      }),
      // The same update's edits may have yet to be told.
      conversation.changes.subscribe(() => queueMicrotask(() => (before = conversation.version))),
    ];
    return () => stops.forEach((stop) => stop());
  }, [signposts]);
}

/**
 * What has been on the screen in a visible tab counts as read. A mark is one version, so it stops
 * before the first change that has not. A new stage may have another history's versions.
 */
export function useMarkRead(stage: Stage, conversation: Conversation): void {
  const { session, signposts } = stage;
  useEffect(() => {
    session.inbox.keptUnread.delete(conversation.id);
    const mark = new ReadMark(session.inbox, conversation, stage.document);
    let unfollow: (() => void) | undefined;
    let shown = 0;
    const throttle = new Throttle(LOOK_GAP_MS, async () => {
      // Once the mark has moved, nobody can tell what was new.
      if (!(await searches.get(stage)) || conversation.document !== stage.document) return;
      try {
        let version = signposts.seenUpTo(shown);
        // The reader has got as far as the changes that were read.
        while (version === signposts.guessedFrom && version < shown) {
          signposts.refine(await newsAfter(stage, conversation.id, version));
          version = signposts.seenUpTo(shown);
        }
        if (version > mark.version) mark.raise(version);
      } catch (error) {
        throttle.retryIfPassing(error);
      }
    });
    const look = () => {
      if (document.hidden || conversation.access !== "open") return;
      shown = conversation.version;
      if (shown > mark.version) throttle.request();
    };
    const start = () => {
      mark.watch();
      unfollow ??= followEntry(session, conversation);
      look();
    };
    const stop = () => {
      // Its entry would come back unread if it were loaded before the last mark.
      void mark.stopWatching().then(unfollow);
      unfollow = undefined;
    };
    const shownOrHidden = () => {
      signposts.update();
      if (document.hidden) stop();
      else start();
    };
    const stops = [
      conversation.changes.subscribe(look),
      signposts.sightings.subscribe(look),
      session.client.inboxNews.subscribe((news) => mark.hear(news)),
    ];
    const leaving = new AbortController();
    document.addEventListener("visibilitychange", shownOrHidden, { signal: leaving.signal });
    addEventListener("blur", () => mark.hurry(), { signal: leaving.signal });
    if (!document.hidden) start();
    return () => {
      stops.forEach((unsubscribe) => unsubscribe());
      leaving.abort();
      stop();
    };
  }, [stage]);
}

/** What the account has chosen for a conversation, which the list may not have. */
export function useChoices(session: Session, id: string): () => Choices {
  const asked = useRef<Choices>({});
  const isListed = useComputed(
    () => session.inbox.view.value?.entries.some((it) => it.id === id) ?? true,
  ).value;
  useEffect(() => {
    if (isListed) return;
    const throttle = new Throttle(ASK_AGAIN_MS, async () => {
      const answer = await session.api.attention(id).catch(throttle.retryIfPassing);
      if (answer) asked.current = answer;
    });
    throttle.request();
    const unsubscribe = session.watch(
      (changed) => changed === id,
      () => throttle.request(),
    );
    return () => {
      unsubscribe();
      throttle.cancel();
    };
  }, [isListed]);
  return () => session.inbox.entry(id) ?? asked.current;
}

export function usePrivateReplies(stage: Stage, { id }: Conversation): void {
  useEffect(() => {
    const { session } = stage;
    const throttle = new Throttle(PRIVATE_REPLIES_GAP_MS, async () => {
      const page = await session.api
        .inbox({ parent: id, limit: Infinity })
        .catch(throttle.retryIfPassing);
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
    const isKnown = (other: string) =>
      [...stage.privateReplies.peek().values()].flat().some((entry) => entry.id === other);
    const stops = [
      session.watch(isKnown, () => throttle.request()),
      session.inbox.loads.subscribe((entries) => {
        const replies = entries.filter(({ parent }) => parseParent(parent)?.conversation === id);
        if (replies.some((entry) => !isKnown(entry.id))) throttle.request();
      }),
    ];
    return () => {
      stops.forEach((stop) => stop());
      throttle.cancel();
    };
  }, [stage]);
}
