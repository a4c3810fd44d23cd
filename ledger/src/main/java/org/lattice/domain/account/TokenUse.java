package org.lattice.domain.account;

import org.jspecify.annotations.Nullable;
import org.lattice.domain.proto.LedgerProto.TokenRow;
import org.lattice.domain.proto.LedgerProto.TokenRow.Scope;

/**
 * What a token is offered for. Sockets and HTTP calls both ask here whether it may do that. See
 * journal/tokens-for-programs.md.
 *
 * @param conversation null for what concerns the whole account
 */
public record TokenUse(Kind kind, @Nullable String conversation) {
  public static final TokenUse CREDENTIALS = new TokenUse(Kind.CREDENTIALS, null);
  public static final TokenUse INBOX = new TokenUse(Kind.READ, null);
  public static final TokenUse ANYWHERE = new TokenUse(Kind.WRITE, null);
  public static final TokenUse SIGN_OUT = new TokenUse(Kind.SIGN_OUT, null);

  /** What is asked of a token. */
  public enum Kind {
    READ,
    WRITE,
    /** Posting through a hook's address. */
    HOOK,
    /** Ending the token itself. */
    SIGN_OUT,
    /** Tokens, passwords and subscriptions, and whatever has not said what it is. */
    CREDENTIALS
  }

  /** The token must be valid too. */
  public boolean isOpenTo(TokenRow token) {
    Scope.Access access = token.getScope().getAccess();
    String only = token.getScope().getConversation();
    boolean there = only.isEmpty() || only.equals(conversation);
    return switch (kind) {
      case READ -> there && (access == Scope.Access.READ || access == Scope.Access.WRITE);
      case WRITE -> there && access == Scope.Access.WRITE;
      case HOOK -> there && access == Scope.Access.HOOK;
      case SIGN_OUT -> true;
      case CREDENTIALS -> !token.hasScope();
    };
  }
}
