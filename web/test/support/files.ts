import { expect } from "vitest";
import { type Conversation, fileOf } from "../../src/client";
import { bobComposes } from "./markup";
import type { Person } from "./person";

const WIDTH_PX = 900;

export async function attach(
  person: Person,
  ...files: { name: string; mimeType: string; buffer: Buffer }[]
): Promise<void> {
  const choosing = person.page.waitForEvent("filechooser");
  await person.button("Attach files").click();
  await (await choosing).setFiles(files);
}

/** As after a screenshot. */
export async function pastePicture(person: Person): Promise<void> {
  await person.page.evaluate(async (width) => {
    const canvas = new OffscreenCanvas(width, 300);
    const pen = canvas.getContext("2d");
    if (pen) pen.fillStyle = "teal";
    for (let x = 0; x < width; x += 60) pen?.fillRect(x, 300 - x / 3, 40, x / 3);
    await navigator.clipboard.write([new ClipboardItem({ "image/png": canvas.convertToBlob() })]);
  }, WIDTH_PX);
  await person.press("Control+v");
}

export async function seesPicture({ page }: Person): Promise<void> {
  const picture = page.locator("article .picture img");
  await expect
    .poll(() => picture.evaluate((image: HTMLImageElement) => image.naturalWidth))
    .toBe(WIDTH_PX);
}

/** Returns once their uploads have begun. */
export async function attachNamed(person: Person, ...names: string[]): Promise<void> {
  await attach(
    person,
    ...names.map((name) => ({ name, mimeType: "text/plain", buffer: Buffer.from(name) })),
  );
  await person.button(`Cancel ${names.at(-1)}`).waitFor();
}

/** Each upload waits until the returned function is given its name. */
export async function holdUploads({ page }: Person): Promise<(name: string) => void> {
  const released = new Set<string>();
  const waiting = new Map<string, () => void>();
  await page.route(/\/files\?/, async (route) => {
    const name = new URL(route.request().url()).searchParams.get("name") ?? "";
    if (!released.has(name)) await new Promise<void>((resolve) => waiting.set(name, resolve));
    await route.continue();
  });
  return (name) => {
    released.add(name);
    waiting.get(name)?.();
  };
}

/** The messages, with each file as its name in brackets. */
export function named({ document }: Conversation): string[] {
  return (document?.messages ?? []).map(({ items }) =>
    items.slice().reduce((text, { char, attributes }) => {
      const file = fileOf(attributes);
      return text + (file ? `[${file.name}]` : char);
    }, ""),
  );
}

/** Bob, about to write a first message, whose uploads end when the test says. */
export async function bobAttaches() {
  const { bob, conversation: alice } = await bobComposes();
  const release = await holdUploads(bob);
  const arrive = async (...names: string[]) => {
    for (const name of names) {
      release(name);
      await bob.page.locator(`article .file[data-file*="file-name=${name}&"]`).waitFor();
    }
  };
  const becomes = (...texts: string[]) => expect.poll(() => named(alice)).toEqual(texts);
  return { alice, bob, release, arrive, becomes };
}

/** How many files wait on the device's disk. */
export function keptFiles({ page }: Person): Promise<number> {
  return page.evaluate(async () => {
    const opening = indexedDB.open("lattice.files");
    await new Promise((resolve) => (opening.onsuccess = resolve));
    const count = opening.result.transaction("files").objectStore("files").count();
    await new Promise((resolve) => (count.onsuccess = resolve));
    opening.result.close();
    return count.result;
  });
}
