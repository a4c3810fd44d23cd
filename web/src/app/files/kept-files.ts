// Files that are on their way to a message stay on the device's disk, so they outlive their tab.
// They have a database of their own, since a page of 0.5.0 cannot open one with a later schema.
import { type DBSchema, type IDBPDatabase, openDB } from "idb";

const NAME = "lattice.files";

/** Where a file belongs, in terms that outlast its page. */
export interface Label {
  readonly address: string;
  readonly conversation: string;
  readonly message: number;
  /** Its item will carry this. A page of 0.6.0 left out both this and the next. */
  readonly upload?: string;
  /** The uploads that had yet to arrive when it was attached. At one place, they come first. */
  readonly ahead?: readonly string[];
  readonly wasGone: boolean;
  /** Just after the letter on its left, counting deleted items. Edits can only raise it. */
  readonly position: number;
  /** The last letters before that place. */
  readonly before: string;
  /** For a message of its own: those that it could answer, nearest first. */
  readonly parents: readonly number[];
  readonly key: string;
  /** Whether the server may have that message. */
  readonly isSent: boolean;
}

interface Schema extends DBSchema {
  labels: { key: string; value: Label; indexes: { address: string } };
  files: { key: string; value: File };
}

interface Adopted {
  readonly kept: KeptFile;
  readonly file: File;
  readonly label: Label;
}

let lastMs = 0;

/** One tab answers for each, by holding its Web Lock. */
export class KeptFile {
  private writes: Promise<unknown> = Promise.resolve();
  private isDropped = false;

  private constructor(
    /** A later file has a greater one. */
    readonly id: string,
    private readonly lock: Promise<(() => void) | undefined>,
  ) {}

  /** `isStored` is false if the disk would not take it. */
  static add(file: Promise<File>, label: Label): { kept: KeptFile; isStored: Promise<boolean> } {
    lastMs = Math.max(lastMs + 1, Date.now());
    const id = `${lastMs}/${crypto.randomUUID()}`;
    const kept = new KeptFile(id, lockOf(id));
    return { kept, isStored: kept.write(label, file) };
  }

  /** Takes over those of an account whose tabs have gone, oldest first. */
  static async adopt(address: string): Promise<Adopted[]> {
    // Tabs that shared them out would not keep them in order.
    const release = await lockOf(address);
    return release ? KeptFile.adoptEach(address).finally(release) : [];
  }

  private static async adoptEach(address: string): Promise<Adopted[]> {
    const adopted = [];
    for (const id of await idsOf(address)) {
      const lock = lockOf(id);
      const release = await lock;
      if (!release) continue;
      const [label, file] = await using((db) =>
        Promise.all([db.get("labels", id), db.get("files", id)]),
      ).catch(() => []);
      if (label && file) adopted.push({ kept: new KeptFile(id, lock), file, label });
      else release();
    }
    return adopted;
  }

  static async hasAny(address: string): Promise<boolean> {
    return (await idsOf(address)).length > 0;
  }

  async relabel(label: Label): Promise<void> {
    if (!this.isDropped) await this.write(label);
  }

  drop(): void {
    this.isDropped = true;
    void this.change((db) => {
      const tx = db.transaction(["labels", "files"], "readwrite", { durability: "strict" });
      const deletes = [...tx.objectStoreNames].map((it) => tx.objectStore(it).delete(this.id));
      return Promise.all([tx.done, ...deletes]);
    }).then(async (isGone) => isGone && (await this.lock)?.());
  }

  private write(label: Label, copy?: Promise<File>): Promise<boolean> {
    return this.change(async (db) => {
      const file = await copy;
      const tx = db.transaction(["labels", "files"], "readwrite", { durability: "strict" });
      if (!file && !(await tx.objectStore("labels").getKey(this.id))) return;
      await Promise.all([
        file && tx.objectStore("files").put(file, this.id),
        tx.objectStore("labels").put(label, this.id),
        tx.done,
      ]);
    });
  }

  /** In turn. Returns whether the disk took it. */
  private change(task: (db: IDBPDatabase<Schema>) => Promise<unknown>): Promise<boolean> {
    const done = Promise.all([this.lock, this.writes])
      .then(() => using(task))
      .then(
        () => true,
        () => false,
      );
    this.writes = done;
    return done;
  }
}

function idsOf(address: string): Promise<string[]> {
  return using((db) => db.getAllKeysFromIndex("labels", "address", address));
}

/** No connection is kept, since the browser may close one at any time. */
async function using<Result>(task: (db: IDBPDatabase<Schema>) => Promise<Result>): Promise<Result> {
  const db = await openDB<Schema>(NAME, 1, {
    upgrade(db) {
      db.createObjectStore("labels").createIndex("address", "address");
      db.createObjectStore("files");
    },
  });
  return task(db).finally(() => db.close());
}

/** Gives what releases it, or nothing if it is held. */
function lockOf(id: string): Promise<(() => void) | undefined> {
  return new Promise((answer) => {
    void navigator.locks.request(`${NAME}/${id}`, { ifAvailable: true }, (lock) =>
      lock ? new Promise<void>((release) => answer(release)) : answer(undefined),
    );
  });
}
