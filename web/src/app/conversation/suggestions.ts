// Whom someone may mean by the end of a list of people.
import { useEffect, useState } from "preact/hooks";
import type { Completions, HttpApi } from "../../client";

const PAUSE_MS = 60;
const AGAIN_MS = 400;
const MOST_TRIES = 8;

/** What follows the last separator or whole address. A name may have spaces in it. */
export function unfinished(list: string): string {
  const last = list.split(/[,;>]/).at(-1) ?? "";
  return last.replace(/^.*@\S*\s/s, "").trimStart();
}

/** The server's answer for the text, or meanwhile its answer for an earlier one. */
export function useCompletions(api: HttpApi | undefined, text: string): Completions | undefined {
  const [found, setFound] = useState<Completions>();
  useEffect(() => {
    if (!api || text === "") {
      setFound(undefined);
      return;
    }
    let wanted = true;
    const ask = async (tries: number) => {
      if (!wanted) return;
      const answer = await api.people(text).catch(() => undefined);
      setFound((earlier) => (wanted ? answer : earlier));
      const mayFindMore = answer?.partial ?? true;
      if (mayFindMore && tries < MOST_TRIES) setTimeout(() => void ask(tries + 1), AGAIN_MS);
    };
    setTimeout(() => void ask(1), PAUSE_MS);
    return () => void (wanted = false);
  }, [api, text]);
  return text === "" ? undefined : found;
}
