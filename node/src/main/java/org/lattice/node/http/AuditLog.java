package org.lattice.node.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.base.Ascii;
import com.google.common.net.InetAddresses;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.nio.file.Path;
import java.time.InstantSource;
import java.time.temporal.ChronoUnit;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.setup.ErasureAudit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.json.JsonWriteFeature;
import tools.jackson.databind.ObjectWriter;

/**
 * Who did what at this node, and from where: one line of JSON for each event. docs/audit.md lists
 * them. No line may hold a password, a token or anything that users wrote. For any thread.
 */
public final class AuditLog {
  private static final Logger LOG = LoggerFactory.getLogger(AuditLog.class);
  private static final int REFUSALS_A_SECOND = 20;
  private static final int MOST_CHARS = 300;

  /** Some collectors end a line at U+0085 or U+2028. */
  private static final ObjectWriter JSON =
      Json.MAPPER.writer().with(JsonWriteFeature.ESCAPE_NON_ASCII);

  private final String domain;
  private final int node;
  private final @Nullable Path file;
  private final InstantSource clock = InstantSource.system();
  private final Map<Event, Second> refusals = new EnumMap<>(Event.class);
  private boolean failing;

  public enum Event {
    ADMIN_CALL,
    ADMIN_ERROR,
    ACCOUNTS_SET,
    ACCOUNTS_LINKED,
    PROVISIONED,
    DEPROVISIONED,
    SIGN_IN,
    SIGN_OUT,
    PASSWORD_CHANGED,
    TOKEN_MADE,
    TOKEN_REVOKED,
    EXPORT,
    DOWNLOAD,
    ERASURE_ASKED,
    ERASED,
    DROPPED,
    HOLD_PLACED,
    HOLD_RELEASED,
    RETENTION_SET,
    RETENTION_REMOVED,
    BACKUP,
    SECRET_REFUSED,
    SIGN_IN_REFUSED,
    LEFT_OUT;

    /** Anyone can cause these, so they must not be able to fill the disk. */
    private boolean isRefusal() {
      return this == SECRET_REFUSED || this == SIGN_IN_REFUSED;
    }

    private String label() {
      return Ascii.toLowerCase(name());
    }
  }

  private static final class Second {
    long endsNanos = System.nanoTime();
    long refusals;
  }

  /** One event, which is in the log once {@link #write} has returned. */
  public final class Line {
    private final Event event;
    private final Map<String, Object> fields = new LinkedHashMap<>();

    private Line(Event event) {
      this.event = event;
      fields.put("audit", event.label());
      fields.put("time", clock.instant().truncatedTo(ChronoUnit.MILLIS).toString());
      fields.put("domain", domain);
      fields.put("node", node);
    }

    /** A null is left out, and a long text is cut. */
    public Line with(String name, @Nullable Object value) {
      if (value != null) {
        fields.put(name, value instanceof String text ? cut(text) : value);
      }
      return this;
    }

    public void write() {
      if (!event.isRefusal() || admits(event)) {
        append((JSON.writeValueAsString(fields) + "\n").getBytes(UTF_8));
      }
    }
  }

  /** Without a file, the lines go to standard error. */
  public AuditLog(String domain, int node, @Nullable Path file) {
    this.domain = domain;
    this.node = node;
    this.file = file;
  }

  /** Throws unless the file takes lines now. */
  public void check() throws IOException {
    if (file != null) {
      open(file).close();
    }
  }

  public static String cut(String text) {
    return Ascii.truncate(text, MOST_CHARS, "...");
  }

  /** No request need have caused it: another domain may have, or a period of retention. */
  public void erasure(ErasureAudit.Step step) {
    new Line(step.dropped() ? Event.DROPPED : Event.ERASED)
        .with("conversation", step.conversation())
        .with("version", step.mark() == 0 ? null : step.mark())
        .with("by", step.by().isEmpty() ? null : step.by())
        .write();
  }

  Line line(Event event, InetAddress source, @Nullable String operator) {
    return new Line(event)
        .with("source", InetAddresses.toAddrString(source))
        .with("operator", operator);
  }

  private synchronized boolean admits(Event refusal) {
    Second second = refusals.computeIfAbsent(refusal, _ -> new Second());
    long now = System.nanoTime();
    if (now - second.endsNanos >= 0) {
      if (second.refusals > REFUSALS_A_SECOND) {
        new Line(Event.LEFT_OUT)
            .with("event", refusal.label())
            .with("count", second.refusals - REFUSALS_A_SECOND)
            .write();
      }
      second.endsNanos = now + SECONDS.toNanos(1);
      second.refusals = 0;
    }
    return ++second.refusals <= REFUSALS_A_SECOND;
  }

  /** The file is opened each time, so that it can be rotated with no signal. */
  private synchronized void append(byte[] line) {
    if (file != null) {
      try (OutputStream out = open(file)) {
        out.write(line);
        failing = false;
        return;
      } catch (IOException e) {
        if (!failing) {
          LOG.warn("The audit log goes to standard error for now: {}", e.getMessage());
        }
        failing = true;
      }
    }
    System.err.write(line, 0, line.length);
  }

  private static OutputStream open(Path file) throws IOException {
    return new FileOutputStream(file.toFile(), true);
  }
}
