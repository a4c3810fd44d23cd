package org.lattice.node.signon;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.base.Ascii;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.io.IOException;
import java.net.InetAddress;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.Domain;
import org.lattice.domain.account.AccountConflictException;
import org.lattice.domain.account.Links;
import org.lattice.domain.account.Tokens;
import org.lattice.domain.admin.AccountTokens;
import org.lattice.domain.admin.SignOns;
import org.lattice.domain.text.PersonNames;
import org.lattice.domain.text.Spellings;
import org.lattice.node.Secrets;
import org.lattice.node.http.AuditLog.Event;
import org.lattice.node.http.HttpException;
import org.lattice.node.http.Request;
import org.lattice.node.http.Response;
import org.lattice.node.http.Router;
import org.lattice.node.session.SignIn;
import org.lattice.platform.Loop;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Exchanges a visit to the provider for a token. A node keeps nothing between the two calls. */
public final class SignOn {
  private static final Logger LOG = LoggerFactory.getLogger(SignOn.class);
  private static final int MOST_AT_ONCE = 256;
  private static final int MOST_FROM_ONE_SOURCE = 64;
  private static final long WARNING_GAP_NANOS = Duration.ofSeconds(10).toNanos();

  private final Loop loop;
  private final String domain;
  private final SignOnConfig config;
  private final Supplier<List<URI>> nodes;
  private final Provider provider;
  private final SignOns signOns;
  private final Multiset<InetAddress> asking = HashMultiset.create();
  private long quietUntilNanos;

  /** What the sign-in page is told. */
  public record Offer(String label, boolean passwords) {
    public static @Nullable Offer of(@Nullable SignOnConfig config) {
      return config == null ? null : new Offer(config.label(), config.passwords());
    }
  }

  private record Start(String origin, @Nullable Boolean afresh) {}

  private record Started(URI url, String flow) {}

  private record Finish(String origin, String flow, String query) {}

  private SignOn(Loop loop, Domain domain, SignOnConfig config, Supplier<List<URI>> nodes) {
    this.nodes = nodes;
    this.loop = loop;
    this.domain = domain.settings().domain();
    this.config = config;
    this.provider = new Provider(config);
    this.signOns = new SignOns(domain);
    this.quietUntilNanos = loop.nanos();
  }

  /**
   * Comes before the routes of passwords, whose place it may take. It asks the provider nothing, so
   * a node starts while that is down.
   */
  public static void addTo(
      Router router,
      Loop loop,
      Domain domain,
      @Nullable SignOnConfig config,
      Supplier<List<URI>> nodes)
      throws IOException {
    Router.Handler start = SignOn::absent;
    Router.Handler finish = SignOn::absent;
    if (config != null) {
      var _ = config.registration().readSecret();
      if (!config.passwords()) {
        router
            .add("POST", "/v1/sign-in", SignOn::turnedOff)
            .add("POST", "/v1/password", SignOn::turnedOff);
      }
      SignOn signOn = new SignOn(loop, domain, config, nodes);
      start = signOn.limited(signOn::start);
      finish = signOn.limited(signOn::finish);
    }
    router.add("POST", "/v1/sign-on/start", start).add("POST", "/v1/sign-on/finish", finish);
  }

  static HttpException refusal(String message) {
    return new HttpException(403, "forbidden", message);
  }

  private static CompletableFuture<Response> turnedOff(Request request) {
    throw refusal("Passwords are turned off. Use single sign-on.");
  }

  private static CompletableFuture<Response> absent(Request request) {
    throw HttpException.notFound("This server has no single sign-on.");
  }

  private CompletableFuture<Response> start(Request request) {
    Start given = SignIn.smallJson(request, Start.class);
    URI back = wayBack(given.origin());
    Flow flow = Flow.begin(loop.wallMillis());
    return ask(() -> provider.entrance(flow, back, requireNonNullElse(given.afresh(), false)))
        .thenApply(url -> Response.json(new Started(url, flow.text())));
  }

  private CompletableFuture<Response> finish(Request request) {
    Finish given = SignIn.smallJson(request, Finish.class);
    URI back = wayBack(given.origin());
    Flow flow = Flow.resume(given.flow(), loop.wallMillis());
    // The code works once, so a node that could not log the token leaves it for a sibling.
    return signOns
        .requireReady()
        .thenCompose(_ -> ask(() -> provider.claims(flow, back, given.query())))
        .thenCompose(
            claims ->
                signOns.signIn(
                    person(claims),
                    flow.visit(),
                    Secrets.generate(Secrets.UNGUESSABLE_LENGTH),
                    loop.wallMillis() + config.lifetime().toMillis()))
        .handle(
            (token, failure) -> {
              if (failure != null) {
                throw explain(request, failure);
              }
              String name = Tokens.name(Tokens.key(token));
              request
                  .audit(Event.SIGN_IN)
                  .with("account", name)
                  .with("by", "provider")
                  .with("token", AccountTokens.idOf(token))
                  .write();
              return Response.json(new SignIn.SignedIn(token, name + "@" + domain));
            });
  }

