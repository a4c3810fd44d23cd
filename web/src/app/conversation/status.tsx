import type { ComponentChildren } from "preact";
import { useLayoutEffect, useState } from "preact/hooks";
import { type Conversation, hostOf } from "../../client";
import { useSession } from "../account/session";
import { PATIENCE_MS } from "../account/typing-status";
import { AccountStatus, statusOf } from "../shell/account-status";
import { HeldItems, SetAside } from "../shell/held-dialog";
import { RefusedItem } from "../shell/refused-dialog";
import { sentence } from "../ui/explanations";
import { absencesIn, describeAbsence, useParticipantList } from "./absences";
import { withEveryone } from "./crowds";
import { useLive } from "./use-changes";
import { openDialog } from "../ui/dialog";
import { SuccessorDialog } from "./successor-dialog";
import { useSuccessor } from "./successors";

const MAX_NAMED = 3;
/** Longer than any failover. */
const LONG_ABSENCE_MS = 60_000;

function listOfDomains(domains: readonly string[]): string {
  const named =
    domains.length > MAX_NAMED
      ? [...domains.slice(0, MAX_NAMED - 1), `${domains.length - MAX_NAMED + 1} other domains`]
      : domains;
  return new Intl.ListFormat("en").format(named);
}

/** Whether a condition has held for a while. */
function useLasting(condition: boolean, forMs = PATIENCE_MS): boolean {
  const [lasting, setLasting] = useState(false);
  useLayoutEffect(() => {
    setLasting(false);
    const timer = condition ? setTimeout(() => setLasting(true), forMs) : undefined;
    return () => clearTimeout(timer);
  }, [condition]);
  return condition && lasting;
}

export function SaveStatus({ conversation }: { conversation: Conversation }) {
  useLive(conversation);
  const isSaved = statusOf(useSession(), conversation.id).place === "saved";
  return isSaved && conversation.access !== "open" ? null : (
    <AccountStatus open={conversation.id} />
  );
}

/** What stands between the person and a live conversation, and what becomes of their typing. */
export function Notices({ conversation }: { conversation: Conversation }) {
  const session = useSession();
  useLive(conversation);
  const offline = useLasting(session.connection.value !== "connected");
  const { host, access, deferral } = conversation;
  const catchingUp = useLasting(host.state === "catchingUp");
  const isLongAway = useLasting(host.state === "unreachable", LONG_ABSENCE_MS);
  const successor = useSuccessor(conversation);
  const offer = access === "open" && !successor && (
    <button
      class="button"
      onClick={() =>
        withEveryone(conversation, () =>
          openDialog(<SuccessorDialog conversation={conversation} />),
        )
      }
    >
      Continue on your own server
    </button>
  );
  const held = session.held.withText.value.filter((it) => it.conversation === conversation.id);
  // Held text from elsewhere has its own.
  const setAside = held.length === 0 &&
    (conversation.saveState === "held" ||
      session.held.all.value.some((it) => it.conversation === conversation.id)) && (
      <SetAside conversation={conversation.id} />
    );
  const earlier = conversation.earlierTyping();
  const waiting = useLasting(earlier !== "");
  const onlyInTab = statusOf(session).place === "tab";
  useParticipantList(session, conversation);
  const missed = [...absencesIn(conversation)].filter(
    ([, why]) => why === "unknown" || why === "undelivered" || why === "outdated",
  );
  const hostName = hostOf(conversation.id);
  const refused = session.refused.all.value.filter((kept) => kept.conversation === conversation.id);
  return (
    <div class="notices" role="status">
      {offline && (
        <Notice title="Your server is unreachable.">
          {onlyInTab
            ? "This browser cannot store your typing. Keep the tab open until the connection is back."
            : "You can keep typing. It stays on this device until the connection is back."}
        </Notice>
      )}
      {!offline && host.state === "unreachable" && (
        <Notice title={`${hostName} is unreachable.`}>
          It hosts this conversation, so you may be missing edits. You can keep typing: your server
          holds it and delivers it later. {isLongAway && offer}{" "}
          {(isLongAway || successor) && setAside}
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
          Your server shows no later changes until its operator or the host has put this right.
          <small class="cause">For the operator: {sentence(host.reason)}</small>
          {offer} {setAside}
        </Notice>
      )}
      {conversation.vouched.length > 0 && (
        <Notice
          title={`${hostName} vouches for ${listOfDomains(conversation.vouched)}.`}
          kind="info"
        >
          Your server cannot check by itself that edits from there are genuine.
        </Notice>
      )}
      {conversation.isOnHostsWord && (
        <Notice title={`${hostName} vouches for part of this history.`} kind="info">
          It says that messages were erased. Your server cannot check what was written in that part,
          or by whom.
        </Notice>
      )}
      {deferral && (
        <Notice title="Your server is not taking edits just now.">
          They stay on this device and will be sent again.
        </Notice>
      )}
      {conversation.may("invite") && missed.length > 0 && (
        <Notice
          title={
            missed.length > 1
              ? `${missed.length} invitations reached nobody.`
              : "An invitation reached nobody."
          }
        >
          {missed
            .slice(0, MAX_NAMED)
            .map(([address, why]) => `${address}: ${describeAbsence(address, why)}. `)}
          Correct it under People.
        </Notice>
      )}
      {conversation.isRemoved && (
        <Notice title="You are no longer in this conversation." kind="danger">
          You will not see later changes.
        </Notice>
      )}
      {access === "tooMany" && conversation.document && (
        <Notice title="Your server has closed this conversation." kind="danger">
          Your account has too many open, so you will not see later changes here. Close others
          first.{" "}
          <button class="button" onClick={() => conversation.reopen()}>
            Open again
          </button>
        </Notice>
      )}
      {access === "outdated" && conversation.document && (
        <Notice title="This conversation needs a newer version of this page." kind="danger">
          Reload it to see later changes.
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
      {held.length > 0 && (
        <div class="notice info">
          <HeldItems conversation={conversation.id} held={held} />
        </div>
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
