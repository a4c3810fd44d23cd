import { CopyPlus } from "lucide-preact";
import { useEffect, useState } from "preact/hooks";
import { type Attributes, originOf } from "../../client";
import { useSession } from "../account/session";
import { hrefOf } from "../shell/route";
import { Throttle } from "../ui/throttle";
import { fullTime } from "../ui/times";

/** Anyone can name an origin, so it is shown only if the reader's own copy has that history. */
export function OriginBanner({ attributes }: { attributes: Attributes }) {
  const { api } = useSession();
  const origin = originOf(attributes);
  const [found, setFound] = useState<{ timeMs: number; hasChanged: boolean }>();
  useEffect(() => {
    let isWanted = true;
    setFound(undefined);
    if (!origin) return;
    const throttle = new Throttle(0, async () => {
      const answer = await api.findOrigin(origin).catch(throttle.retryIfPassing);
      if (isWanted) setFound(answer);
    });
    throttle.request();
    return () => {
      isWanted = false;
      throttle.cancel();
    };
  }, [attributes.get("origin")]);
  if (!origin || !found) return null;
  return (
    <a class="banner" href={hrefOf({ conversation: origin.conversation })}>
      <CopyPlus /> <b>Continued</b>{" "}
      <span>
        from <u>an earlier conversation</u>, as it was on {fullTime(found.timeMs)}.
        {found.hasChanged && " That one has changed since."}
      </span>
    </a>
  );
}
