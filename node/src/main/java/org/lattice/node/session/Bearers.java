package org.lattice.node.session;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.lattice.domain.Domain;
import org.lattice.domain.account.TokenUse;
import org.lattice.domain.admin.AccountTokens;
import org.lattice.domain.admin.Accounts;
import org.lattice.domain.budget.Pool;
import org.lattice.domain.call.EndedTokenException;
import org.lattice.node.http.HttpException;
import org.lattice.node.http.Request;
import org.lattice.platform.Loop;

/** Checks the tokens of requests against one shard's accounts, on its loop. */
public final class Bearers {
  /** What a waiting request takes besides its body. */
  private static final int REQUEST_BYTES = 8 << 10;

  /** An owner of memory that is no account. It has one share, so it never takes an account's. */
  private static final String STRANGERS = "(unknown tokens)";

  private final Accounts accounts;

  /** Requests that wait for the latest commit, before which nothing else counts them. */
  private final Pool unchecked;

  public Bearers(Loop loop, Domain domain) {
    this.accounts = domain.accounts();
    this.unchecked =
        new Pool(loop::execute, domain.settings().budget().waitingCalls(), "waiting calls");
  }

  /**
   * The account whose token the request bears. Otherwise the answer is 401, or 403 if its limits
   * forbid the call.
   */
  public CompletableFuture<Accounts.Account> authenticate(Request request) {
    String token = request.bearer();
    return counted(
            request,
            requireNonNullElse(accounts.tokens().knownOwner(token), STRANGERS),
            () ->
                accounts
                    .tokens()
                    .identify(token)
                    .thenCompose(
                        found ->
                            found.isEmpty() && endsItsOwnToken(request)
                                ? accounts.tokens().awaitEnded(token).thenApply(_ -> found)
                                : completedFuture(found)))
        .thenApply(found -> found.orElseThrow(EndedTokenException::new))
        .thenApply(
            bearer -> {
              if (!request.use().isOpenTo(bearer.token())) {
                throw new HttpException(403, "forbidden", "This token is not meant for this call.");
              }
              return bearer.account();
            });
  }

  /**
   * Answers 401 if this node has learnt, since the request was authenticated, that its token ended.
   */
  public void requireStillValid(Request request) {
    if (accounts.tokens().knownOwner(request.bearer()) == null) {
      throw new EndedTokenException();
    }
  }

  /**
   * Its caller takes 401 for success, and it may repeat a call that some shard has yet to hear of.
   */
  private static boolean endsItsOwnToken(Request request) {
    return request.use().equals(TokenUse.SIGN_OUT)
        || (request.method().equals("DELETE")
            && request.path().equals("/v1/tokens/" + AccountTokens.idOf(request.bearer())));
  }

  <T> CompletableFuture<T> counted(
      Request request, String owner, Supplier<CompletableFuture<T>> lookUp) {
    Pool.Claim claim = unchecked.claim(owner, _ -> {});
    if (!claim.tryAdd((long) REQUEST_BYTES + request.bodyBytes())) {
      throw HttpException.unavailable("Too many calls wait for their tokens to be checked.");
    }
    return completedFuture(lookUp).thenCompose(Supplier::get).whenComplete((_, _) -> claim.set(0));
  }
}
