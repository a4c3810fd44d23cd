package org.lattice.document;

/** A well-formed delta that its conversation does not accept. The message is for people. */
public final class Refusal extends Exception {
  /** The author is not a participant, or the conversation does not exist. */
  public static final String NOT_PARTICIPANT = "not_participant";

  /** The delta would create a conversation that another writer has created. */
  public static final String EXISTS = "exists";

  /** The delta would add an address of the host's domain that has no account. */
  public static final String UNKNOWN_ACCOUNT = "unknown_account";

  /** The delta would change the role of someone who is no longer a participant. */
  public static final String REMOVED = "removed";

  /** The delta wants a rule level that some domain cannot follow. */
  public static final String OUTDATED = "outdated";

  /** The author's role does not allow an operation. */
  public static final String FORBIDDEN = "forbidden";

  /** The delta would leave participants without an owner. */
  public static final String LAST_OWNER = "last_owner";

  /** The delta's number or link does not follow its writer's last delta. */
  public static final String BAD_SEQUENCE = "bad_sequence";

  /** The base is not a version of this history, or is below the writer's last base. */
  public static final String BAD_BASE = "bad_base";

  /** An operation names a message that does not exist. */
  public static final String NO_MESSAGE = "no_message";

  /** A new message's id is taken. */
  public static final String DUPLICATE_MESSAGE = "duplicate_message";

  /** An edit runs past the end of the message as its writer saw it. */
  public static final String DOES_NOT_FIT = "does_not_fit";

  /** The delta would pass one of the {@link Limits}. */
  public static final String TOO_LARGE = "too_large";

  /** A bug kept the host from applying the delta, or one that came with it. */
  public static final String HOST_FAILED = "host_failed";

  /** An entry's rebased operations or time are not what a correct host records. */
  public static final String BAD_ENTRY = "bad_entry";

  private final String code;

  public Refusal(String code, String reason) {
    super(reason, null, false, false);
    this.code = code;
  }

  /** The same for every outsider, whether or not the conversation exists. */
  public static Refusal notParticipant() {
    return new Refusal(NOT_PARTICIPANT, "You are not a participant of this conversation.");
  }

  /** A stable name for programs, such as {@link #DOES_NOT_FIT}. */
  public String code() {
    return code;
  }

  @Override
  public String getMessage() {
    return String.valueOf(super.getMessage());
  }
}
