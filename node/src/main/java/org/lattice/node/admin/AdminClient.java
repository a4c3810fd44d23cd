package org.lattice.node.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Joiner;
import com.google.common.base.Strings;
import com.google.common.base.Throwables;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.net.SocketException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.UnknownHostException;
import java.nio.file.Path;
import java.security.cert.CertPathBuilderException;
import java.security.cert.CertificateException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CancellationException;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.apache.hc.client5.http.HttpHostConnectException;
import org.apache.hc.client5.http.classic.HttpClient;
import org.apache.hc.client5.http.classic.methods.HttpUriRequestBase;
import org.apache.hc.client5.http.config.ConnectionConfig;
import org.apache.hc.client5.http.config.RequestConfig;
import org.apache.hc.client5.http.config.TlsConfig;
import org.apache.hc.client5.http.impl.classic.HttpClients;
import org.apache.hc.client5.http.impl.io.PoolingHttpClientConnectionManagerBuilder;
import org.apache.hc.client5.http.ssl.DefaultClientTlsStrategy;
import org.apache.hc.core5.http.ClassicHttpRequest;
import org.apache.hc.core5.http.ClassicHttpResponse;
import org.apache.hc.core5.http.ConnectionClosedException;
import org.apache.hc.core5.http.ContentType;
import org.apache.hc.core5.http.Header;
import org.apache.hc.core5.http.HttpEntity;
import org.apache.hc.core5.http.HttpHost;
import org.apache.hc.core5.http.MalformedChunkCodingException;
import org.apache.hc.core5.http.io.entity.ByteArrayEntity;
import org.apache.hc.core5.util.TimeValue;
import org.apache.hc.core5.util.Timeout;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.account.Doubts;
import org.lattice.domain.account.TokenLimits;
import org.lattice.domain.admin.AccountTokens;
import org.lattice.domain.backup.Dumps;
import org.lattice.domain.erasure.Scrubs;
import org.lattice.node.ClientTls;
import org.lattice.node.NodeConfig;
import org.lattice.node.admin.Admin.Checked;
import org.lattice.node.admin.Admin.Head;
import org.lattice.node.admin.Admin.History;
import org.lattice.node.admin.Admin.NewAccount;
import org.lattice.node.admin.Admin.Range;
import org.lattice.node.http.ErasureBody;
import org.lattice.node.http.Json;
import org.lattice.node.http.MessageErasureBody;
import org.lattice.protocol.export.ExportPages;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/**
 * One node's admin API. Calls block, may come from any thread, and take lists of any length. Each
 * is answered from that node's own state.
 */
public final class AdminClient {
  /** In the environment: the file with an operator's own secret. */
  public static final String SECRET_FILE = "LATTICE_SECRET_FILE";

  /** A node reads 4,096 bytes of a request's first line. */
  private static final int MOST_QUERY_BYTES = 4060;

  private static final Timeout QUICK = Timeout.ofSeconds(5);
  private static final Timeout PATIENT = Timeout.ofMinutes(10);
  private static final int MOST_CONNECTIONS = 1024;

  /** With these a proxy says that it gets no answer either. */
  private static final Set<Integer> GATEWAY_FAILURES = Set.of(502, 503, 504);

  private final HttpClient http;
  private final URI url;
  private final String secret;

  private AdminClient(HttpClient http, URI url, String secret) {
    this.http = http;
    this.url = url;
    this.secret = secret;
  }

  /** Reaches any node of the domain that a configuration describes. */
  public static AdminClient of(NodeConfig config, int node) throws IOException {
    return of(config, node, config.paths().adminSecret());
  }

  /** The same, with the operator's own secret if the environment names one. */
  public static AdminClient asOperator(NodeConfig config, int node) throws IOException {
    String own = System.getenv(SECRET_FILE);
    if (own != null && !own.isEmpty()) {
      return of(config, node, Path.of(own));
    }
    if (!Guard.needsAdminSecret(config.paths())) {
      throw new IOException("name the file with your own secret in " + SECRET_FILE);
    }
    return of(config, node);
  }

