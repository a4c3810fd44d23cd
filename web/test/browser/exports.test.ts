import { micromark } from "micromark";
import { gfmStrikethrough, gfmStrikethroughHtml } from "micromark-extension-gfm-strikethrough";
import { expect, test } from "vitest";
import { type ExportFormat, HttpApi } from "../../src/client";
import { BOB, credentialsOf, homeOf, join, startConversation } from "../support/federation";
import { Person } from "../support/person";
import { writeRandomThreads } from "../support/random-threads";
import { readHtml, readScreen } from "../support/readings";

const SEEDS = Array.from({ length: Number(process.env.EXPORT_SEEDS ?? 8) }, (_, i) => i + 1);
/** Few enough for all to be in the page. */
const MESSAGES = 90;

test.for(SEEDS)(
  "random threads read back from both exports as the screen shows them, seed %i",
  async (seed) => {
    const { id, version } = await startConversation([BOB], (edits) =>
      writeRandomThreads(edits, seed, MESSAGES),
    );
    const copy = await join(BOB, id);
    await expect.poll(() => copy.version).toBeGreaterThanOrEqual(version);
    await expect.poll(() => copy.document?.messages.length).toBe(MESSAGES);
    const { page } = await Person.arrive(BOB, id);
    const screen = await readScreen(page);
    expect(screen.length).toBeGreaterThan(MESSAGES / 2);

    const api = new HttpApi(() => homeOf(BOB).urls, (await credentialsOf(BOB)).token);
    const exported = async (format: ExportFormat) => (await api.export(id, format)).text();
    expect(await readHtml(page, await exported("html"))).toEqual(screen);
    // Not the library that wrote it.
    const parsed = micromark(await exported("markdown"), {
      allowDangerousHtml: true,
      extensions: [gfmStrikethrough()],
      htmlExtensions: [gfmStrikethroughHtml()],
    });
    expect(await readHtml(page, parsed)).toEqual(screen);
  },
);
