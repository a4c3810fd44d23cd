// Each account has a database of its own in IndexedDB.
import { type DBSchema, type IDBPDatabase, openDB } from "idb";
import type { Refusal, Submission } from "../../client";

const SCHEMA_VERSION = 1;
const PREFIX = "lattice/";

export type KeptRefusal = Omit<Refusal, "undone"> & {
  readonly timeMs: number;
  /** For people to read. Refusals that earlier releases kept have none. */
  readonly undone?: readonly string[];
};

interface Schema extends DBSchema {
  unsaved: {
    key: [writer: number, number: number];
    value: Submission & { readonly tab: string };
    indexes: { tab: string };
  };
  refused: { key: number; value: KeptRefusal };
}

export type DeviceDatabase = IDBPDatabase<Schema>;

export function openDatabase(address: string): Promise<DeviceDatabase> {
  return openDB<Schema>(PREFIX + address, SCHEMA_VERSION, {
    upgrade(db) {
      db.createObjectStore("unsaved", { keyPath: ["writer", "number"] }).createIndex("tab", "tab");
      db.createObjectStore("refused", { keyPath: "writer" });
    },
  });
}

export async function addressesWithDatabases(): Promise<string[]> {
  const all = await indexedDB.databases();
  return all.flatMap(({ name }) => (name?.startsWith(PREFIX) ? [name.slice(PREFIX.length)] : []));
}

export async function tabsWithDeltas(db: DeviceDatabase): Promise<string[]> {
  const tabs: string[] = [];
  let cursor = await db.transaction("unsaved").store.index("tab").openKeyCursor(null, "nextunique");
  for (; cursor; cursor = await cursor.continue()) tabs.push(cursor.key);
  return tabs;
}