  private static AdminClient of(NodeConfig config, int node, Path secretFile) throws IOException {
    String secret = new SecretFile(secretFile).read();
    var connections = PoolingHttpClientConnectionManagerBuilder.create();
    if (config.listening().tls()) {
      connections.setTlsSocketStrategy(new DefaultClientTlsStrategy(ClientTls.forJdk(config)));
    }
    connections
        .setMaxConnTotal(MOST_CONNECTIONS)
        .setMaxConnPerRoute(MOST_CONNECTIONS)
        .setDefaultTlsConfig(TlsConfig.custom().setHandshakeTimeout(QUICK).build())
        .setDefaultConnectionConfig(
            ConnectionConfig.custom()
                .setConnectTimeout(QUICK)
                .setValidateAfterInactivity(TimeValue.ZERO_MILLISECONDS)
                .build());
    HttpClient http = HttpClients.createMinimal(connections.build());
    return new AdminClient(http, requireNonNull(config.members().get(node)).url(), secret);
  }

  public URI url() {
    return url;
  }

  /** Another node of the same domain. */
  public AdminClient at(URI other) {
    return new AdminClient(http, other, secret);
  }

  /** Whether the node answers, and serves clients. */
  public boolean ready() {
    return succeeds("/ready");
  }

  /** Whether the node answers at all. */
  public boolean answers() {
    return succeeds("/health");
  }

  /** Throws, with the cause, unless the node answers and serves clients. */
  public void requireReady() throws IOException {
    send(request("GET", "/ready", QUICK)).close();
  }