  private RuntimeException explain(Request request, Throwable failure) {
    Throwable cause = requireNonNullElse(failure.getCause(), failure);
    request
        .audit(Event.SIGN_IN_REFUSED)
        .with("by", "provider")
        .with("reason", cause.getMessage())
        .write();
    return cause instanceof AccountConflictException
        ? refusal(String.valueOf(cause.getMessage()))
        : new CompletionException(cause);
  }

  /** A browser leaves out the default port, and writes the host in lower case. */
  private URI wayBack(String origin) {
    List<String> urls =
        Stream.concat(
                nodes.get().stream().map(URI::toString), config.registration().otherUrls().stream())
            .toList();
    return urls.stream()
        .filter(
            url ->
                url.equals(origin) || Ascii.equalsIgnoreCase(url.replaceFirst(":443$", ""), origin))
        .findFirst()
        .map(url -> URI.create(url + "/"))
        .orElseThrow(
            () ->
                HttpException.badRequest(
                    "Single sign-on is not set up for this address. Open " + urls.getFirst()));
  }

  private SignOns.Person person(Claims claims) {
    String subject = claim(claims, config.subjectClaim());
    return new SignOns.Person(
        Links.identity(config.registration().issuer(), subject),
        () -> newAccount(claims, subject),
        PersonNames.shown(claims.text("name")));
  }

  private String newAccount(Claims claims, String subject) {
    SignOnConfig.Newcomers newcomers = config.newcomers();
    if (!newcomers.admitted()) {
      throw refusal(
          "You have no account here. Ask your administrator to link one to the subject %s."
              .formatted(subject));
    }
    String address = claim(claims, newcomers.claim());
    boolean isEmail = newcomers.claim().equals(Claims.EMAIL);
    if (isEmail && claims.token().getClaim(Claims.VERIFIED) == null) {
      requireAnswer(claims);
    }
    if (isEmail && claims.isEmailUnverified()) {
      throw refusal("The provider has not verified your address, " + address + ".");
    }
    int at = address.lastIndexOf('@');
    if (at < 0
        ? isEmail
        : !newcomers.domains().contains(Spellings.domain(address.substring(at + 1)))) {
      throw refusal(
          "This server makes accounts only for addresses at %s, and yours is %s."
              .formatted(String.join(" or ", newcomers.domains()), address));
    }
    return PersonNames.account(address);
  }

  private String claim(Claims claims, String name) {
    String value = claims.text(name);
    if (value.isEmpty()) {
      requireAnswer(claims);
      String cause =
          claims.failure() == null
              ? ""
              : " Its user info failed: " + claims.failure().getMessage() + ".";
      throw refusal(
          "The provider sent no claim named %s.%s Tell your administrator.".formatted(name, cause));
    }
    return value;
  }

  /** What the user info would have said is unknown if it could not be reached. */
  private void requireAnswer(Claims claims) {
    if (claims.failure() instanceof IOException cause) {
      throw unreachable(cause);
    }
  }

  /** Waits for the provider on a thread of its own. The future completes on the loop. */
  private <T> CompletableFuture<T> ask(Callable<T> question) {
    CompletableFuture<T> answer = new CompletableFuture<>();
    Thread.startVirtualThread(
        () -> {
          try {
            T value = question.call();
            loop.execute(() -> answer.complete(value));
          } catch (IOException e) {
            loop.execute(() -> answer.completeExceptionally(unreachable(e)));
          } catch (Exception | StackOverflowError e) {
            loop.execute(() -> answer.completeExceptionally(e));
          }
        });
    return answer;
  }

  /** Anyone can make these calls, and a provider that is down makes each of them wait. */
  private Router.Handler limited(Router.Handler handler) {
    return request -> {
      InetAddress source = request.source();
      if (asking.size() >= MOST_AT_ONCE || asking.count(source) >= MOST_FROM_ONE_SOURCE) {
        throw HttpException.unavailable("Too many people are signing in. Try again.");
      }
      asking.add(source);
      return completedFuture(request)
          .thenCompose(handler::handle)
          .whenComplete((_, _) -> asking.remove(source));
    };
  }

  private HttpException unreachable(IOException cause) {
    if (loop.nanos() - quietUntilNanos >= 0) {
      quietUntilNanos = loop.nanos() + WARNING_GAP_NANOS;
      LOG.warn("Cannot ask the provider {}: {}", config.registration().issuer(), cause.toString());
    }
    return HttpException.unavailable(
        "Your organisation's sign-in service cannot be reached. Try again later.");
  }
}
