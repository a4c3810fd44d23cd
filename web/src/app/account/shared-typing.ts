import type { Client } from "../../client";
import type { DeviceStore } from "./device-store";

/** Most typing is saved sooner, and other tabs get it from the server. */
const PAUSE_MS = 1000;

/** Shows this tab's unsaved typing in the account's other tabs, and theirs here. Returns its end. */
export function shareTyping(client: Client, store: DeviceStore): () => void {
  const { tabs } = store;
  let timer: ReturnType<typeof setTimeout> | undefined;
  const share = () => {
    timer = undefined;
    if (store.unwrittenSinceMs === Infinity && tabs.hasOthers) client.siblings.share();
  };
  const shareAfterPause = () => {
    clearTimeout(timer);
    timer = setTimeout(share, PAUSE_MS);
  };
  const stops = [
    client.siblings.news.subscribe((news) => tabs.tell(news)),
    tabs.news.subscribe((news) => client.siblings.hear(news)),
    client.saveChanges.subscribe(shareAfterPause),
    store.writes.subscribe(shareAfterPause),
    tabs.wants.subscribe(() => timer ?? share()),
    () => clearTimeout(timer),
  ];
  return () => stops.forEach((stop) => stop());
}
