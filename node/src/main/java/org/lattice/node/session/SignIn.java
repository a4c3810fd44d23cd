package org.lattice.node.session;

import static java.util.Comparator.comparingLong;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.net.InetAddress;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Names;
import org.lattice.domain.Domain;
import org.lattice.domain.admin.Accounts;
import org.lattice.domain.text.Spellings;
import org.lattice.node.http.HttpException;
import org.lattice.node.http.Request;
import org.lattice.node.http.Response;
import org.lattice.node.http.Router;
import org.lattice.platform.Loop;

/** Exchanges a password for a token, and a token for the name of its account. */
public final class SignIn {
  /** Marks the tokens that came from a password. */
  public static final String LABEL = "sign-in";

  /** Past this many, signing in ends the account's oldest sign-in. */
  private static final int MOST_SIGN_INS = 200;

  private final Accounts accounts;
  private final String suffix;
  private final PasswordHasher passwords;
  private final Attempts attempts;
  private final AccessLog log;

  private record Credentials(String name, String password, @Nullable String secret) {}

  private record NewPassword(String current, String replacement) {}

  private record SignedIn(String token, String address) {}

  public SignIn(Loop loop, Domain domain, PasswordHasher passwords) {
    this.accounts = domain.accounts();
    this.suffix = "@" + domain.settings().domain();
    this.passwords = passwords;
    this.attempts = new Attempts(loop::nanos);
    this.log = new AccessLog(loop::nanos);
  }

  public void addTo(Router router) {
    router
        .add("POST", "/v1/sign-in", this::signIn)
        .add("POST", "/v1/sign-out", this::signOut)
        .add("POST", "/v1/password", this::changePassword);
  }

  /** The account whose token the request bears. Otherwise the answer is 401. */
  public CompletableFuture<Accounts.Account> authenticate(Request request) {
    return accounts
        .authenticate(request.bearer())
        .thenApply(
            account ->
                account.orElseThrow(() -> HttpException.unauthorized("The token is not valid.")));
  }

  private CompletableFuture<Response> signIn(Request request) {
    Credentials credentials = request.json(Credentials.class);
    String name = nameIn(credentials.name());
    return check(name, List.of(credentials.password()), request)
        .thenApply(account -> account.orElseThrow(SignIn::wrong))
        .thenCompose(
            account ->
                makeRoom(name)
                    .thenCompose(_ -> accounts.issueToken(account, LABEL, credentials.secret())))
        .thenApply(
            token -> {
              AccessLog.record(request, name + " signed in, with token " + Accounts.tokenId(token));
              return Response.json(new SignedIn(token, name + suffix));
            });
  }

  private CompletableFuture<Response> signOut(Request request) {
    String id = Accounts.tokenId(request.bearer());
    return authenticate(request)
        .thenCompose(
            account ->
                accounts
                    .revokeToken(account.name(), id)
                    .thenRun(
                        () ->
                            AccessLog.record(request, account.name() + " signed out token " + id)))
        .thenApply(_ -> Response.empty(204));
  }

  private CompletableFuture<Response> changePassword(Request request) {
    return authenticate(request)
        .thenCompose(
            account -> {
              NewPassword given = request.json(NewPassword.class);
              PasswordHasher.checkLength(given.replacement(), "The new password");
              // A repeat of a change whose answer was lost finds the replacement in force.
              return check(account.name(), List.of(given.current(), given.replacement()), request)
                  .thenApply(checked -> checked.orElseThrow(SignIn::notTheOldPassword))
                  .thenCompose(checked -> change(checked, given.replacement(), request));
            })
        .thenApply(_ -> Response.empty(204));
  }

  private CompletableFuture<Void> change(
      Accounts.Account checked, String password, Request request) {
    return passwords
        .hash(password)
        .thenCompose(hash -> accounts.changePassword(checked, hash, request.bearer()))
        .thenAccept(
            changed -> {
              if (!changed) {
                throw HttpException.conflict("The account has just been changed. Try again.");
              }
              AccessLog.record(request, checked.name() + " changed their password");
            });
  }

  /** People type their whole address, and phones capitalise it. */
  private String nameIn(String typed) {
    String text = typed.strip().toLowerCase(Locale.ROOT);
    String address = text.contains("@") ? Spellings.address(typed.strip()) : text + suffix;
    if (!Names.isAddress(address)) {
      throw wrong();
    }
    if (!address.endsWith(suffix)) {
      throw HttpException.unauthorized(
          "This server has only addresses that end in " + suffix + ". Sign in at your own.");
    }
    return address.substring(0, address.length() - suffix.length());
  }

  /** The account, if one of the passwords is right. A failure counts against the limits. */
  private CompletableFuture<Optional<Accounts.Account>> check(
      String name, List<String> candidates, Request request) {
    InetAddress source = request.source();
    try {
      attempts.charge(name, source);
    } catch (HttpException tooMany) {
      log.refused(request, "was refused a try at a password, after too many wrong ones");
      throw tooMany;
    }
    return accounts
        .find(name)
        .thenCompose(
            account ->
                matchesAny(candidates, account.map(Accounts.Account::passwordHash).orElse(null))
                    .thenApply(
                        right -> {
                          if (!right) {
                            // An unknown name may be a password, typed into the wrong field.
                            String whose = account.isPresent() ? name : "an unknown account";
                            log.refused(request, "gave a wrong password for " + whose);
                          }
                          return account.filter(_ -> right);
                        }))
        .whenComplete(
            (account, failure) -> {
              if (failure != null || account.isPresent()) {
                attempts.refund(name, source);
              }
              if (failure == null && account.isPresent()) {
                attempts.remember(name, source);
              }
            });
  }

  private CompletableFuture<Boolean> matchesAny(List<String> candidates, @Nullable String hash) {
    CompletableFuture<Boolean> found = completedFuture(false);
    for (String candidate : candidates) {
      found =
          found.thenCompose(
              right -> right ? completedFuture(true) : passwords.matches(candidate, hash));
    }
    return found;
  }

  private CompletableFuture<Boolean> makeRoom(String name) {
    return accounts
        .tokens(name)
        .thenCompose(
            tokens -> {
              List<Accounts.Token> signIns =
                  tokens.stream()
                      .filter(token -> token.label().equals(LABEL))
                      .sorted(comparingLong(Accounts.Token::createdMillis))
                      .toList();
              return signIns.size() < MOST_SIGN_INS
                  ? completedFuture(false)
                  : accounts.revokeToken(name, signIns.getFirst().id());
            });
  }

  /** Not 401, which would tell the caller that its token is no good. */
  private static HttpException notTheOldPassword() {
    return new HttpException(403, "forbidden", "The current password is wrong.");
  }

  private static HttpException wrong() {
    return HttpException.unauthorized("The name or the password is wrong.");
  }
}
