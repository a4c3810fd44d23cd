import { type Attention, type HttpApi, HttpError } from "../../client";
import { signal } from "@preact/signals";
import { describe } from "../ui/explanations";
import { Throttle } from "../ui/throttle";
import { type Alert, claim, notify, shownBy } from "./alert";
import { activeWorker } from "./worker";

/** Whether this browser shows its own notifications for an account, and takes pushes for it. */
export class Notifications {
  static readonly arePossible = "Notification" in globalThis && "serviceWorker" in navigator;

  /** Why none will come once the last tab has closed. Empty if they will, undefined until known. */
  readonly pushProblem = signal<string | undefined>(undefined);
  private readonly key: string;
  private readonly renewals = new Throttle(0, async () => {
    if (!this.areOn) return;
    try {
      await this.subscribe();
      this.pushProblem.value = "";
    } catch (error) {
      this.pushProblem.value = describe(error);
      if (error instanceof HttpError) this.renewals.retryIfPassing(error);
    }
  });

  constructor(
    private readonly address: string,
    private readonly api: HttpApi,
  ) {
    this.key = `lattice.1.notify.${address}`;
  }

  get areOn(): boolean {
    const isAllowed = Notifications.arePossible && Notification.permission === "granted";
    return isAllowed && localStorage.getItem(this.key) !== null;
  }

  async turnOn(): Promise<void> {
    if ((await Notification.requestPermission()) !== "granted")
      throw new Error("Allow notifications for this site in your browser’s settings first.");
    await activeWorker();
    localStorage.setItem(this.key, "on");
    this.pushProblem.value = undefined;
    this.renew();
  }

  async turnOff(): Promise<void> {
    await this.api.unsubscribe();
    localStorage.removeItem(this.key);
  }

  /** The browser's subscription, the sign-in or the server's key may be new since the last visit. */
  renew(): void {
    if (this.pushProblem.peek() !== "") this.renewals.request();
  }

  close(): void {
    this.renewals.cancel();
  }

  async show(alert: Alert): Promise<void> {
    const registration = await activeWorker();
    if (await claim(alert)) await notify(registration, alert);
  }

  /** Takes away those that have been read, here or on another device. */
  async withdrawRead(entries: readonly Attention[]): Promise<void> {
    if (!this.areOn) return;
    for (const shown of await shownBy(await activeWorker())) {
      const { address, conversation, mention } = shown.data as Alert;
      const read = entries.find(({ id }) => id === conversation)?.readVersion ?? 0;
      if (address === this.address && read >= mention.version) shown.close();
    }
  }

  private async subscribe(): Promise<void> {
    const key = await this.api.pushKey();
    if (!key) throw new Error("Your server sends no pushes.");
    const { pushManager } = await activeWorker();
    const options = { userVisibleOnly: true, applicationServerKey: key };
    const subscription = await pushManager.subscribe(options).catch(async (error: unknown) => {
      const hasOtherKey = error instanceof DOMException && error.name === "InvalidStateError";
      if (!hasOtherKey) throw new Error("This browser could not reach its push service.");
      await (await pushManager.getSubscription())?.unsubscribe();
      return pushManager.subscribe(options);
    });
    if (this.areOn) await this.api.subscribe(subscription.toJSON());
  }
}
