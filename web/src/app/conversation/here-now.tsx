import type { Conversation } from "../../client";
import { Avatar } from "../ui/controls";
import { toast } from "../ui/toasts";
import type { Stage } from "./stage";
import { useLive } from "./use-changes";

const MAX_AVATARS = 4;

/** Who else has the conversation open. A person's picture leads to their cursor. */
export function HereNow({ stage, conversation }: { stage: Stage; conversation: Conversation }) {
  useLive(conversation);
  const here = [...new Set(conversation.presence.peers.map((peer) => peer.author))];
  const goTo = (address: string) => {
    const { peers } = conversation.presence;
    const place = peers.findLast((peer) => peer.author === address && peer.place)?.place;
    if (place) stage.revealPlace(place);
    else toast(`${address} is reading, and has no cursor in a message.`);
  };
  const more = conversation.presence.count - Math.min(here.length, MAX_AVATARS);
  if (here.length + more === 0) return null;
  return (
    <div class="presence" role="group" aria-label="Here now">
      {here.slice(0, MAX_AVATARS).map((address) => (
        <button key={address} aria-label={`Go to ${address}`} onClick={() => goTo(address)}>
          <Avatar address={address} here />
        </button>
      ))}
      {more > 0 && <span class="more">+{more.toLocaleString()}</span>}
    </div>
  );
}
