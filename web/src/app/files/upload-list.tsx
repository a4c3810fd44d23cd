import { X } from "lucide-preact";
import type { Session } from "../account/session";
import { hrefOf, route } from "../shell/route";
import { IconButton } from "../ui/controls";
import { type Upload, uploads } from "./uploads";

/** All of this tab's, whoever is signed in, since closing it would lose them. */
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
  const { address, conversation } = upload.destination;
  const isOwn = session?.address === address;
  const { name, size } = upload.file;
  const trouble = upload.trouble.value;
  const isSent = upload.destination.isSent.value;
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
