import type { Shift } from "../document/shifts";

/** A delta as it is stored and sent. Its bytes never change once it may have been sent. */
export interface Submission {
  readonly conversation: string;
  readonly writer: number;
  readonly number: number;
  readonly bytes: Uint8Array;
  /** While this is unsaved, no later one is sent before it is stored. So another client may carry on. */
  readonly last?: boolean;
  /** Since the writer's last edits of the same messages. With them its text can be read exactly. */
  readonly shifts?: readonly Shift[];
  /** Set if its writer does nothing but change this address's role. */
  readonly roleOf?: string;
  /** Set if it changes access, or must keep its place beside such a change. These take effect in this order, whoever writes them. */
  readonly turn?: number;
}
