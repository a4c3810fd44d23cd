import { CloudCheck, CloudUpload, Laptop, Server, TriangleAlert } from "lucide-preact";
import type { ComponentChildren } from "preact";
import { useLayoutEffect, useState } from "preact/hooks";
import { type Conversation, domainOf, hostOf, type SaveState } from "../../client";
import { useSession } from "../account/session";
import { RefusedItem } from "../shell/refused-dialog";
import { useLive } from "./use-changes";

/** Most edits are saved, and most reconnections done, sooner than this. Saying more would flicker. */
const PATIENCE_MS = 900;

/** Whether a condition has held for a while. */
function useLasting(condition: boolean): boolean {
  const [lasting, setLasting] = useState(false);
  useLayoutEffect(() => {
    setLasting(false);
    const timer = condition ? setTimeout(() => setLasting(true), PATIENCE_MS) : undefined;
    return () => clearTimeout(timer);
  }, [condition]);
  return condition && lasting;
}

/** Unlike `useLive` it does not wait for a quiet frame, so "Saved" is never out of date. */
function useSaveState(conversation: Conversation): SaveState {
  const [state, setState] = useState(conversation.saveState);
  useLayoutEffect(() => {
    setState(conversation.saveState);
    return conversation.changes.subscribe(() => setState(conversation.saveState));
  }, [conversation]);
  return state;
}

export function SaveStatus({ conversation }: { conversation: Conversation }) {
  const session = useSession();
  useLive(conversation);
  const state = useSaveState(conversation);
  const { failed, writing } = session.store;
  const held = useLasting(state === "held");
  const stored = useLasting(state === "device" && (failed.value || !writing.value));
  const refused = session.refused.all.value.some((kept) => kept.conversation === conversation.id);
  const [host, own] = [hostOf(conversation.id), domainOf(session.address)];
  const labels = {
    saved: [CloudCheck, "Saved", `${host} has saved all your edits.`],
    saving: [CloudUpload, "Saving…", "Your latest edits are not saved yet."],
    held: [
      Server,
      "Held by your server",
      `${own} has your edits and will deliver them to ${host}, even if you leave.`,
    ],
    device: [
      Laptop,
      "On this device",
      "Your edits are on this device’s disk, and will be sent as soon as possible.",
    ],
    tab: [
      TriangleAlert,
      "Only in this tab",
      "This browser could not store your edits. Keep the tab open.",
    ],
    refused: [TriangleAlert, "Not all saved", `${host} refused some of your text.`],
  } as const;
  let shown: keyof typeof labels = "saving";
  if (state === "saved") shown = refused ? "refused" : "saved";
  if (held) shown = "held";
  if (stored) shown = failed.value ? "tab" : "device";
  if (shown === "saved" && conversation.access !== "open") return null;
  const [Icon, label, detail] = labels[shown];
  return (
    <span class="save-status" data-state={shown} title={detail}>
      <Icon /> {label}
    </span>
  );
}

/** What stands between the person and a live conversation, and what becomes of their typing. */
export function Notices({ conversation }: { conversation: Conversation }) {
  const session = useSession();
  useLive(conversation);
  const offline = useLasting(session.connection.value !== "connected");
  const { host, access, deferral } = conversation;
  const catchingUp = useLasting(host.state === "catchingUp");
  const earlier = conversation.earlierTyping();
  const waiting = useLasting(earlier !== "");
  const hostName = hostOf(conversation.id);
  const refused = session.refused.all.value.filter((kept) => kept.conversation === conversation.id);
  return (
    <div class="notices" role="status">
      {offline && (
        <Notice title="Your server is unreachable.">
          You can keep typing. It stays on this device until the connection is back.
        </Notice>
      )}
      {!offline && host.state === "unreachable" && (
        <Notice title={`${hostName} is unreachable.`}>
          It hosts this conversation, so you may be missing edits. You can keep typing: your server
          holds it and delivers it later.
        </Notice>
      )}
      {!offline && catchingUp && host.state === "catchingUp" && (
        <Notice title="Catching up…" kind="info">
          <progress value={host.version} max={host.target} aria-label="Catching up" />
          <span aria-hidden="true">
            {host.version.toLocaleString()} of {host.target.toLocaleString()} edits
          </span>
        </Notice>
      )}
      {host.state === "stopped" && (
        <Notice title="This conversation is paused." kind="danger">
          {host.reason}
        </Notice>
      )}
      {deferral && (
        <Notice title="Your server is not taking edits just now.">
          {deferral} They stay on this device and will be sent again.
        </Notice>
      )}
      {access === "removed" && (
        <Notice title="You are no longer in this conversation." kind="danger">
          You will not see later changes.
        </Notice>
      )}
      {waiting && (
        <Notice title="What you typed earlier is waiting to be saved." kind="info">
          It takes its place once {hostName} has it.
          <pre class="kept-text" tabIndex={0}>
            {earlier}
          </pre>
        </Notice>
      )}
      {refused.map((kept) => (
        <div key={kept.id} class="notice danger">
          <RefusedItem kept={kept} />
        </div>
      ))}
    </div>
  );
}

function Notice({
  title,
  kind = "warning",
  children,
}: {
  title: string;
  kind?: "info" | "warning" | "danger";
  children: ComponentChildren;
}) {
  return (
    <div class={`notice ${kind}`}>
      <b>{title}</b> {children}
    </div>
  );
}
