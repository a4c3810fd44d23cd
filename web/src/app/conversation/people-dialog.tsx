import { X } from "lucide-preact";
import { useEffect, useRef, useState } from "preact/hooks";
import { type Absence, type Conversation, hostOf, isGroup, type Role } from "../../client";
import { nameOf } from "../account/names";
import { useSession } from "../account/session";
import { Address, Avatar, IconButton, onFirstClick } from "../ui/controls";
import { Dialog, FormError, submitted, closeDialog, openDialog } from "../ui/dialog";
import { explainRefusal } from "../ui/explanations";
import { absencesIn, describeAbsence, participantListOf, useParticipantList } from "./absences";
import { parseAddresses } from "./addresses";
import { Bans } from "./groups";
import { HistoryChoice } from "./history-choice";
import { useInvitation } from "./invitation";
import { PeopleField } from "./people-field";
import { Restrictions } from "./restrictions";
import { useLive } from "./use-changes";
import { SuccessorDialog } from "./successor-dialog";

const ROLE_NAMES: Readonly<Record<Role, string>> = {
  owner: "Owner",
  editor: "Editor",
  contributor: "Contributor",
  reader: "Reader",
};
const MAX_LISTED = 100;

/** With those whose invitation the host has yet to answer. */
export function peopleOf({ document, waitingRoles }: Conversation): ReadonlyMap<string, Role> {
  const participants = document?.participants ?? new Map<string, Role>();
  return waitingRoles.size === 0 ? participants : new Map([...waitingRoles, ...participants]);
}

