import { X } from "lucide-preact";
import type { Session } from "../account/session";
import { hrefOf, route } from "../shell/route";
import { IconButton } from "../ui/controls";
import { type Upload, uploads } from "./uploads";

const STORED = "It stays on this device, and is sent when your server answers.";
const UNSTORED = "Keep this tab open. It is sent when your server answers.";

/** All of this tab's, whoever is signed in. */
export function UploadList({ session }: { session?: Session }) {
  return (
    <div class="uploads" role="status">
      {uploads.value.map((it) => (
        <UploadRow key={it} upload={it} session={session} />
      ))}
    </div>
  );
}

function UploadRow({ upload, session }: { upload: Upload; session: Session | undefined }) {
  const { address, conversation } = upload.label;
  const isOwn = session?.address === address;
  const { name, size } = upload.file;
  const trouble = upload.trouble.value;
  const { isSent, willRetry } = upload;
  return (
    <div class={trouble ? "notice danger" : "notice"}>
      <span>
        <b dir="auto">{name}</b> {!isOwn && `from ${address} `}
        {isOwn && conversation !== route.value.conversation && (
          <>
            for <a href={hrefOf({ conversation })}>another conversation</a>{" "}
          </>
        )}
        {trouble && `${isSent ? "may or may not have been" : "was not"} added. ${trouble}`}
        {trouble && willRetry && ` ${upload.isStored.value ? STORED : UNSTORED}`}
      </span>
      {!trouble && (
        <progress value={upload.sentBytes.value} max={size || 1} aria-label={`Uploading ${name}`} />
      )}
      {trouble && isOwn && !upload.isTooLarge && (
        <button class="button" onClick={() => void upload.run(session)}>
          Try again
        </button>
      )}
      {(!isSent || trouble) && (
        <IconButton
          icon={X}
          label={`${isSent ? "Dismiss" : "Cancel"} ${name}`}
          onClick={() => upload.end()}
        />
      )}
    </div>
  );
}
