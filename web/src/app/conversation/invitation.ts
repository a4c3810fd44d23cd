// An invitation is checked with the server first, and is no edit until then. So it waits only while
// its dialog says so: whatever else the person does ends the wait.
import { useLayoutEffect, useRef, useState } from "preact/hooks";
import type { Conversation, Role } from "../../client";
import type { Session } from "../account/session";
import { leaving } from "../shell/route";
import { describe } from "../ui/explanations";
import { toast } from "../ui/toasts";
import { findMistake, LOOK_UP_MS } from "./addresses";
import { findOutsider, knowsNoOutsider } from "./private-replies";
import { type StoredInvitation, storeInvitation } from "./stored-invitation";

const UNCHECKED = "Your server has not said who is in the conversation that this replies to.";
const CLOSED = "You cannot change this conversation just now.";

interface Invitation {
  readonly addresses: readonly string[];
  readonly role: Role;
  readonly ended: (mistake: string | undefined) => void;
  /** Whether the server has said that none of them is an outsider. */
  isVouched?: boolean;
  stored?: StoredInvitation;
}

export function useInvitation(session: Session, conversation: Conversation) {
  const waiting = useRef<Invitation>(undefined);
  const [isChecking, setChecking] = useState(false);

  /** Adds the people, unless there is a mistake or they cannot be added. Returns why not. */
  const end = (invitation: Invitation, found?: string): string | undefined => {
    if (waiting.current !== invitation) return undefined;
    waiting.current = undefined;
    setChecking(false);
    const { addresses, role, ended, stored } = invitation;
    // One write drops this and stores the edit, so the disk never has both.
    stored?.drop();
    const mistake = found ?? (conversation.may("invite") ? undefined : CLOSED);
    if (!mistake) conversation.invite(addresses, role);
    ended(mistake);
    return mistake;
  };
  const needsNoAnswer = ({ addresses, isVouched }: Invitation) =>
    isVouched === true || knowsNoOutsider(session, conversation, addresses);

  const store = (invitation: Invitation, reason: string | undefined) => {
    if (waiting.current !== invitation) return;
    invitation.stored?.drop();
    invitation.stored = storeInvitation(session, conversation, invitation, reason);
  };

  /** An edit that was made now might be sent and not stored, and the next tab would invite again. */
  const endAsStored = () => {
    const invitation = waiting.current;
    waiting.current = undefined;
    setChecking(false);
    invitation?.stored?.carryOut();
    invitation?.ended(invitation.stored?.reason);
  };

  /** Decides as if offline. The host checks the addresses again. */
  const hurry = () => {
    const invitation = waiting.current;
    const mistake =
      invitation && end(invitation, needsNoAnswer(invitation) ? undefined : UNCHECKED);
    if (mistake) toast(`Not added: ${invitation.addresses.join(", ")}. ${mistake}`);
  };

  const check = async (invitation: Invitation) => {
    const { addresses } = invitation;
    const mistake = findMistake(session, addresses);
    const outsider = findOutsider(session, conversation, addresses).then((reason) => {
      invitation.isVouched = !reason;
      if (reason !== invitation.stored?.reason) store(invitation, reason);
      return reason;
    }, describe);
    const tooLong = new Promise<undefined>((resolve) =>
      setTimeout(() => needsNoAnswer(invitation) && resolve(undefined), LOOK_UP_MS),
    );
    end(invitation, (await mistake) ?? (await Promise.race([outsider, tooLong])));
  };

  const start = (addresses: readonly string[], role: Role, ended: Invitation["ended"]) => {
    // A second press only repeats the first.
    if (waiting.current?.addresses.join() !== addresses.join()) hurry();
    waiting.current?.stored?.drop();
    waiting.current = { addresses, role, ended };
    store(waiting.current, needsNoAnswer(waiting.current) ? undefined : UNCHECKED);
    setChecking(true);
    void check(waiting.current);
  };

  useLayoutEffect(() => {
    const unsubscribe = leaving.subscribe((what) => (what === "page" ? endAsStored() : hurry()));
    return () => {
      unsubscribe();
      hurry();
    };
  }, [conversation]);

  return { isChecking, start, hurry };
}
