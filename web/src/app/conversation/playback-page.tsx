import { Pause, Play, StepBack, StepForward } from "lucide-preact";
import { useEffect, useLayoutEffect, useMemo, useState } from "preact/hooks";
import type { Conversation } from "../../client";
import { useNames } from "../account/names";
import { useSession } from "../account/session";
import { hrefOf, route } from "../shell/route";
import { Address, Avatar, IconButton } from "../ui/controls";
import { titleOf } from "../ui/names";
import { fullTime } from "../ui/times";
import { useDozing } from "./dozing";
import { ERASED } from "./erasure";
import { MessageList } from "./message-list";
import { describeChange, Playback } from "./playback";
import { Stage } from "./stage";

const TICK_MS = 50;
/** Long histories go faster, so that any plays in this many ticks. */
const MAX_TICKS = 600;

/** It keeps the conversation open, and begins afresh whenever text may have been erased. */
export function PlaybackPage({ id }: { id: string }) {
  const session = useSession();
  const conversation = useMemo(() => session.open(id), [id]);
  const [starts, setStarts] = useState(0);
  useDozing(conversation);
  useLayoutEffect(() => {
    const stateOf = ({ access, document }: Conversation) => [access, document, document?.erasures];
    let shown = stateOf(conversation);
    const unsubscribe = conversation.changes.subscribe(() => {
      const state = stateOf(conversation);
      if (state.some((it, i) => it !== shown[i])) setStarts((count) => count + 1);
      shown = state;
    });
    return () => {
      unsubscribe();
      if (route.peek().conversation !== id) session.leave(conversation);
    };
  }, [conversation]);

  if (conversation.access === "loading") return <p class="empty late">Opening…</p>;
  if (conversation.access === "erased") return <p class="empty">{ERASED}</p>;
  return <History key={starts} id={id} />;
}

function History({ id }: { id: string }) {
  const session = useSession();
  useNames(session.api, id);
  const playback = useMemo(() => new Playback(), [id]);
  const version = playback.version.value;
  const stage = useMemo(
    () => new Stage(session, playback.document, undefined, id),
    [playback.document],
  );

  useEffect(() => {
    void playback.load(session.api, id);
    return () => playback.close();
  }, [playback]);
  useLayoutEffect(() => {
    stage.refresh();
    const message = playback.document.message(playback.lastMessage ?? 0);
    if (!message) return;
    stage.list?.reveal(message.id);
    stage.scrollTo({ message, head: message.lastEdited });
  }, [stage, version]);

  const loading = playback.state.value === "loading";
  return (
    <>
      <header class="header">
        <div class="heading">
          <h1>{titleOf(playback.document.attributes.get("title"))}</h1>
          <div class="subline">History, coloured by who wrote it</div>
        </div>
        <a class="button primary" href={hrefOf({ conversation: id })}>
          Back to live
        </a>
      </header>
      {!loading && playback.from > 0 && (
        <p class="notice info">
          This begins when you were added, or at an erasure that your server has yet to finish. An
          owner can share the history from before you came, under People.
        </p>
      )}
      {playback.state.value === "truncated" && (
        <p class="notice warning">
          Only the first {playback.loaded.value.toLocaleString()} versions can be played here. The
          export has them all.
        </p>
      )}
      {loading ? (
        <p class="empty" role="status">
          {playback.error.value ??
            `Loading the history… ${playback.loaded.value.toLocaleString()} versions`}
        </p>
      ) : (
        <>
          <Controls playback={playback} />
          <MessageList stage={stage} />
        </>
      )}
    </>
  );
}

function Controls({ playback }: { playback: Playback }) {
  const [playing, setPlaying] = useState(false);
  const [version, last] = [playback.version.value, playback.loaded.value];
  const { change, from } = playback;

  useEffect(() => {
    if (!playing) return;
    if (playback.version.value === last) playback.seek(0);
    const timer = setInterval(() => {
      playback.seek(playback.version.value + Math.ceil(last / MAX_TICKS));
      if (playback.version.value === last) setPlaying(false);
    }, TICK_MS);
    return () => clearInterval(timer);
  }, [playing]);

  const go = (target: number) => {
    setPlaying(false);
    playback.seek(target);
  };
  return (
    <div class="playback">
      <IconButton
        icon={StepBack}
        label="Previous turn"
        onClick={() => go(playback.turnFrom(version, -1))}
      />
      <IconButton
        icon={playing ? Pause : Play}
        label={playing ? "Pause" : "Play"}
        onClick={() => setPlaying(!playing)}
      />
      <IconButton
        icon={StepForward}
        label="Next turn"
        onClick={() => go(playback.turnFrom(version, 1))}
      />
      <input
        type="range"
        aria-label="Version"
        min={0}
        max={last}
        value={version}
        onInput={(event) => go(event.currentTarget.valueAsNumber)}
      />
      <p>
        {change && (
          <>
            <Avatar address={change.author} />
            <span class="grow">
              <Address address={change.author} /> {describeChange(change)}
            </span>
            <time>{fullTime(change.timeMs)}</time>
          </>
        )}
        <span>
          Version {(from + version).toLocaleString()} of {(from + last).toLocaleString()}
        </span>
      </p>
    </div>
  );
}