/** Offers only what the host will accept: editors manage all but owners, and owners everyone. */
export function PeopleDialog({ conversation }: { conversation: Conversation }) {
  useLive(conversation);
  const session = useSession();
  const { address: me, inbox } = session;
  useParticipantList(session, conversation, true);
  const absences = absencesIn(conversation);
  const [error, setError] = useState<string>();
  const [filter, setFilter] = useState("");
  const wanted = conversation.waitingRoles;
  const participants = peopleOf(conversation);
  const isInvited = (address: string) => !conversation.document?.lists(address);
  // The page's own notice is behind the dialog.
  useEffect(
    () =>
      session.client.refusals.subscribe(({ conversation: id, reason }) => {
        if (id === conversation.id) setError(explainRefusal(reason));
      }),
    [],
  );
  const here = new Set([me, ...conversation.presence.peers.map((peer) => peer.author)]);
  const mayManage = conversation.may("invite");
  const roles: Role[] = ["editor", "contributor", "reader"];
  if (participants.get(me) === "owner") roles.push("owner");
  const roleFrom = (value: string) => roles.find((role) => role === value) ?? "reader";
  const invitation = useInvitation(session, conversation);
  const list = useRef<HTMLUListElement>(null);
  const remove = (address: string) => {
    invitation.hurry();
    if (conversation.may("invite")) conversation.edit((edits) => edits.removeParticipant(address));
    list.current?.focus({ preventScroll: true });
  };
  const listed = [...participants]
    .filter(([address]) => `${address} ${nameOf(address) ?? ""}`.toLowerCase().includes(filter))
    .sort(([a], [b]) => a.localeCompare(b));

  const isPresent = (role: Role) =>
    [...participants].some(
      ([address, held]) => held === role && !absences.has(address) && !isGroup(address),
    );
  const mayTakeOver =
    conversation.access === "open" &&
    participantListOf(conversation).value?.orphaned &&
    participants.get(me) === ((["editor", "contributor"] as const).find(isPresent) ?? "reader");

  const findRepeat = (addresses: string[], role: Role): string | undefined => {
    // Someone whose account was made after their invitation needs another.
    const known = addresses.find((address) => participants.has(address) && !absences.has(address));
    if (known) return `${known} is in this conversation already.`;
    if (role === "owner" && addresses.some(isGroup)) return "A group cannot be an owner.";
    const owner = addresses.find((address) => !roles.includes(participants.get(address) ?? role));
    return owner && `${owner} was invited as an owner, so only an owner can invite them again.`;
  };
  const setRole = (address: string, role: Role) => {
    invitation.hurry();
    if (conversation.may("invite") && peopleOf(conversation).has(address))
      conversation.changeRole(address, role);
  };
  const add = submitted((field, form) => {
    const { addresses, error } = parseAddresses(field("people"));
    const [typed, role] = [new FormData(form).get("people"), roleFrom(field("role"))];
    const mistake = error ?? findRepeat(addresses, role);
    setError(mistake);
    if (mistake) return;
    invitation.start(addresses, role, (mistake) => {
      setError(mistake);
      if (!mistake && new FormData(form).get("people") === typed) form.reset();
    });
  });
  const offerSuccessor = ({ currentTarget: { form } }: { currentTarget: HTMLButtonElement }) => {
    const data = new FormData(form ?? undefined);
    const [typed = "", role = ""] = ["people", "role"].map((name) =>
      data
        .getAll(name)
        .filter((it) => typeof it === "string")
        .join(" ")
        .trim(),
    );
    closeDialog();
    openDialog(
      <SuccessorDialog conversation={conversation} newcomers={typed} role={roleFrom(role)} />,
    );
  };
  const options = roles.map((role) => (
    <option key={role} value={role}>
      {ROLE_NAMES[role]}
    </option>
  ));

  return (
    <Dialog title="People">
      {mayManage && (
        <form class="stack tight" onSubmit={add}>
          <div class="inline-fields">
            <PeopleField
              label="Addresses to add"
              known={inbox.people().filter((address) => !participants.has(address))}
              isIn={(address) => participants.has(address) && !absences.has(address)}
              required
              autofocus
            />
            <select name="role" aria-label="Role">
              {options}
            </select>
            <button class="button primary">{invitation.isChecking ? "Adding…" : "Add"}</button>
          </div>
          <FormError error={error} />
          <HistoryChoice conversation={conversation}>
            <button type="button" class="link" onClick={offerSuccessor}>
              Continue without the history
            </button>
          </HistoryChoice>
        </form>
      )}
      {mayTakeOver && (
        <p class="notice warning">
          <b>No owner has an account that works.</b>{" "}
          <button
            class="button"
            onClick={() => conversation.edit((edits) => edits.setParticipant(me, "owner"))}
          >
            Become owner
          </button>
        </p>
      )}
      {participants.size > MAX_LISTED && (
        <input
          type="search"
          aria-label="Find a person"
          placeholder={`Find among ${participants.size} people`}
          onInput={(event) => setFilter(event.currentTarget.value.toLowerCase())}
        />
      )}
      <ul ref={list} class="people" tabIndex={0} aria-label="Participants">
        {listed.slice(0, MAX_LISTED).map(([address, role]) => (
          <li key={address}>
            <Avatar address={address} here={here.has(address)} />
            <span class="grow">
              <Address address={address} />
              {here.has(address) && <small>{address === me ? "You" : "Here now"}</small>}
              {wanted.has(address) && (
                <small>
                  Not {isInvited(address) ? "added" : "changed"} yet: waiting for{" "}
                  {hostOf(conversation.id)}
                </small>
              )}
              <AbsenceNote address={address} absence={absences.get(address)} />
            </span>
            {mayManage && address !== me && roles.includes(role) ? (
              <>
                <select
                  aria-label={`Role of ${address}`}
                  value={wanted.get(address) ?? role}
                  onKeyDown={openBeforeChoosing}
                  onChange={({ currentTarget }) => setRole(address, roleFrom(currentTarget.value))}
                >
                  {" "}
                  {options.filter(({ key }) => key !== "owner" || !isGroup(address))}
                </select>
                <IconButton
                  icon={X}
                  label={`Remove ${address}`}
                  onClick={onFirstClick(() => remove(address))}
                />
              </>
            ) : (
              <span class="note">{ROLE_NAMES[role]}</span>
            )}
          </li>
        ))}
      </ul>
      <Restrictions conversation={conversation} /> <Bans conversation={conversation} />
      <p class="note">
        Hosted by {hostOf(conversation.id)}, which enforces these roles. A contributor changes only
        their own messages.
      </p>
    </Dialog>
  );
}

/** In a closed list these keys choose at once, and would save each role on the way. */
function openBeforeChoosing(event: KeyboardEvent & { currentTarget: HTMLSelectElement }): void {
  const { key, ctrlKey, metaKey, altKey, currentTarget } = event;
  const chooses = /^(Arrow\w+|Home|End|Page\w+|\S)$/.test(key) && !ctrlKey && !metaKey && !altKey;
  // Safari has no `showPicker`, and opens the list by itself.
  if (!chooses || !("showPicker" in currentTarget)) return;
  event.preventDefault();
  currentTarget.showPicker();
}

function AbsenceNote({ address, absence }: { address: string; absence: Absence | undefined }) {
  return absence ? <small class="error absence">{describeAbsence(address, absence)}</small> : null;
}
