package org.lattice.node.admin;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.base.Strings;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Names;
import org.lattice.domain.account.TokenLimits;
import org.lattice.domain.admin.AccountLists;
import org.lattice.domain.admin.AccountTokens;
import org.lattice.domain.admin.Accounts;
import org.lattice.node.http.AuditLog.Event;
import org.lattice.node.http.HttpException;
import org.lattice.node.http.Request;
import org.lattice.node.http.Response;
import org.lattice.node.http.Worker;
import org.lattice.node.session.PasswordHasher;

/** The admin API's calls about accounts and their tokens. */
final class AccountCalls {

  /** Without {@code keep_tokens}, tokens end only with a password that differs. */
  private static final long UNLESS_CHANGED = -1;

  private final Accounts accounts;
  private final PasswordHasher passwords;
  private final Worker worker;

  AccountCalls(Accounts accounts, PasswordHasher passwords, Worker worker) {
    this.worker = worker;
    this.accounts = accounts;
    this.passwords = passwords;
  }

  CompletableFuture<Response> put(Request request) {
    long keepTokens = request.number("keep_tokens", 0, 1, UNLESS_CHANGED);
    boolean newTokens = request.number("new_tokens", 0, 1, 0) == 1;
    Boolean exempt =
        request.optional("exempt") == null ? null : request.number("exempt", 0, 1, 0) == 1;
    return worker
        .run(() -> Batches.read(request, Admin.NewAccount[].class))
        .thenCompose(
            given ->
                put(request, given, keepTokens, newTokens, exempt)
                    .thenApply(
                        left -> {
                          log(request, given, left);
                          return answer(left);
                        }));
  }

  private static Response answer(AccountLists.LeftAlone left) {
    List<String> unknown = left.unknownTokens().isEmpty() ? null : left.unknownTokens();
    return left.disabled().isEmpty() && left.endedTokens().isEmpty() && unknown == null
        ? Response.empty(204)
        : Response.json(new Admin.LeftAlone(left.disabled(), left.endedTokens(), unknown));
  }

  private static void log(
      Request request, List<Admin.NewAccount> given, AccountLists.LeftAlone left) {
    Set<String> disabled = Set.copyOf(left.disabled());
    Set<String> ended =
        Sets.union(Set.copyOf(left.endedTokens()), Set.copyOf(left.unknownTokens()));
    record Changed(String account, boolean password, boolean token) {}
    List<Changed> all =
        given.stream()
            .filter(account -> !disabled.contains(account.name()))
            .map(
                account ->
                    new Changed(
                        account.name(),
                        account.password() != null,
                        account.token() != null && !ended.contains(account.name())))
            .toList();
    for (List<Changed> line : Lists.partition(all, Admin.ITEMS_A_LINE)) {
      request.audit(Event.ACCOUNTS_SET).with("accounts", line).write();
    }
  }

  private CompletableFuture<AccountLists.LeftAlone> put(
      Request request,
      List<Admin.NewAccount> given,
      long keepTokens,
      boolean newTokens,
      @Nullable Boolean exempt) {
    List<AccountLists.NewAccount> hashed = new ArrayList<>();
    for (Admin.NewAccount account : given) {
      if (account.password() != null) {
        PasswordHasher.checkNew(account.password(), "The password of " + account.name());
      }
    }
    accounts.lists().check(withoutPasswords(given));
    // Tokens end when the hash changes, so a list that comes again must not get new salts.
    CompletableFuture<Map<String, String>> known =
        accounts.passwordHashes(
            given.stream()
                .filter(account -> account.password() != null && keepTokens == UNLESS_CHANGED)
                .map(Admin.NewAccount::name)
                .toList());
    // One after another, so that users' sign-ins get their turns in between.
    CompletableFuture<?> done = known;
    for (Admin.NewAccount account : given) {
      String password = account.password();
      done =
          done.thenCompose(
                  _ ->
                      password == null
                          ? completedFuture(null)
                          : request.allowingFor(
                              passwords.hashUnlessSame(password, known.join().get(account.name()))))
              .thenAccept(
                  hash ->
                      hashed.add(
                          new AccountLists.NewAccount(
                              account.name(), hash, account.token(), exempt)));
    }
    return done.thenCompose(
        _ -> accountsFor(request).lists().put(hashed, keepTokens == 1, newTokens));
  }

  CompletableFuture<Response> endInvalidTokens(Request request) {
    return worker
        .run(() -> Batches.read(request, Admin.NewAccount[].class))
        .thenCompose(
            given -> accountsFor(request).lists().endInvalidTokens(withoutPasswords(given)))
        .thenApply(Response::json);
  }

