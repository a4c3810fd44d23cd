package org.lattice.node.api;

import static java.util.Comparator.comparingLong;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.account.TokenLimits;
import org.lattice.domain.admin.AccountTokens;
import org.lattice.domain.admin.Accounts;
import org.lattice.node.http.AuditLog.Event;
import org.lattice.node.http.HttpException;
import org.lattice.node.http.Response;

/** An account's own tokens. */
final class TokenCalls {
  /** {@code current} marks the token that made the call. */
  private record Token(
      String id,
      String label,
      long createdMs,
      @Nullable Long expiresMs,
      @Nullable String access,
      @Nullable String conversation,
      boolean current) {}

  private record Tokens(List<Token> tokens) {}

  private record Wanted(
      String label,
      @Nullable String secret,
      @Nullable String access,
      @Nullable String conversation,
      @JsonProperty("expiresMs") @Nullable Long expiresMs) {}

  private record Issued(String id, String label, String token, @Nullable String hook) {}

  private TokenCalls() {}

  static CompletableFuture<Response> list(Call call) {
    String own = AccountTokens.idOf(call.request().bearer());
    return call.domain()
        .accounts()
        .tokens()
        .list(call.account().name())
        .thenApply(
            tokens ->
                tokens.stream()
                    .map(
                        t ->
                            new Token(
                                t.id(),
                                t.label(),
                                t.createdMillis(),
                                t.expiresMillis(),
                                t.access(),
                                t.conversation(),
                                t.id().equals(own)))
                    .sorted(comparingLong(Token::createdMs))
                    .toList())
        .thenApply(tokens -> Bodies.json(new Tokens(tokens)));
  }

  static CompletableFuture<Response> issue(Call call) {
    Wanted wanted = call.request().json(Wanted.class);
    String label = wanted.label();
    if (label.isBlank() || label.equals(AccountTokens.SIGN_IN)) {
      throw HttpException.badRequest("Give the token a label that says what it is for.");
    }
    var limits = new TokenLimits(wanted.access(), wanted.conversation(), wanted.expiresMs());
    Accounts accounts = call.domain().accounts().bearing(call.request().bearer());
    return accounts
        .tokens()
        .issue(call.account(), label, wanted.secret(), limits)
        .thenApply(
            token -> {
              String id = AccountTokens.idOf(token);
              call.audit(Event.TOKEN_MADE).with("token", id).write();
              return Response.json(201, new Issued(id, label, token, limits.hookPath(token)));
            });
  }

  static CompletableFuture<Response> revoke(Call call) {
    String id = call.request().parameter("id");
    return call.domain()
        .accounts()
        .bearing(call.request().bearer())
        .tokens()
        .revoke(call.account().name(), id)
        .thenApply(
            found -> {
              if (!found) {
                throw HttpException.notFound("You have no token with this id.");
              }
              call.audit(Event.TOKEN_REVOKED).with("token", id).write();
              return Response.empty(204);
            });
  }
}
