import type { Page } from "playwright-core";
import { expect } from "vitest";
import { type Options, Person } from "./person";

/** Someone with a sign-in of their own, which a test may end. */
export async function signedIn(
  address: string,
  conversation = "",
  options: Options = {},
): Promise<Person> {
  const person = await Person.arrive(address, "", { ...options, signedOut: true });
  await person.signIn();
  await person.reads("Work it out together");
  await person.page.goto(`/#/${conversation}`);
  if (conversation) await person.page.locator("article").first().waitFor();
  return person;
}

/** Makes the page's writes to IndexedDB fail. Returns what ends that. */
export async function breakStorage(page: Page): Promise<() => Promise<unknown>> {
  const disk = await page.evaluateHandle(() => {
    const disk = { full: true };
    IDBObjectStore.prototype.put = new Proxy(Reflect.get(IDBObjectStore.prototype, "put"), {
      apply(put, store: IDBObjectStore, values: [unknown]) {
        if (disk.full) throw new DOMException("The disk is full.", "QuotaExceededError");
        return put.apply(store, values);
      },
    });
    return disk;
  });
  return () => disk.evaluate((disk) => (disk.full = false));
}

/** Waits for earlier writes to IndexedDB to end, and makes later ones wait. Returns what ends that. */
export async function occupyStorage(page: Page, address: string): Promise<() => Promise<unknown>> {
  const free = await page.evaluateHandle(async (name) => {
    const opening = indexedDB.open(name);
    await new Promise((resolve) => (opening.onsuccess = resolve));
    const store = opening.result.transaction("unsaved", "readwrite").objectStore("unsaved");
    const ended = new Promise((resolve) => (store.transaction.oncomplete = resolve));
    let busy = true;
    await new Promise((begun) => {
      // Other transactions wait for as long as this one keeps making requests.
      const hold = () => busy && (store.count().onsuccess = () => begun(hold()));
      hold();
    });
    return async () => {
      busy = false;
      await ended;
    };
  }, `lattice/${address}`);
  return () => free.evaluate((free) => free());
}

/** Calls reach the server, but their answers are lost, until the returned function is called. */
export async function loseAnswers(
  page: Page,
  method: string,
  url: string,
): Promise<() => Promise<void>> {
  await page.route(url, async (route) => {
    if (route.request().method() !== method) return route.continue();
    await route.fetch();
    return route.abort();
  });
  return () => page.unroute(url);
}

export async function inspectWideAndNarrow(person: Person, name: string): Promise<void> {
  await person.inspect(name);
  await person.page.setViewportSize({ width: 375, height: 667 });
  await person.inspect(`${name}-phone`);
  await person.page.setViewportSize({ width: 1280, height: 800 });
}

/** Every node answers these calls with 503. Returns what ends that, once the page has met it. */
export async function answer503(page: Page, url: RegExp): Promise<() => Promise<void>> {
  let [isDown, failures] = [true, 0];
  await page.route(url, (route) => {
    if (!isDown) return route.continue();
    failures++;
    const headers = { "Access-Control-Allow-Origin": "*" };
    return route.fulfill({ status: 503, headers, json: { message: "the shard is being split" } });
  });
  return async () => {
    await expect.poll(() => failures).toBeGreaterThan(0);
    // Past the calls that a page makes in any case, after a connection or a change.
    await page.waitForTimeout(5000);
    isDown = false;
  };
}
