import { Globe } from "lucide-preact";
import { useEffect, useState } from "preact/hooks";
import {
  allAt,
  bannedBy,
  banKey,
  type Conversation,
  domainOf,
  groupsIn,
  type HttpApi,
  type LocalDocument,
  openAt,
  type PublishedGroup,
} from "../../client";
import { useSession } from "../account/session";
import { Address } from "../ui/controls";
import { toast, toastError } from "../ui/toasts";
import { setControl } from "./restrictions";

/** The persons who are listed, and those who have written messages as members of a group. */
export function peopleIn(document: LocalDocument): Iterable<string> {
  const groups = groupsIn(document);
  if (groups.length === 0) return document.participants.keys();
  const domains = groups.map(domainOf);
  const members = document.messages
    .map(({ author }) => author)
    .filter((it) => domains.includes(domainOf(it)) && !document.attributes.has(banKey(it)));
  const listed = [...document.participants.keys()].filter((it) => !groups.includes(it));
  return new Set([...listed, ...members]);
}

/** Whether someone who has written may be taking part through a group alone. */
export function isMember(document: LocalDocument, author: string): boolean {
  return !document.participants.has(author) && [...peopleIn(document)].includes(author);
}

/** Whether the conversation lists the address, or a group that it may be in. */
export function mayTakePart(participants: readonly string[], address: string): boolean {
  const isItsGroup = (it: string) => it.startsWith("_") && domainOf(it) === domainOf(address);
  return !address.startsWith("_") && participants.some((it) => it === address || isItsGroup(it));
}

/** Those of the account's domain that it may add. None while the server does not say. */
export function useAddableGroups(api: HttpApi | undefined): readonly PublishedGroup[] {
  const [groups, setGroups] = useState<readonly PublishedGroup[]>([]);
  useEffect(() => {
    if (groups.length === 0) api?.groups().then(setGroups, () => undefined);
  }, [api]);
  return groups;
}

/** For someone who takes part only because the conversation is open. */
export function OpenBanner({ conversation }: { conversation: Conversation }) {
  const { api, address, inbox } = useSession();
  const { id, document, access, groups } = conversation;
  const domain = domainOf(address);
  const isVisitor =
    access === "open" &&
    document?.participants.has(openAt(domain)) === true &&
    [address, allAt(domain), ...groups].every((it) => !document.participants.has(it));
  const [joined, setJoined] = useState<boolean>();
  useEffect(() => {
    if (isVisitor) api.attention(id).then((it) => setJoined(it.joined), toastError);
  }, [id, isVisitor]);
  if (!isVisitor || joined === undefined) return null;
  const toggle = () =>
    api.join(id, !joined).then(() => {
      setJoined(!joined);
      inbox.reload(id);
    }, toastError);
  return (
    <p class="banner">
      <Globe /> <b>Open to everyone at {domain}</b>{" "}
      <span class="grow">{joined ? "You have joined it." : "Join to have it in your inbox."}</span>
      <button class="button" onClick={() => void toggle()}>
        {joined ? "Leave" : "Join"}
      </button>
    </p>
  );
}

export async function setBan(api: HttpApi, id: string, address: string, on: boolean) {
  const news = await setControl(api, id, banKey(address), on);
  toast(news ?? `${address} is ${on ? "banned" : "no longer banned"}.`);
}

/** Shows who is banned, and lets an owner lift that. */
export function Bans({ conversation }: { conversation: Conversation }) {
  const { api } = useSession();
  const { id, document, role } = conversation;
  const banned = [...(document?.attributes.keys() ?? [])].flatMap((key) => bannedBy(key) ?? []);
  if (banned.length === 0) return null;
  return (
    <details>
      <summary>Banned ({banned.length})</summary>
      <ul class="people" aria-label="Banned">
        {banned.map((address) => (
          <li key={address}>
            <span class="grow">
              <Address address={address} />
            </span>
            {role === "owner" && (
              <button
                class="button"
                aria-label={`Lift the ban on ${address}`}
                onClick={() => void setBan(api, id, address, false)}
              >
                Lift
              </button>
            )}
          </li>
        ))}
      </ul>
    </details>
  );
}
