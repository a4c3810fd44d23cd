package org.lattice.node.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.base.Splitter;
import com.google.common.base.Utf8;
import com.google.protobuf.UnsafeByteOperations;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.util.NetUtil;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.net.InetAddress;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.account.TokenUse;
import org.lattice.domain.files.Pieces;
import org.lattice.domain.proto.ForwardProto.Asking;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.TokenStreamLocation;
import tools.jackson.core.exc.InputCoercionException;
import tools.jackson.core.exc.StreamReadException;
import tools.jackson.core.exc.UnexpectedEndOfInputException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.exc.UnrecognizedPropertyException;

/** An HTTP request. Asking for a part that is missing or malformed answers 400. */
public final class Request {
  /** Looking these up for each item of a long list would hold the loop. */
  private static final ClassValue<List<Field>> FIELDS =
      new ClassValue<>() {
        @Override
        protected List<Field> computeValue(Class<?> type) {
          return Arrays.stream(type.getRecordComponents()).map(Field::of).toList();
        }
      };

  private static final long PATIENCE_NANOS =
      MILLISECONDS.toNanos(AcceptLimits.LONGEST_QUEUE_MILLIS);

  /** For a client that sends its call and at once closes its half, to which it has a right. */
  private static final long HUNG_UP_PATIENCE_NANOS = SECONDS.toNanos(1);

  private static final String BEARER = "Bearer ";
  private static final String BYTE_ORDER_MARK = "\uFEFF";

  /** A target may have these before its path (RFC 9112, 3.2.2). */
  private static final Pattern SCHEME_AND_HOST = Pattern.compile("(?i)^https?://[^/?]*/?");

  /** What a request needs of its connection. For any thread. */
  interface Caller {
    boolean hasHungUp();

    /** Whether another node has answered in this one's place, with 503. */
    default boolean wasTurnedAway() {
      return false;
    }

    void markAsOperator();

    /** What it holds of the node's memory is this account's, until the call is answered. */
    void chargeTo(String account);
  }

  private final HttpRequest head;
  private final byte[] body;
  private final Caller caller;
  private final @Nullable Pieces pieces;
  private InetAddress source;
  private final String path;
  private final Map<String, List<String>> query;
  private Map<String, String> parameters = Map.of();
  private volatile @Nullable String operator;
  private @Nullable AuditLog audit;
  private TokenUse use = TokenUse.CREDENTIALS;
  private volatile long arrivedNanos = System.nanoTime();
  private int hops;
  private List<String> findings = List.of();

  Request(
      HttpRequest head, byte[] body, @Nullable Pieces pieces, InetAddress source, Caller caller) {
    this.pieces = pieces;
    this.caller = caller;
    this.head = head;
    this.body = body;
    this.source = source;
    try {
      QueryStringDecoder target = targetOf(head);
      this.path = target.path();
      this.query = target.parameters();
    } catch (IllegalArgumentException e) {
      throw HttpException.badRequest("The URL has a malformed % escape.");
    }
  }

  static QueryStringDecoder targetOf(HttpRequest head) {
    // Netty gives a character for each byte, and curl sends a query's UTF-8 unescaped.
    String uri = new String(head.uri().getBytes(ISO_8859_1), UTF_8);
    return QueryStringDecoder.builder()
        .semicolonIsNormalChar(true)
        .build(SCHEME_AND_HOST.matcher(uri).replaceFirst("/"));
  }

  public String method() {
    return head.method().name();
  }

  /** Whether the client has closed its half of the connection, and so may not hear the answer. */
  public boolean isAbandoned() {
    return caller.hasHungUp();
  }

  /**
   * Answers 503 to a write whose client may have given up on it. That client may have repeated it
   * at another node, and made later changes, which this one would undo.
   */
  public void requireRecent() {
    long patience = isAbandoned() ? HUNG_UP_PATIENCE_NANOS : PATIENCE_NANOS;
    if (writes() && (caller.wasTurnedAway() || System.nanoTime() - arrivedNanos > patience)) {
      throw HttpException.unavailable("This call waited too long at this node. Repeat it.");
    }
  }

  /**
   * The same for a change to an account, and stricter: a call that a cut link has held back looks
   * new, but for the close that comes with it.
   */
  public void requireAwaited() {
    if (writes() && isAbandoned()) {
      throw HttpException.unavailable(
          "Keep both halves of the connection open until this call is answered.");
    }
    requireRecent();
  }

