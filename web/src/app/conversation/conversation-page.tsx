import { useCallback, useLayoutEffect, useMemo, useRef } from "preact/hooks";
import type { Access, Conversation } from "../../client";
import { useNames } from "../account/names";
import { useSession } from "../account/session";
import { openTitle } from "../shell/page-title";
import { route as place, type Route } from "../shell/route";
import { titleOf } from "../ui/names";
import { useDozing } from "./dozing";
import { ERASED, ErasureReport } from "./erasure";
import { BackLink, Banners, Header } from "./header";
import { MessageList } from "./message-list";
import { useMarkRead, usePrivateReplies, useSignposts, useStartingPoint } from "./reading";
import { Stage } from "./stage";
import { Notices } from "./status";
import { useStrayKeys } from "./stray-keys";
import { Toolbar } from "./toolbar";
import { useChanges, useLive } from "./use-changes";

const ABSENCES: Partial<Record<Access, string>> = {
  loading: "Opening…",
  erased: ERASED,
  outdated: "This conversation needs a newer version of this page. Reload it.",
  notFound:
    "This conversation does not exist, or you are not in it. If someone adds you, it opens here.",
  tooMany: "Too many conversations are open. Reload the page.",
};

export function ConversationPage({ id, route }: { id: string; route: Route }) {
  const session = useSession();
  const conversation = useMemo(() => session.open(id), [id]);
  useLive(conversation);
  useDozing(conversation);
  const strayKeys = useStrayKeys(session, conversation);
  const { document } = conversation;
  const shown = useRef<Stage>(undefined);
  const stage = useMemo(() => {
    if (!document) return undefined;
    const next = new Stage(session, document, conversation);
    next.strayKeys = strayKeys;
    if (shown.current?.conversation === conversation) next.succeed(shown.current);
    return (shown.current = next);
  }, [document]);
  useChanges(
    conversation,
    useCallback(() => stage?.refresh(), [stage]),
  );
  useLayoutEffect(() => {
    const unsubscribe = session.watch(
      (changed) => changed === id,
      () => conversation.reopen(),
    );
    conversation.reopen();
    return () => {
      unsubscribe();
      // After the rows have gone, because leaving an empty message deletes it.
      queueMicrotask(() => isPlayedBack(id) || session.leave(conversation));
    };
  }, [conversation]);

  if (stage) return <OpenConversation stage={stage} conversation={conversation} route={route} />;
  return (
    <>
      <header class="header phone-only">
        <BackLink />
      </header>
      <Notices conversation={conversation} />
      <p class={conversation.access === "loading" ? "empty late" : "empty"}>
        {ABSENCES[conversation.access]}
      </p>
      {conversation.access === "erased" && <ErasureReport id={id} />}
    </>
  );
}

/** It stays open during its playback, so that undo goes on afterwards. */
function isPlayedBack(id: string): boolean {
  return place.peek().conversation === id && place.peek().history === true;
}

function OpenConversation({
  stage,
  conversation,
  route,
}: {
  stage: Stage;
  conversation: Conversation;
  route: Route;
}) {
  useLive(conversation);
  const title = titleOf(stage.document.attributes.get("title"));
  useLayoutEffect(() => {
    openTitle.value = title;
    return () => (openTitle.value = undefined);
  }, [title]);
  useStartingPoint(stage, conversation, route);
  useLayoutEffect(() => stage.resumeTyping(), [stage]);
  useSignposts(stage, conversation);
  useMarkRead(stage, conversation);
  useNames(stage.session.api, conversation.id, conversation);
  usePrivateReplies(stage, conversation);

  return (
    <>
      <Header stage={stage} conversation={conversation} />
      {stage.canEdit() && <Toolbar key={stage} stage={stage} />}
      <Notices conversation={conversation} />
      <Banners stage={stage} conversation={conversation} />
      <MessageList stage={stage} />
    </>
  );
}