  private boolean succeeds(String path) {
    try {
      send(request("GET", path, QUICK)).close();
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  public NodeStatus status() throws IOException {
    return read(request("GET", "/admin/status", QUICK), NodeStatus.class);
  }

  /** The node's figures, in Prometheus's text format. */
  public String metrics() throws IOException {
    try (InputStream page = send(request("GET", "/metrics", QUICK))) {
      return new String(page.readAllBytes(), UTF_8);
    }
  }

  /**
   * A new password ends an account's sign-ins and tokens. Disabled accounts and ended tokens stay
   * so.
   */
  public void putAccounts(List<NewAccount> accounts) throws IOException {
    putAccounts(accounts, false);
  }

  public void putAccounts(List<NewAccount> accounts, boolean keepTokens) throws IOException {
    for (List<NewAccount> batch : Lists.partition(accounts, Admin.MAX_BATCH)) {
      send(post("/admin/accounts?keep_tokens=" + (keepTokens ? 1 : 0), batch)).close();
    }
  }

  /** Also says whether they are exempt from the limit on inviting strangers. */
  public void putExempt(List<NewAccount> accounts, boolean exempt) throws IOException {
    for (List<NewAccount> batch : Lists.partition(accounts, Admin.MAX_BATCH)) {
      send(post("/admin/accounts?exempt=" + (exempt ? 1 : 0), batch)).close();
    }
  }

  /** A page of accounts, in order. Start after the empty string; an empty page is the end. */
  public List<Admin.Account> accounts(String after) throws IOException {
    return List.of(read(request("/admin/accounts?after=" + encode(after)), Admin.Account[].class));
  }

  /** A page of what restores left in doubt, as with {@link #accounts}. */
  public List<Doubts.Doubt> doubts(String after) throws IOException {
    return List.of(read(request("/admin/doubts?after=" + encode(after)), Doubts.Doubt[].class));
  }

  public void dismissDoubts() throws IOException {
    command("/admin/dismiss-doubts");
  }

  public Optional<Admin.Account> account(String name) throws IOException {
    try {
      return Optional.of(read(request(accountPath(name)), Admin.Account.class));
    } catch (RefusedException e) {
      if (e.status() == 404) {
        return Optional.empty();
      }
      throw e;
    }
  }

  /** Takes one list, which changes every link or none. */
  public void link(List<Admin.Link> links, boolean removePasswords) throws IOException {
    send(post("/admin/links?remove_passwords=" + (removePasswords ? 1 : 0), links)).close();
  }

  public void rename(List<Admin.Name> names) throws IOException {
    send(post("/admin/names", names)).close();
  }

  public void disable(String name) throws IOException {
    command(accountPath(name) + "/disable");
  }

  public void enable(String name) throws IOException {
    command(accountPath(name) + "/enable");
  }

  public List<AccountTokens.Token> tokens(String name) throws IOException {
    return List.of(read(request(accountPath(name) + "/tokens"), AccountTokens.Token[].class));
  }

  public Admin.IssuedToken issueToken(String name, String label) throws IOException {
    return issueToken(name, label, TokenLimits.NONE);
  }

  public Admin.IssuedToken issueToken(String name, String label, TokenLimits limits)
      throws IOException {
    String path =
        accountPath(name)
            + "/tokens?label="
            + encode(label)
            + (limits.access() == null ? "" : "&access=" + limits.access())
            + (limits.conversation() == null
                ? ""
                : "&conversation=" + encode(limits.conversation()))
            + (limits.expiresMillis() == null ? "" : "&expires_millis=" + limits.expiresMillis());
    return read(request("POST", path, PATIENT), Admin.IssuedToken.class);
  }

  public void revokeToken(String name, String id) throws IOException {
    send(request("DELETE", accountPath(name) + "/tokens/" + encode(id), PATIENT)).close();
  }

  /** A page of every conversation's head, in order. Start after the empty string. */
  public List<Head> heads(String after, int limit) throws IOException {
    return heads(after, limit, null);
  }

  /** The same, but it may leave out those in which the person never took part. */
  public List<Head> heads(String after, int limit, @Nullable String person) throws IOException {
    String path =
        "/admin/heads?after=" + encode(after) + "&limit=" + limit + query("person", person);
    return List.of(read(request(path), Head[].class));
  }

  /** Cheap: no document is loaded or checked. */
  public List<Head> heads(List<String> conversations) throws IOException {
    return each("/admin/heads", conversations, Head[].class);
  }

  /** Makes the node check whatever it has not checked yet. */
  public List<Checked> inspect(List<String> conversations) throws IOException {
    return each("/admin/inspect", conversations, Checked[].class);
  }

  /**
   * One answer for each range. An answer may hold fewer entries than were asked for, and is empty
   * only if there are none.
   */
  public List<History> history(List<Range> ranges) throws IOException {
    return each("/admin/history", ranges, History[].class);
  }

  /** The canonical encoding of the checked document. */
  public ByteString content(String conversation) throws IOException {
    try (InputStream in = send(request("/admin/content?conversation=" + encode(conversation)))) {
      return ByteString.readFrom(in);
    }
  }

  /** Writes the signed history, as {@code lattice verify} reads it. */
  public String export(String conversation, OutputStream out) throws IOException {
    ClassicHttpResponse response =
        execute(request("/admin/export?conversation=" + encode(conversation)));
    download(response, out, ExportPages::transfer);
    Header state = response.getFirstHeader("Lattice-Status");
    return state == null ? "unknown" : state.getValue();
  }

  /** Which of a domain's conversations are wanted, and which part of each. */
  public record Scope(@Nullable String person, @Nullable String from, @Nullable String to) {}

  /** Writes a conversation as readable JSON, or nothing if the scope has none of it. */
  public void record(String conversation, Scope scope, OutputStream out) throws IOException {
    String path =
        "/admin/record?conversation="
            + encode(conversation)
            + query("person", scope.person())
            + query("from", scope.from())
            + query("to", scope.to());
    download(execute(request(path)), out, InputStream::transferTo);
  }

  public void file(String conversation, String digest, OutputStream out) throws IOException {
    String path = "/admin/file?conversation=" + encode(conversation) + query("digest", digest);
    download(execute(request(path)), out, InputStream::transferTo);
  }

  /** Writes a backup of the whole domain. Unless this returns, what was written is not one. */
  public void backup(OutputStream out) throws IOException {
    backup("", out);
  }

  /** The same, without what has not changed since the moment of an earlier one. */
  public void backup(String since, OutputStream out) throws IOException {
    // Release 0.4.0 reads it only from the query.
    ClassicHttpRequest request =
        since.length() > MOST_QUERY_BYTES
            ? post("/admin/backup", since)
            : request("/admin/backup" + (since.isEmpty() ? "" : "?since=" + since));
    download(execute(request), out, AdminClient::transferBackup);
  }

  private static void transferBackup(InputStream in, OutputStream out) throws IOException {
    for (int next = 0; next != '\n'; out.write(next)) { // The line that names the domain.
      next = in.read();
      if (next < 0) {
        throw new EOFException();
      }
    }
    Dumps.transfer(in, out);
  }

  /** Copies a format that marks its own end. */
  private interface Transfer {
    void run(InputStream in, OutputStream out) throws IOException;
  }

  /** HTTP cannot say that a body is whole: a proxy may end a broken one as if it were. */
  private void download(ClassicHttpResponse response, OutputStream out, Transfer transfer)
      throws IOException {
    try (InputStream in = bodyOf(response)) {
      transfer.run(in, out);
    } catch (EOFException
        | ConnectionClosedException
        | MalformedChunkCodingException
        | SocketException
        | SSLException e) {
      throw new CutShortException("the download from " + url + " was cut short", e);
    }
  }

  /** A person, a conversation, or with neither everything. */
  public record Subject(@Nullable String person, @Nullable String conversation) {
    private String query() {
      boolean everything = person == null && conversation == null;
      return "?everything="
          + (everything ? 1 : 0)
          + AdminClient.query("person", person)
          + AdminClient.query("conversation", conversation);
    }
  }

  public List<Admin.Group> groups() throws IOException {
    return List.of(read(request("/admin/groups"), Admin.Group[].class));
  }

  public void publishGroup(
      String name, @Nullable String directoryGroup, @Nullable List<String> inviters)
      throws IOException {
    String more =
        query("directory_group", directoryGroup)
            + query("inviters", inviters == null ? null : String.join(",", inviters));
    send(request("PUT", "/admin/groups/" + encode(name) + more.replaceFirst("&", "?"), PATIENT))
        .close();
  }

  public void withdrawGroup(String name) throws IOException {
    send(request("DELETE", "/admin/groups/" + encode(name), PATIENT)).close();
  }

  public List<Admin.Hold> holds() throws IOException {
    return List.of(read(request("/admin/holds"), Admin.Hold[].class));
  }

  public void hold(Subject subject, @Nullable String note, @Nullable Integer days)
      throws IOException {
    String more = query("note", note) + (days == null ? "" : "&days=" + days);
    send(request("PUT", "/admin/holds" + subject.query() + more, PATIENT)).close();
  }

  public void release(Subject subject) throws IOException {
    send(request("DELETE", "/admin/holds" + subject.query(), PATIENT)).close();
  }

  public List<Admin.Retention> retention() throws IOException {
    return List.of(read(request("/admin/retention"), Admin.Retention[].class));
  }

  public void setRetention(Subject subject, int days) throws IOException {
    send(request("PUT", "/admin/retention" + subject.query() + "&days=" + days, PATIENT)).close();
  }

  public void removeRetention(Subject subject) throws IOException {
    send(request("DELETE", "/admin/retention" + subject.query(), PATIENT)).close();
  }

  public ErasureBody erase(String conversation) throws IOException {
    return read(
        request("POST", "/admin/erasures?conversation=" + encode(conversation), PATIENT),
        ErasureBody.class);
  }

  /** Which of a conversation's messages to erase: by their ids, or by the other two. */
  public record Messages(List<Long> ids, @Nullable String author, boolean deleted) {}

  /** With {@code dry}, it only says what that would do. */
  public MessageErasureBody erase(String conversation, Messages which, boolean dry)
      throws IOException {
    String path =
        "/admin/erasures/messages?conversation="
            + encode(conversation)
            + query("messages", which.ids().isEmpty() ? null : Joiner.on(',').join(which.ids()))
            + query("author", which.author())
            + query("deleted", which.deleted() ? "1" : null)
            + query("dry", dry ? "1" : null);
    return read(request("POST", path, PATIENT), MessageErasureBody.class);
  }

  /** A page of the conversations that have erased messages, as with {@link #accounts}. */
  public List<MessageErasureBody> messageErasures(String after) throws IOException {
    String path = "/admin/erasures/messages?after=" + encode(after);
    return List.of(read(request(path), MessageErasureBody[].class));
  }

  /** A page of the erased conversations, as with {@link #accounts}. */
  public List<ErasureBody> erasures(String after) throws IOException {
    return List.of(read(request("/admin/erasures?after=" + encode(after)), ErasureBody[].class));
  }

  /** How the domain's scrubs stand, after beginning another if {@code begin} says so. */
  public Scrubs.Progress scrub(boolean begin) throws IOException {
    return read(request(begin ? "POST" : "GET", "/admin/scrub", PATIENT), Scrubs.Progress.class);
  }

  /** Lets a new domain begin. Returns false if it has begun already. */
  public boolean found() throws IOException {
    return read(request("POST", "/admin/found", QUICK), Admin.Founded.class).founded();
  }

  public void stepDown() throws IOException {
    command("/admin/step-down");
  }

  /** Lets two nodes start the domain although the third cannot vouch for their disks. */
  public void proceedWithout(int lostNode, boolean othersAreOff) throws IOException {
    command("/admin/proceed-without?node=" + lostNode + (othersAreOff ? "&others_are_off=1" : ""));
  }

  /** Stops waiting for the peers that have not reported since a restore. */
  public void endRecovery() throws IOException {
    command("/admin/end-recovery");
  }

  /** Raises the domain's active format, after which no node can go back to an earlier release. */
  public void finishUpgrade() throws IOException {
    command("/admin/finish-upgrade");
  }

  /** Follows a stopped conversation again. */
  public void resume(String conversation) throws IOException {
    command("/admin/resume?conversation=" + encode(conversation));
  }

  /** Drops all traffic between the node and its siblings, if its configuration allows faults. */
  public void cut() throws IOException {
    command("/admin/cut");
  }

  public void heal() throws IOException {
    command("/admin/heal");
  }

  /** This and the next two also need a configuration that allows faults. */
  public ShardKeys shardKeys() throws IOException {
    return read(request("GET", "/admin/shards", QUICK), ShardKeys.class);
  }

  /** Returns once the split has begun. */
  public void halve(int shard) throws IOException {
    command("/admin/shards/" + shard + "/halve");
  }

  /** The new shard gets one of so many parts. It is refused unless there are that many shards. */
  public void splitOff(int shard, int parts, int shards) throws IOException {
    command("/admin/shards/" + shard + "/halve?parts=" + parts + "&shards=" + shards);
  }

  public Placement placement() throws IOException {
    return read(request("GET", "/admin/nodes", QUICK), Placement.class);
  }

  public Placement.Node addNode(Placement.NewNode newcomer) throws IOException {
    return read(post("/admin/nodes", newcomer), Placement.Node.class);
  }

  public void setDraining(int node, boolean draining) throws IOException {
    send(request(draining ? "POST" : "DELETE", "/admin/nodes/" + node + "/drain", PATIENT)).close();
  }

  /** The node answers for as many of the items as suits it, so this asks until all are done. */
  private <T> List<T> each(String path, List<?> items, Class<T[]> type) throws IOException {
    List<T> answers = new ArrayList<>();
    while (answers.size() < items.size()) {
      int end = Math.min(items.size(), answers.size() + Admin.MAX_BATCH);
      answers.addAll(List.of(read(post(path, items.subList(answers.size(), end)), type)));
    }
    return answers;
  }

  private void command(String path) throws IOException {
    send(request("POST", path, PATIENT)).close();
  }

  private ClassicHttpRequest post(String path, Object body) {
    ClassicHttpRequest request = request("POST", path, PATIENT);
    request.setEntity(
        new ByteArrayEntity(Json.MAPPER.writeValueAsBytes(body), ContentType.APPLICATION_JSON));
    return request;
  }

  private ClassicHttpRequest request(String path) {
    return request("GET", path, PATIENT);
  }

  private ClassicHttpRequest request(String method, String path, Timeout timeout) {
    var request = new HttpUriRequestBase(method, url.resolve(path));
    request.setConfig(RequestConfig.custom().setResponseTimeout(timeout).build());
    request.setHeader("Authorization", "Bearer " + secret);
    return request;
  }

  private <T> T read(ClassicHttpRequest request, Class<T> type) throws IOException {
    return parse(send(request), type);
  }

  /** Closing the body frees the connection. */
  private InputStream send(ClassicHttpRequest request) throws IOException {
    return bodyOf(execute(request));
  }

  private ClassicHttpResponse execute(ClassicHttpRequest request) throws IOException {
    try {
      return http.executeOpen(HttpHost.create(url), request, null);
    } catch (CancellationException e) {
      // The pool's answer to a thread that is interrupted while it waits for a connection.
      throw new InterruptedIOException(url + " was not asked");
    } catch (IOException e) {
      if (e instanceof SSLPeerUnverifiedException
          || Throwables.getCausalChain(e).stream()
              .anyMatch(CertificateException.class::isInstance)) {
        throw new ObstructedException(url + " cannot be asked: " + reason(e));
      }
      throw new IOException(url + " does not answer: " + reason(e), e);
    }
  }

  private InputStream bodyOf(ClassicHttpResponse response) throws IOException {
    HttpEntity entity = response.getEntity();
    InputStream body = entity == null ? InputStream.nullInputStream() : entity.getContent();
    if (response.getCode() >= 300) {
      throw failure(response, body);
    }
    return body;
  }

  private IOException failure(ClassicHttpResponse response, InputStream body) throws IOException {
    int status = response.getCode();
    try (body) {
      JsonNode problem = Json.MAPPER.readTree(body);
      if (problem.path("error").isString() && problem.path("message").isString()) {
        return new RefusedException(status, url + ": " + problem.path("message").asString());
      }
    } catch (JacksonException notOurs) {
      // Answered below.
    }
    String message =
        "%s: a proxy or another server answered %d %s"
            .formatted(url, status, Strings.nullToEmpty(response.getReasonPhrase()));
    return GATEWAY_FAILURES.contains(status)
        ? new IOException(message)
        : new ObstructedException(message);
  }

  private <T> T parse(InputStream body, Class<T> type) throws IOException {
    try (body) {
      return Json.MAPPER.readValue(body, type);
    } catch (JacksonException e) {
      throw new IOException(url + " gave an unreadable answer: " + e.getOriginalMessage(), e);
    }
  }

  private static String reason(IOException failure) {
    Throwable root = Throwables.getRootCause(failure);
    return switch (root) {
      case UnknownHostException _ -> "unknown host";
      case HttpHostConnectException _ -> "cannot connect";
      case CertPathBuilderException _ ->
          "its certificate is from an authority that is not trusted here; name that authority's"
              + " certificate as [listen] authority";
      default -> Objects.requireNonNullElse(root.getMessage(), root.getClass().getSimpleName());
    };
  }

  private static String accountPath(String name) {
    return "/admin/accounts/" + encode(name);
  }

  private static String query(String name, @Nullable String value) {
    return value == null ? "" : "&" + name + "=" + encode(value);
  }

  private static String encode(String value) {
    return URLEncoder.encode(value, UTF_8);
  }

  /** A download broke off. Another may well work. */
  public static final class CutShortException extends IOException {
    CutShortException(String message, IOException cause) {
      super(message, cause);
    }
  }

  /** A certificate or a proxy is in the way, so it is not known whether the node runs. */
  public static final class ObstructedException extends IOException {
    ObstructedException(String message) {
      super(message);
    }
  }

  /** The node answered with an error. Status 503 means that trying again may work. */
  public static final class RefusedException extends IOException {
    private final int status;

    RefusedException(int status, String message) {
      super(message);
      this.status = status;
    }

    public int status() {
      return status;
    }
  }
}