  private static List<AccountLists.NewAccount> withoutPasswords(List<Admin.NewAccount> given) {
    return given.stream().map(a -> new AccountLists.NewAccount(a.name(), null, a.token())).toList();
  }

  CompletableFuture<Response> list(Request request) {
    int limit = (int) request.number("limit", 1, Admin.MAX_BATCH, Admin.MAX_BATCH);
    return accounts
        .list(request.query("after", ""), limit)
        .thenCompose(page -> worker.json(page.stream().map(AccountCalls::describe).toList()));
  }

  CompletableFuture<Response> rename(Request request) {
    return worker
        .run(() -> Batches.read(request, Admin.Name[].class))
        .thenCompose(
            given -> {
              Map<String, String> names = new LinkedHashMap<>();
              for (Admin.Name one : given) {
                checkArgument(
                    names.put(one.name(), one.displayName()) == null,
                    "%s is in the list twice",
                    one.name());
              }
              return accountsFor(request).rename(names);
            })
        .thenApply(_ -> Response.empty(204));
  }

  CompletableFuture<Response> doubts(Request request) {
    return accounts.doubts(request.query("after", ""), Admin.MAX_BATCH).thenCompose(worker::json);
  }

  CompletableFuture<Response> dismissDoubts(Request request) {
    return accounts.dismissDoubts().thenApply(_ -> Response.empty(204));
  }

  CompletableFuture<Response> get(Request request) {
    return existing(request).thenApply(account -> Response.json(describe(account)));
  }

  CompletableFuture<Response> disable(Request request) {
    return change(request, accountsFor(request)::disable);
  }

  CompletableFuture<Response> enable(Request request) {
    return change(request, accountsFor(request)::enable);
  }

  CompletableFuture<Response> removePassword(Request request) {
    return change(request, accountsFor(request)::removePassword);
  }

  private CompletableFuture<Response> change(
      Request request, Function<String, CompletableFuture<Void>> change) {
    return existing(request)
        .thenCompose(account -> change.apply(account.name()))
        .thenApply(_ -> Response.empty(204));
  }

  CompletableFuture<Response> tokens(Request request) {
    return existing(request)
        .thenCompose(account -> accounts.tokens().list(account.name()))
        .thenApply(Response::json);
  }

  CompletableFuture<Response> issueToken(Request request) {
    String label = request.query("label", "");
    long expires = request.number("expires_millis", 1, Long.MAX_VALUE, 0);
    var limits =
        new TokenLimits(
            request.optional("access"),
            request.optional("conversation"),
            expires == 0 ? null : expires);
    return existing(request)
        .thenCompose(
            account -> {
              if (account.disabled()) {
                throw HttpException.conflict(
                    account.name() + (account.locked() ? " is locked." : " is disabled."));
              }
              return accounts.tokens().issue(account, label, null, limits);
            })
        .thenApply(
            token -> {
              String id = AccountTokens.idOf(token);
              request
                  .audit(Event.TOKEN_MADE)
                  .with("account", request.parameter("name"))
                  .with("token", id)
                  .write();
              return Response.json(new Admin.IssuedToken(id, token, limits.hookPath(token)));
            });
  }

  CompletableFuture<Response> revokeToken(Request request) {
    return existing(request)
        .thenCompose(account -> accounts.tokens().revoke(account.name(), request.parameter("id")))
        .thenApply(
            found -> {
              if (!found) {
                throw HttpException.notFound("The account has no token with that id.");
              }
              return Response.empty(204);
            });
  }

  private Accounts accountsFor(Request request) {
    return accounts.forCaller(request::requireAwaited);
  }

  private CompletableFuture<Accounts.Account> existing(Request request) {
    String name = request.parameter("name");
    HttpException missing = HttpException.notFound("There is no account named " + name + ".");
    if (!Names.isAddress(name + "@domain")) {
      throw missing;
    }
    return accounts.find(name).thenApply(account -> account.orElseThrow(() -> missing));
  }

  private static Admin.Account describe(Accounts.Account account) {
    return new Admin.Account(
        account.name(),
        account.passwordHash() != null,
        account.disabled(),
        account.locked() ? true : null,
        Strings.emptyToNull(account.profile().displayName()),
        Strings.emptyToNull(account.profile().issuer()),
        Strings.emptyToNull(account.profile().subject()),
        account.profile().exempt() ? true : null);
  }
}
