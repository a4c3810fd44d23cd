package org.lattice.node.session;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.base.Ascii;
import com.google.common.hash.Hashing;
import java.net.InetAddress;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Names;
import org.lattice.domain.Domain;
import org.lattice.domain.account.TokenUse;
import org.lattice.domain.admin.AccountTokens;
import org.lattice.domain.admin.Accounts;
import org.lattice.domain.text.Spellings;
import org.lattice.node.http.AuditLog;
import org.lattice.node.http.AuditLog.Event;
import org.lattice.node.http.HttpException;
import org.lattice.node.http.Request;
import org.lattice.node.http.Response;
import org.lattice.node.http.Router;
import org.lattice.platform.Loop;

/** Exchanges a password for a token, and a token for the name of its account. */
public final class SignIn {
  /** Of a request with a password, which is parsed and kept before anyone is known. */
  private static final int MOST_BODY_BYTES = 64 << 10;

  /** An owner of memory that is no account. */
  private static final String SIGNING_IN = "(sign-ins)";

  private final Accounts accounts;
  private final String suffix;
  private final PasswordHasher passwords;
  private final Attempts attempts;
  private final PasswordChecks checks;
  private final Bearers bearers;

  private record Credentials(String name, String password, @Nullable String secret) {}

  private record NewPassword(String current, String replacement) {}

  /** The answer to any way of signing in. */
  public record SignedIn(String token, String address) {}

  public SignIn(Loop loop, Domain domain, PasswordHasher passwords) {
    this.accounts = domain.accounts();
    this.suffix = "@" + domain.settings().domain();
    this.passwords = passwords;
    this.attempts = new Attempts(loop::nanos);
    this.checks = new PasswordChecks(loop);
    this.bearers = new Bearers(loop, domain);
  }

  public Bearers bearers() {
    return bearers;
  }

  public void addTo(Router router) {
    router
        .add("POST", "/v1/sign-in", this::signIn)
        .add("POST", "/v1/sign-out", this::signOut)
        .add("POST", "/v1/password", this::changePassword);
  }

  public static <T> T smallJson(Request request, Class<T> type) {
    if (request.bodyBytes() > MOST_BODY_BYTES) {
      throw new HttpException(413, "too_large", "This call's body is at most 64 KiB.");
    }
    return request.json(type);
  }

  private CompletableFuture<Response> signIn(Request request) {
    Credentials credentials = smallJson(request, Credentials.class);
    String name = nameIn(credentials.name());
    limited(request, () -> attempts.require(name, request.source()));
    return bearers
        .counted(request, SIGNING_IN, () -> accounts.find(name))
        .thenCompose(
            account ->
                check(name, account, credentials.password(), request)
                    .thenApply(right -> account.filter(_ -> right).orElseThrow(SignIn::wrong)))
        .thenCompose(
            account ->
                accounts.tokens().issue(account, AccountTokens.SIGN_IN, credentials.secret()))
        .thenApply(
            token -> {
              request
                  .audit(Event.SIGN_IN)
                  .with("account", name)
                  .with("by", "password")
                  .with("token", AccountTokens.idOf(token))
                  .write();
              return Response.json(new SignedIn(token, name + suffix));
            });
  }

  private CompletableFuture<Response> signOut(Request request) {
    String id = AccountTokens.idOf(request.bearer());
    request.setUse(TokenUse.SIGN_OUT);
    return bearers
        .authenticate(request)
        .thenCompose(
            account ->
                accounts
                    .tokens()
                    .revoke(account.name(), id)
                    .thenRun(
                        () ->
                            request
                                .audit(Event.SIGN_OUT)
                                .with("account", account.name())
                                .with("token", id)
                                .write()))
        .thenApply(_ -> Response.empty(204));
  }

  private CompletableFuture<Response> changePassword(Request request) {
    return bearers
        .authenticate(request)
        .thenCompose(
            account -> {
              request.requireRecent();
              NewPassword given = smallJson(request, NewPassword.class);
              PasswordHasher.checkNew(given.replacement(), "The new password");
              return request
                  .allowingFor(
                      check(account.name(), Optional.of(account), given.current(), request))
                  .thenCompose(
                      right ->
                          right
                              ? change(account, given, request)
                              : requireRepeat(account, given, request));
            })
        .thenApply(_ -> Response.empty(204));
  }

