import { signal } from "@preact/signals";
import { type HttpApi, newSecret } from "../../client";
import { isPassing } from "../ui/explanations";
import { Throttle } from "../ui/throttle";
import { toastError } from "../ui/toasts";

const RETRY_MS = 2000;

type Kind = "dismiss" | "discard";

interface Errand {
  readonly kind: Kind;
  /** Of the invitation's conversation, or of the refused text. */
  readonly id: string;
  /** Makes a departure apply once, whichever tabs send it. */
  readonly key: string;
}

/** What is put away at once, and done when the server can be reached: from this page, or the next. */
export class Errands {
  private readonly waiting = signal<readonly Errand[]>([]);
  private readonly retries = new Throttle(RETRY_MS, async () => {
    this.waiting.value = this.stored();
    await Promise.all(this.waiting.value.map((errand) => this.run(errand)));
  });

  /** `done` brings the lists that an errand has changed up to date. */
  constructor(
    private readonly address: string,
    private readonly api: HttpApi,
    private readonly done: (kind: Kind, id: string) => unknown,
  ) {}

  has(kind: Kind, id: string): boolean {
    return this.waiting.value.some((it) => it.kind === kind && it.id === id);
  }

  add(kind: Kind, id: string): void {
    const errand = { kind, id, key: newSecret() };
    this.store([...this.stored(), errand]);
    void this.run(errand);
  }

  forget(kind: Kind, id: string): void {
    const all = this.stored();
    const rest = all.filter((it) => it.kind !== kind || it.id !== id);
    if (rest.length < Math.max(all.length, this.waiting.peek().length)) this.store(rest);
  }

  resume(): void {
    this.retries.request();
  }

  close(): void {
    this.retries.cancel();
  }

  private async run({ kind, id, key }: Errand): Promise<void> {
    try {
      await (kind === "dismiss"
        ? this.api.leave(id, this.address, key)
        : this.api.discardRefused(id));
      await this.done(kind, id);
    } catch (error) {
      if (isPassing(error)) {
        this.retries.request();
        return;
      }
      toastError(error);
    }
    this.forget(kind, id);
  }

  private get storageKey(): string {
    return `lattice.1.errands.${this.address}`;
  }

  private stored(): Errand[] {
    return JSON.parse(localStorage.getItem(this.storageKey) ?? "[]") as Errand[];
  }

  private store(errands: readonly Errand[]): void {
    this.waiting.value = errands;
    try {
      localStorage.setItem(this.storageKey, JSON.stringify(errands));
    } catch {
      // Storage is full. If its one try fails, what was put away comes back.
    }
  }
}
