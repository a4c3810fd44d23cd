package org.lattice.domain.program;

/** A call that changed nothing, and would fail again if it were repeated. */
public final class DeniedException extends RuntimeException {
  /** The conversation is not here, or not the caller's to read. The two look alike. */
  public static final String NOT_FOUND = "not_found";

  public static final String KEY_REUSED = "key_reused";
  public static final String OVER_QUOTA = "over_quota";

  /** The conversation is no longer at the version that the call was meant for. */
  public static final String CHANGED = "changed";

  /** The version is from before the caller was added. */
  public static final String HISTORY_HIDDEN = "history_hidden";

  private final String code;

  /** The code is one of those above, or of a document's refusals. */
  public DeniedException(String code, String reason) {
    super(reason, null, false, false);
    this.code = code;
  }

  static DeniedException notFound(String conversation) {
    return new DeniedException(
        NOT_FOUND,
        "This server knows of no conversation " + conversation + " that you take part in.");
  }

  public static boolean hasCode(Throwable failure, String code) {
    return failure instanceof DeniedException denied && denied.code.equals(code);
  }

  @Override
  public String getMessage() {
    return String.valueOf(super.getMessage());
  }

  public String code() {
    return code;
  }
}
