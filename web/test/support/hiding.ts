// A headless tab is never hidden, so these tell the page that it is.
import { expect } from "vitest";
import { DOZE_AFTER_MS } from "../../src/app/conversation/dozing";
import type { Conversation } from "../../src/client";
import type { Person } from "./person";

export function setHidden({ page }: Person, hidden: boolean): Promise<void> {
  return page.evaluate((value) => {
    Object.defineProperty(document, "hidden", { value, configurable: true });
    document.dispatchEvent(new Event("visibilitychange"));
  }, hidden);
}

/** Hides the tab, as if for so long that it has left the room, where `other` then is alone. */
export async function doze(person: Person, other: Conversation): Promise<void> {
  await expect.poll(() => other.presence.peers.some(({ isShown }) => isShown)).toBe(true);
  const timers = await person.page.evaluateHandle((afterMs) => {
    const timers: (() => void)[] = [];
    window.setInterval = new Proxy(Reflect.get(window, "setInterval"), {
      apply(set, _, [task, ms]: [() => void, number]) {
        if (ms === afterMs && document.hidden) timers.push(task);
        return set(task, ms);
      },
    });
    return timers;
  }, DOZE_AFTER_MS);
  await setHidden(person, true);
  await expect
    .poll(async () => {
      await timers.evaluate((timers) => timers.forEach((task) => task()));
      return other.presence.count;
    })
    .toBe(0);
}