  /** For a step that a client knows to be slow. Its time does not age the request. */
  public <T> CompletableFuture<T> allowingFor(CompletableFuture<T> step) {
    long ageNanos = System.nanoTime() - arrivedNanos;
    return step.whenComplete((_, _) -> arrivedNanos = System.nanoTime() - ageNanos);
  }

  boolean writes() {
    return !head.method().equals(HttpMethod.GET)
        && !head.method().equals(HttpMethod.HEAD)
        && !head.method().equals(HttpMethod.OPTIONS);
  }

  /** It had lain in the kernel for so long when it was read. */
  void setUnreadMillis(long millis) {
    arrivedNanos = System.nanoTime() - MILLISECONDS.toNanos(millis);
  }

  /** It is answered, however long that takes and however full the node is. */
  public void markAsOperators(String name) {
    operator = name;
    caller.markAsOperator();
  }

  /** Begins a line of the audit log, with who made this request and from where. */
  public AuditLog.Line audit(AuditLog.Event event) {
    return Objects.requireNonNull(audit).line(event, source, operator);
  }

  /**
   * A body takes memory while it is streamed, and at the node that passed it on. That is not its
   * whole address's to pay for.
   */
  public void chargeBodyTo(String account) {
    if (pieces != null || hops > 0) {
      caller.chargeTo(account);
    }
  }

  /** Whether another node has passed it on, and has checked the admin secret. */
  public boolean isOperatorsFromSibling() {
    return operator != null && hops > 0;
  }

  /** What the node that passed it on had worked out. See {@link NoCopyException}. */
  public List<String> findings() {
    return findings;
  }

  public int bodyBytes() {
    return body.length;
  }

  /** The body of a call that {@link Router#stream} names. */
  public Pieces pieces() {
    return Objects.requireNonNull(pieces);
  }

  /** Its Content-Length, or 0. */
  public long statedBytes() {
    return HttpUtil.getContentLength(head, 0L);
  }

  public String path() {
    return path;
  }

  /** The client's address, also behind a trusted proxy. */
  public InetAddress source() {
    return source;
  }

  public @Nullable String header(CharSequence name) {
    return head.headers().get(name);
  }

  /** The items of a header that is a list, from all of its lines. */
  List<String> listed(CharSequence name) {
    String all = String.join(",", head.headers().getAll(name));
    return Splitter.on(',').trimResults().omitEmptyStrings().splitToList(all);
  }

  /** The path segment that matched {@code {name}} in the route. */
  public String parameter(String name) {
    return Objects.requireNonNull(parameters.get(name), name);
  }

  /** A misspelt or misplaced parameter would otherwise be answered as if it had been left out. */
  public void allowQuery(Collection<String> names) {
    for (String name : query.keySet()) {
      if (!names.contains(name)) {
        throw HttpException.badRequest("This call has no query parameter " + name + ".");
      }
    }
  }

  public Set<String> queryNames() {
    return query.keySet();
  }

  public String query(String name) {
    if (!query.containsKey(name)) {
      throw HttpException.badRequest("The query parameter " + name + " is missing.");
    }
    return query(name, "");
  }

  public String query(String name, String fallback) {
    List<String> values = query.get(name);
    return values == null ? fallback : values.getFirst();
  }

  /** Null if it is left out, which an empty one is not. */
  public @Nullable String optional(String name) {
    return query.containsKey(name) ? query(name) : null;
  }

  public long number(String name, long min, long max, long fallback) {
    if (!query.containsKey(name)) {
      return fallback;
    }
    try {
      long value = Long.parseLong(query(name));
      if (value >= min && value <= max) {
        return value;
      }
    } catch (NumberFormatException e) {
      // Answered below.
    }
    throw HttpException.badRequest(name + " must be a number from " + min + " to " + max + ".");
  }

  /** Until a handler says what it needs, no limited token opens it. */
  public TokenUse use() {
    return use;
  }

  public void setUse(TokenUse needed) {
    use = needed;
  }

  /** The token in the Authorization header, or in a hook's path. Without one the answer is 401. */
  public String bearer() {
    if (use.kind() == TokenUse.Kind.HOOK) {
      return parameter("token");
    }
    String value = header(HttpHeaderNames.AUTHORIZATION);
    if (value == null || !value.regionMatches(true, 0, BEARER, 0, BEARER.length())) {
      throw HttpException.unauthorized("Send the header Authorization: Bearer TOKEN.");
    }
    return value.substring(BEARER.length()).strip();
  }

