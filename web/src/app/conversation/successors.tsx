// A conversation does not name its successors, so they are sought among the listed ones of its title.
import { CopyPlus } from "lucide-preact";
import { useEffect, useState } from "preact/hooks";
import { type Conversation, type HttpApi, originOf } from "../../client";
import { useSession } from "../account/session";
import { hrefOf } from "../shell/route";
import { Throttle } from "../ui/throttle";

const MOST_ASKED = 5;

interface Successor {
  readonly id: string;
  readonly author: string;
}

/** For each conversation, by the id of another: what is known of whether that continues it. */
const answers = new WeakMap<Conversation, Map<string, Promise<Successor | undefined>>>();

/** Anyone can name an origin, so it counts only if the reader's own copy has that history. */
async function ask(api: HttpApi, id: string, earlier: string): Promise<Successor | undefined> {
  const [creation] = (await api.changes(id, 0, 1)).changes;
  const attributes = creation?.ops.flatMap((op) =>
    op.kind === "setAttribute" ? [[op.key, op.value] as const] : [],
  );
  const origin = originOf(new Map(attributes));
  const continues = creation && origin?.conversation === earlier && (await api.findOrigin(origin));
  return continues ? { id, author: creation.author } : undefined;
}

/** The latest that the account is in. */
export function useSuccessor(conversation: Conversation): Successor | undefined {
  const { api, inbox } = useSession();
  const [found, setFound] = useState<Successor>();
  useEffect(() => {
    const known = answers.get(conversation) ?? new Map<string, Promise<Successor | undefined>>();
    answers.set(conversation, known);
    const answerFor = (id: string) => {
      const answer = known.get(id) ?? ask(api, id, conversation.id);
      known.set(id, answer);
      return answer.catch((error: unknown) => {
        known.delete(id);
        throttle.retryIfPassing(error);
        return undefined;
      });
    };
    const throttle = new Throttle(0, async () => {
      const namesakes = inbox
        .titled(conversation.document?.attributes.get("title") ?? "")
        .filter((id) => id !== conversation.id);
      const all = await Promise.all(namesakes.slice(0, MOST_ASKED).map(answerFor));
      setFound(all.find(Boolean));
    });
    throttle.request();
    const unsubscribe = inbox.loads.subscribe(() => throttle.request());
    return () => {
      unsubscribe();
      throttle.cancel();
    };
  }, [conversation, conversation.document]);
  return found;
}

export function SuccessorBanner({ conversation }: { conversation: Conversation }) {
  const successor = useSuccessor(conversation);
  if (!successor) return null;
  return (
    <a class="banner" href={hrefOf({ conversation: successor.id })}>
      <CopyPlus /> <b>Goes on elsewhere</b>{" "}
      <span>
        {successor.author} has continued this in <u>a new conversation</u>. What you type here does
        not reach it.
      </span>
    </a>
  );
}
