import { CloudCheck, CloudUpload, Laptop, Server, TriangleAlert } from "lucide-preact";
import { domainOf, hostOf } from "../../client";
import { type Session, useSession } from "../account/session";
import { type TypingPlace, type TypingState, worstOf } from "../account/typing-state";
import { hrefOf } from "./route";

type Shown = Omit<TypingState, "place"> & {
  readonly place: TypingPlace | "refused";
  /** Refused text, or a file that was not added, stays until it is discarded, and must not hide where other typing is. */
  readonly waiting?: TypingState;
};

/** The worst of all that the account has typed on this device, or that its server holds. Of equals, the open conversation's. */
export function statusOf({ typing, held, refused }: Session, open?: string): Shown {
  const openFirst = <It extends { conversation?: string }>(all: readonly It[]) => [
    ...all.filter(({ conversation }) => conversation === open),
    ...all,
  ];
  const isAside = ({ place, unsent, conversation = "" }: TypingState) =>
    place === "held" && !unsent && conversation !== open && held.aside.value.includes(conversation);
  const states = openFirst([...typing.all.value, ...held.states.value]).filter(
    (it) => !isAside(it),
  );
  const worst = worstOf(states.filter(({ place }) => place !== "unadded"));
  // Only this asks for something to be done at once.
  if (worst.place === "tab") return worst;
  const file = states.find(({ place }) => place === "unadded");
  const kept = file ?? openFirst(refused.all.value)[0];
  if (!kept) return worst;
  const waiting = worst.place === "saved" ? undefined : worst;
  const place = file ? "unadded" : "refused";
  return { ...worst, place, moving: false, conversation: kept.conversation, waiting };
}

function describe({ place, moving, conversation, inAnotherTab }: Shown, own: string) {
  const host = conversation ? hostOf(conversation) : "its host";
  const labels = {
    saved: [CloudCheck, "Saved", "All that you have typed on this device is saved."],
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
    uploading: [CloudUpload, "Uploading…", "A file is on its way to your server."],
    unadded: [TriangleAlert, "Not all saved", "A file was not added. Its tab says why."],
    tab: [
      TriangleAlert,
      inAnotherTab ? "Only in another tab" : "Only in this tab",
      "This browser could not store your edits. Keep the tab open.",
    ],
    refused: [TriangleAlert, "Not all saved", `${host} refused some of your text.`],
  } as const;
  const [Icon, label, detail] = labels[place];
  return { Icon, label: moving ? `${label}…` : label, detail };
}

export function AccountStatus({ open }: { open?: string }) {
  const session = useSession();
  const status = statusOf(session, open);
  const { place, conversation, waiting } = status;
  const own = domainOf(session.address);
  const { Icon, label, detail } = describe(status, own);
  const rest = waiting && describe(waiting, own);
  const elsewhere = place !== "saving" && conversation && conversation !== open;
  return (
    <>
      <span
        class="save-status"
        data-state={place}
        title={rest ? `${detail} ${rest.detail}` : detail}
      >
        <Icon /> {rest ? `${label} · ${rest.label}` : label}
      </span>
      {elsewhere && (
        <a class="status-link" href={hrefOf({ conversation })}>
          {open ? "in another conversation" : "Show"}
        </a>
      )}
    </>
  );
}