  /** The body as a record or an array. Only components marked Nullable may be left out. */
  public <T> T json(Class<T> type) {
    try (JsonParser parser = Json.exactParser(text())) {
      T value =
          Json.MAPPER
              .readerFor(type)
              .with(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
              .readValue(parser);
      requirePresent(value, "The body");
      return value;
    } catch (JacksonException e) {
      throw HttpException.badRequest(faultIn(e) + placeOf(e) + ".");
    }
  }

  public String text() {
    if (!Utf8.isWellFormed(body)) {
      throw HttpException.badRequest("The body is not JSON: it is not UTF-8.");
    }
    String text = new String(body, UTF_8);
    return text.startsWith(BYTE_ORDER_MARK) ? text.substring(1) : text;
  }

  private static String placeOf(JacksonException failure) {
    TokenStreamLocation at = failure.getLocation();
    if (at != null && at.getColumnNr() > 0) {
      return " (line %d, column %d)".formatted(at.getLineNr(), at.getColumnNr());
    }
    int index = failure.getPath().isEmpty() ? -1 : failure.getPath().getFirst().getIndex();
    return index < 0 ? "" : " (item " + (index + 1) + " of the list)";
  }

  private static String faultIn(JacksonException failure) {
    var path = failure.getPath();
    String field = path.isEmpty() ? null : path.getLast().getPropertyName();
    return switch (failure) {
      case UnrecognizedPropertyException e -> "There is no field " + e.getPropertyName();
      case InputCoercionException _ when field != null -> "The field " + field + " is malformed";
      case UnexpectedEndOfInputException _ -> "The body is not JSON: it ends too early";
      case StreamReadException e -> "The body is not JSON: " + e.getOriginalMessage();
      default ->
          field == null
              ? "The body is not JSON of the expected shape"
              : "The field " + field + " is malformed";
    };
  }

  /** As another node has passed it on. */
  static Request of(Asking.Head passed, Pieces pieces, Caller caller) {
    var head =
        new DefaultHttpRequest(
            HttpVersion.HTTP_1_1, HttpMethod.valueOf(passed.getMethod()), passed.getTarget());
    HeaderLines.addTo(head.headers(), passed.getHeadersList());
    Request request =
        new Request(
            head,
            passed.getBody().toByteArray(),
            passed.getStreamed() ? pieces : null,
            InetAddress.ofLiteral(passed.getSource()),
            caller);
    if (passed.getOperator()) {
      request.operator = passed.hasOperatorName() ? passed.getOperatorName() : "admin";
    }
    request.hops = passed.getHops();
    request.findings = passed.getFindingsList();
    return request;
  }

  Asking.Head.Builder toPassOn() {
    return Asking.Head.newBuilder()
        .setMethod(method())
        .setTarget(head.uri())
        .addAllHeaders(HeaderLines.of(head.headers()))
        .setBody(UnsafeByteOperations.unsafeWrap(body))
        .setSource(NetUtil.bytesToIpAddress(source.getAddress()))
        .setOperator(operator != null)
        .setOperatorName(Objects.requireNonNullElse(operator, ""))
        .setStreamed(pieces != null)
        .setHops(hops + 1);
  }

  void lookThrough(Proxies proxies) {
    if (hops == 0) {
      source = proxies.client(source, head.headers().getAll("X-Forwarded-For"));
    }
  }

  void bind(Map<String, String> matched, AuditLog log) {
    audit = log;
    parameters = matched;
  }

  private static void requirePresent(@Nullable Object value, String what) {
    switch (value) {
      case null -> throw HttpException.badRequest(what + " is missing.");
      case Object[] items -> requirePresent(Arrays.asList(items), what);
      case Collection<?> items -> items.forEach(item -> requirePresent(item, "A list's item"));
      case Record fields -> {
        for (Field field : FIELDS.get(fields.getClass())) {
          Object inner = field.valueIn(fields);
          if (inner != null || !field.optional()) {
            requirePresent(inner, field.description());
          }
        }
      }
      default -> {}
    }
  }

  private record Field(Method accessor, boolean optional, String description) {
    static Field of(RecordComponent component) {
      component.getAccessor().setAccessible(true);
      return new Field(
          component.getAccessor(),
          component.getAnnotatedType().isAnnotationPresent(Nullable.class),
          "The field " + Json.nameOf(component.getName()));
    }

    @Nullable Object valueIn(Record owner) {
      try {
        return accessor.invoke(owner);
      } catch (ReflectiveOperationException e) {
        throw new LinkageError(e.getMessage(), e);
      }
    }
  }
}