  /**
   * A repeat of a change whose answer was lost finds the replacement in force. It changes nothing,
   * so the tokens that were made since stay valid.
   */
  private CompletableFuture<Void> requireRepeat(
      Accounts.Account account, NewPassword given, Request request) {
    if (!account.passwordReceipt().equals(receipt(given, request))) {
      throw notTheOldPassword();
    }
    return requireInForce(account, given, request, SignIn::notTheOldPassword);
  }

  private CompletableFuture<Void> requireInForce(
      Accounts.Account account,
      NewPassword given,
      Request request,
      Supplier<HttpException> otherwise) {
    return check(account.name(), Optional.of(account), given.replacement(), request)
        .thenCompose(
            right -> {
              if (!right) {
                throw otherwise.get();
              }
              return accounts.tokens().awaitEnded();
            });
  }

  /** Names the token and the old password. Without the token, it tells nothing of either. */
  private static String receipt(NewPassword given, Request request) {
    return Hashing.hmacSha256(request.bearer().getBytes(UTF_8))
        .hashString(given.current(), UTF_8)
        .toString();
  }

  private CompletableFuture<Void> change(
      Accounts.Account checked, NewPassword given, Request request) {
    return request
        .allowingFor(passwords.hash(given.replacement()))
        .thenCompose(
            hash ->
                accounts
                    .forCaller(request::requireAwaited)
                    .changePassword(checked, hash, request.bearer(), receipt(given, request)))
        .thenCompose(
            changed -> {
              if (!changed) {
                return requireOvertaken(given, request);
              }
              request.audit(Event.PASSWORD_CHANGED).with("account", checked.name()).write();
              return completedFuture(null);
            });
  }

  /** The account has changed under this call, which is right if another try of it did that. */
  private CompletableFuture<Void> requireOvertaken(NewPassword given, Request request) {
    return bearers
        .authenticate(request)
        .thenCompose(
            now -> {
              if (!now.passwordReceipt().equals(receipt(given, request))) {
                throw justChanged();
              }
              return requireInForce(now, given, request, SignIn::justChanged);
            });
  }

  /** People type their whole address, and phones capitalise it. */
  private String nameIn(String typed) {
    String text = Ascii.toLowerCase(typed.strip());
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

  /** Whether the password is right. A wrong one counts against the limits. */
  private CompletableFuture<Boolean> check(
      String name, Optional<Accounts.Account> account, String password, Request request) {
    InetAddress source = request.source();
    return checks.inTurn(
        source,
        () -> {
          limited(request, () -> attempts.charge(name, source));
          return passwords
              .matches(password, account.map(Accounts.Account::passwordHash).orElse(null))
              .whenComplete(
                  (right, failure) -> {
                    if (failure != null) {
                      attempts.refund(name, source);
                    } else if (right) {
                      attempts.refund(name, source);
                      attempts.remember(name, source);
                    } else {
                      // An unknown name may be a password, typed into the wrong field.
                      refusal(request, account.isPresent() ? "wrong password" : "unknown account")
                          .with("account", account.isPresent() ? name : null)
                          .write();
                    }
                  });
        });
  }

  private void limited(Request request, Runnable attempt) {
    try {
      attempt.run();
    } catch (HttpException tooMany) {
      refusal(request, "too many wrong passwords").write();
      throw tooMany;
    }
  }

  private static AuditLog.Line refusal(Request request, String reason) {
    return request.audit(Event.SIGN_IN_REFUSED).with("by", "password").with("reason", reason);
  }

  /** Not 401, which would tell the caller that its token is no good. */
  private static HttpException notTheOldPassword() {
    return new HttpException(403, "forbidden", "The current password is wrong.");
  }

  private static HttpException justChanged() {
    return HttpException.conflict("The account has just been changed. Try again.");
  }

  private static HttpException wrong() {
    return HttpException.unauthorized("The name or the password is wrong.");
  }
}
