import { X } from "lucide-preact";
import { useState } from "preact/hooks";
import { type Conversation, type Edits, hostOf, type Role } from "../../client";
import { useSession } from "../account/session";
import { Address, Avatar, IconButton, onFirstClick } from "../ui/controls";
import { Dialog, FormError, submitted } from "../ui/dialog";
import { HISTORY_WARNING, parseAddresses } from "./addresses";
import { PeopleField } from "./people-field";
import { useLive } from "./use-changes";

const ROLE_NAMES: Readonly<Record<Role, string>> = {
  owner: "Owner",
  editor: "Editor",
  reader: "Reader",
};
const MAX_LISTED = 100;

/** Offers only what the host will accept: editors manage editors and readers, owners everyone. */
export function PeopleDialog({ conversation }: { conversation: Conversation }) {
  useLive(conversation);
  const { address: me, inbox } = useSession();
  const [error, setError] = useState<string>();
  const [filter, setFilter] = useState("");
  const participants = conversation.document?.participants ?? new Map<string, Role>();
  const here = new Set([me, ...conversation.presence.peers.map((peer) => peer.author)]);
  const roles: Role[] =
    participants.get(me) === "owner" ? ["editor", "reader", "owner"] : ["editor", "reader"];
  const roleFrom = (value: string) => roles.find((role) => role === value) ?? "reader";
  const change = (edit: (edits: Edits) => void) => conversation.canEdit && conversation.edit(edit);
  const listed = [...participants]
    .filter(([address]) => address.includes(filter))
    .sort(([a], [b]) => a.localeCompare(b));

  const add = submitted((field, form) => {
    const { addresses, error } = parseAddresses(field("people"), me);
    const known = addresses.find((address) => participants.has(address));
    setError(error ?? (known && `${known} is in this conversation already.`));
    if (error || known) return;
    change((edits) =>
      addresses.forEach((address) => edits.setParticipant(address, roleFrom(field("role")))),
    );
    form.reset();
  });
  const options = roles.map((role) => (
    <option key={role} value={role}>
      {ROLE_NAMES[role]}
    </option>
  ));

  return (
    <Dialog title="People">
      {conversation.canEdit && (
        <form class="stack tight" onSubmit={add}>
          <div class="inline-fields">
            <PeopleField
              label="Addresses to add"
              known={inbox.people().filter((address) => !participants.has(address))}
              required
              autofocus
            />
            <select name="role" aria-label="Role">
              {options}
            </select>
            <button class="button primary">Add</button>
          </div>
          <FormError error={error} />
          <p class="note">{HISTORY_WARNING}</p>
        </form>
      )}
      {participants.size > MAX_LISTED && (
        <input
          type="search"
          aria-label="Find a person"
          placeholder={`Find among ${participants.size} people`}
          onInput={(event) => setFilter(event.currentTarget.value.toLowerCase())}
        />
      )}
      <ul class="people" tabIndex={0} aria-label="Participants">
        {listed.slice(0, MAX_LISTED).map(([address, role]) => (
          <li key={address}>
            <Avatar address={address} here={here.has(address)} />
            <span class="grow">
              <Address address={address} />
              {here.has(address) && <small>{address === me ? "You" : "Here now"}</small>}
            </span>
            {conversation.canEdit && address !== me && roles.includes(role) ? (
              <>
                <select
                  aria-label={`Role of ${address}`}
                  value={role}
                  onChange={({ currentTarget }) =>
                    change((edits) => edits.setParticipant(address, roleFrom(currentTarget.value)))
                  }
                >
                  {options}
                </select>
                <IconButton
                  icon={X}
                  label={`Remove ${address}`}
                  onClick={onFirstClick(() => change((edits) => edits.removeParticipant(address)))}
                />
              </>
            ) : (
              <span class="note">{ROLE_NAMES[role]}</span>
            )}
          </li>
        ))}
      </ul>
      <p class="note">Hosted by {hostOf(conversation.id)}, which enforces these roles.</p>
    </Dialog>
  );
}
