package org.lattice.domain.account;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Strings;
import java.time.Instant;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Names;
import org.lattice.domain.proto.LedgerProto.TokenRow;
import org.lattice.domain.proto.LedgerProto.TokenRow.Scope;
import org.lattice.domain.text.Spellings;

/**
 * What a token is limited to, as users and operators say it. Each part is null for no limit.
 *
 * @param access "read" or "hook"
 */
public record TokenLimits(
    @Nullable String access, @Nullable String conversation, @Nullable Long expiresMillis) {
  public static final TokenLimits NONE = new TokenLimits(null, null, null);
  public static final String READ = "read";
  public static final String HOOK = "hook";

  private static final long LATEST_MILLIS = Instant.parse("9999-01-01T00:00:00Z").toEpochMilli();

  /** Takes a host in any spelling. */
  public TokenLimits {
    checkArgument(
        access == null || access.equals(READ) || access.equals(HOOK), "access is read or hook");
    checkArgument(conversation != null || !HOOK.equals(access), "a hook needs a conversation");
    if (conversation != null) {
      int slash = conversation.indexOf('/');
      if (slash > 0) {
        conversation =
            Spellings.domain(conversation.substring(0, slash)) + conversation.substring(slash);
      }
      checkArgument(Names.isConversation(conversation), "a conversation's id is host-domain/name");
    }
  }

  public static TokenLimits of(TokenRow token) {
    return new TokenLimits(
        switch (token.getScope().getAccess()) {
          case WRITE -> null;
          case HOOK -> HOOK;
          case READ, UNRECOGNIZED -> READ;
        },
        Strings.emptyToNull(token.getScope().getConversation()),
        token.getExpiresMs() == 0 ? null : token.getExpiresMs());
  }

  /** The path of a hook's address, or null for another token. */
  public @Nullable String hookPath(String token) {
    return HOOK.equals(access) ? "/v1/conversations/" + conversation + "/hooks/" + token : null;
  }

  /** One that only expires has a scope too, so that it cannot make a token that lasts longer. */
  TokenRow.Builder toRow(long nowMillis) {
    if (equals(NONE)) {
      return TokenRow.newBuilder();
    }
    Scope.Builder scope = Scope.newBuilder().setConversation(Strings.nullToEmpty(conversation));
    if (access != null) {
      scope.setAccess(access.equals(HOOK) ? Scope.Access.HOOK : Scope.Access.READ);
    }
    checkArgument(
        expiresMillis == null || (expiresMillis > nowMillis && expiresMillis <= LATEST_MILLIS),
        "a token's expiry is a time to come, in milliseconds since 1970");
    return TokenRow.newBuilder()
        .setScope(scope)
        .setExpiresMs(requireNonNullElse(expiresMillis, 0L));
  }
}
