/** The last mention of an account that it has not read. */
export interface Mention {
  /** Who typed it. */
  readonly by: string;
  readonly message: number;
  readonly version: number;
  readonly timeMs: number;
  readonly everyone: boolean;
  readonly snippet: string;
}

/** What an account has chosen for a conversation. */
export interface Choices {
  readonly muted?: boolean;
  readonly archived?: boolean;
  readonly markedUnread?: boolean;
}

export interface Attention extends Choices {
  readonly id: string;
  readonly title?: string;
  readonly readVersion: number;
  readonly mention?: Mention;
  /** Whether the account has joined it as an open conversation. */
  readonly joined?: boolean;
}
