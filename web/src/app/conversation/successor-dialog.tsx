import { useRef, useState } from "preact/hooks";
import { type Conversation, hostOf, HttpError, lastRolesIn, type Role, ROLES } from "../../client";
import { useSession } from "../account/session";
import { KeptText } from "../shell/kept-text";
import { navigate } from "../shell/route";
import { Address } from "../ui/controls";
import { closeDialog, Dialog, DialogForm } from "../ui/dialog";
import { describe, isUnanswered } from "../ui/explanations";
import { fullTime } from "../ui/times";
import { absencesIn, isPresent } from "./absences";
import { parseAddresses } from "./addresses";
import { bringAlong } from "./bringing";
import { PeopleField } from "./people-field";
import { SuccessorBanner } from "./successors";
import { useLive } from "./use-changes";

interface Props {
  readonly conversation: Conversation;
  /** What has been typed of the people to add, and their role. */
  readonly newcomers?: string;
  readonly role?: Role;
}

/** More are too many to choose among, or to list in a call. */
const MOST_OFFERED = 2000;

function lowerOf(role: Role, other = role): Role {
  return ROLES.indexOf(other) < ROLES.indexOf(role) ? other : role;
}

/** As a node of 0.4.0 does, during an upgrade. */
function lacksInheritance(failure: unknown): boolean {
  return (
    failure instanceof HttpError && failure.status === 400 && failure.message.includes("inherited")
  );
}

export function SuccessorDialog({ conversation, newcomers = "", role = "editor" }: Props) {
  const { api, client, address: me, inbox, held, store } = useSession();
  useLive(conversation);
  const { id, document, host, saveState } = conversation;
  const heldHere = held.all.value.filter((it) => it.conversation === id);
  const leftOut = [
    conversation.earlierTyping(),
    conversation.unsavedTyping(),
    ...heldHere.map(({ text }) => text),
  ]
    .map((text) => text.trim())
    .filter(Boolean)
    .join("\n\n");
  const [error, setError] = useState<string>();
  const [isBusy, setBusy] = useState(false);
  /** A try that got no answer is repeated under its name, so it makes no second conversation. */
  const names = useRef(new Map<string, string>()).current;
  const roles = document?.participants ?? new Map<string, Role>();
  const absences = absencesIn(conversation);
  const present = new Set(
    [...roles.keys()].filter((address) => address !== me && isPresent(absences.get(address))),
  );
  const isCrowd = present.size > MOST_OFFERED;
  /** That of a try which made nothing. Another name would count as the day's second crowd. */
  const unused = useRef<string>(undefined);
  const lastMs = (document?.messages ?? [])
    .filter((message) => !document?.awaitsMessage(message))
    .reduce((last, { timeMs, changedMs }) => Math.max(last, timeMs, changedMs), 0);

  const create = async (chosen: readonly string[], unwanted: readonly string[]) => {
    // Neither this tab's document nor the server knows of a change that waits in another tab.
    const onDevice = lastRolesIn(await store.shared.unanswered(id).catch(() => []));
    const isRemoved = (address: string) => onDevice.has(address) && !onDevice.get(address);
    const { waitingRoles } = conversation;
    const changed = [...onDevice.keys(), ...waitingRoles.keys()].filter((it) => present.has(it));
    const without = isCrowd ? [...unwanted, ...changed.filter(isRemoved)] : undefined;
    const addresses = (isCrowd ? [...chosen, ...changed] : chosen).filter(
      (address) => !unwanted.includes(address) && !(present.has(address) && isRemoved(address)),
    );
    const people = addresses.map((address) => ({
      address,
      role: lowerOf(
        lowerOf(roles.get(address) ?? role, waitingRoles.get(address)),
        onDevice.get(address),
      ),
    }));
    const inherited = addresses.filter((address) => present.has(address));
    const request = JSON.stringify([people, inherited, without]);
    const key = names.get(request) ?? client.newName();
    const name = names.get(key) ?? unused.current ?? key;
    names.set(request, key).set(key, name);
    unused.current = undefined;
    const making = api
      .successor(id, people, key, name, inherited, without)
      .catch((failure: unknown) => {
        if (isCrowd || !lacksInheritance(failure)) throw failure;
        if (heldHere.length > 0)
          throw new HttpError(
            409,
            "Your server is being upgraded, and cannot yet tell whom your held edits remove. Try again afterwards.",
          );
        return api.successor(id, people, key, name);
      });
    return making.catch((failure: unknown) => {
      if (!isUnanswered(failure)) names.delete(request);
      if (isCrowd && failure instanceof HttpError && failure.status === 422) unused.current = name;
      throw failure;
    });
  };

  const submit = (field: (name: string) => string) => {
    const { addresses, error: mistake } = parseAddresses(field("people"));
    const unwanted = parseAddresses(field("without"));
    const stranger = unwanted.addresses.find((address) => !roles.has(address));
    const error =
      mistake ?? unwanted.error ?? (stranger && `${stranger} is not in this conversation.`);
    setError(error);
    if (error || isBusy) return;
    setBusy(true);
    const brought = field("bring") ? leftOut : "";
    const bring = async (successor: string) => {
      const request = JSON.stringify([successor, brought]);
      names.set(request, names.get(request) ?? client.newName());
      await bringAlong(api, { from: id, to: successor }, brought, names.get(request));
      held.setAside(id);
      return successor;
    };
    create(addresses, unwanted.addresses)
      .then((successor) => (brought ? bring(successor) : successor))
      .then(
        (successor) => {
          closeDialog();
          navigate({ conversation: successor });
        },
        (failure: unknown) => {
          setBusy(false);
          setError(describe(failure));
        },
      );
  };

  return (
    <Dialog title="Continue in a new conversation">
      <DialogForm action={isBusy ? "Copying…" : "Continue"} error={error} onSubmit={submit}>
        <p>
          Your own server will host it, with the present text and files but none of the history.
          This conversation stays as it is.
        </p>
        <SuccessorBanner conversation={conversation} />
        {host.state !== "live" && (
          <p class="notice warning">
            Your copy may lack later edits from {hostOf(id)}.
            {lastMs > 0 && ` Its last message changed on ${fullTime(lastMs)}.`}
          </p>
        )}
        {isCrowd && (
          <label>
            All {present.size.toLocaleString()} other people come along, except
            <input name="without" placeholder="Nobody" autocomplete="off" />
          </label>
        )}
        {present.size > 0 && !isCrowd && (
          <div class="group-members">
            <ul aria-label="People to bring along">
              {[...present].map((address) => (
                <li key={address}>
                  <label>
                    <input type="checkbox" name="people" value={address} defaultChecked />
                    <Address address={address} />
                  </label>
                </li>
              ))}
            </ul>
          </div>
        )}
        <PeopleField
          label="Also add"
          known={inbox.people().filter((address) => !roles.has(address))}
          isIn={(address) => roles.has(address)}
          initial={newcomers}
        />
        {(saveState !== "saved" || heldHere.length > 0) && (
          <div class="notice warning">
            Your edits that are not saved yet are left out.
            <KeptText conversation={id} text={leftOut} />
            {leftOut && (
              <label class="choice">
                <input type="checkbox" name="bring" value="1" /> Add this as a message at the end
              </label>
            )}
          </div>
        )}
      </DialogForm>
    </Dialog>
  );
}
