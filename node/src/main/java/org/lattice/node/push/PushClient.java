package org.lattice.node.push;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.base.Suppliers;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.primitives.Longs;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import org.lattice.document.Mentions;
import org.lattice.domain.proto.AttentionProto.Push;
import org.lattice.domain.setup.Pushes;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Delivers pushes to the services on the operator's list. It follows no redirect. */
public final class PushClient implements Pushes {
  private static final Logger LOG = LoggerFactory.getLogger(PushClient.class);

  private static final int AT_ONCE = 32;
  private static final int MOST_WAITING_BYTES = 24 << 20;
  private static final int WAITING_BYTES = 300;
  private static final long ANSWER_SECONDS = 15;
  private static final long IDLE_SECONDS = 5;

  /** In all. They double from a second, unless the service asks for longer. */
  private static final long MOST_PAUSED_SECONDS = 511;

  private final PushServices services;
  private final PushRequests requests;
  private final Supplier<HttpClient> http = Suppliers.memoize(HttpClient::newHttpClient);
  private final Map<Way, Lane> lanes = new ConcurrentHashMap<>();

  /** Endpoints that their service has said are no more. */
  private final Cache<String, Boolean> gone = CacheBuilder.newBuilder().maximumSize(10_000).build();

  private final Cache<String, Boolean> warned =
      CacheBuilder.newBuilder().expireAfterWrite(Duration.ofMinutes(1)).build();

  /** Neither a slow service nor a mention of thousands holds up other pushes. */
  private record Way(String service, boolean everyone) {}

  public PushClient(String domain, PushServices services) {
    this.services = services;
    this.requests = new PushRequests(domain);
  }

  /** The list is checked again, since it may have changed after the browser subscribed. */
  @Override
  public Future<?> send(Push push, Check check) {
    String endpoint = push.getTo().getEndpoint();
    boolean everyone = push.getDue().getWhom().equals(Mentions.EVERYONE);
    return services
        .allowing(URI.create(endpoint))
        .filter(_ -> gone.getIfPresent(endpoint) == null)
        .map(service -> lanes.computeIfAbsent(new Way(service, everyone), _ -> new Lane(service)))
        .map(lane -> lane.add(push, check))
        .orElse(CompletableFuture.completedFuture(null));
  }

  private final class Lane {
    private final String service;
    private final Semaphore room = new Semaphore(MOST_WAITING_BYTES);

    /** Not virtual: with few cores, their scheduler starts no other while a crowd keeps it busy. */
    private final ThreadPoolExecutor threads =
        new ThreadPoolExecutor(
            AT_ONCE,
            AT_ONCE,
            IDLE_SECONDS,
            SECONDS,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().daemon().name("push").factory());

    Lane(String service) {
      this.service = service;
      threads.allowCoreThreadTimeOut(true);
    }

    CompletableFuture<Void> add(Push push, Check check) {
      int bytes = WAITING_BYTES + push.getSerializedSize();
      if (!room.tryAcquire(bytes)) {
        warn("too many are waiting");
        return CompletableFuture.completedFuture(null);
      }
      return deliver(check, threads, 0)
          .whenComplete(
              (_, failure) -> {
                room.release(bytes);
                if (failure != null) {
                  warn(failure.toString());
                }
              });
    }

    private CompletableFuture<Void> deliver(Check check, Executor when, long pausedSeconds) {
      return CompletableFuture.supplyAsync(() -> attemptIfDue(check, pausedSeconds), when)
          .thenCompose(
              pause ->
                  pause == 0
                      ? CompletableFuture.completedFuture(null)
                      : deliver(
                          check,
                          CompletableFuture.delayedExecutor(pause, SECONDS, threads),
                          pausedSeconds + pause));
    }

    private long attemptIfDue(Check check, long pausedSeconds) {
      try {
        return check
            .current()
            .get(ANSWER_SECONDS, SECONDS)
            .map(push -> attempt(push, pausedSeconds))
            .orElse(0L);
      } catch (ExecutionException | TimeoutException | InterruptedException e) {
        return again(pausedSeconds, 0, e.toString());
      }
    }

    /** Returns after how many seconds to try again, or 0 for never. */
    private long attempt(Push push, long pausedSeconds) {
      var answer = http.get().sendAsync(requests.of(push), HttpResponse.BodyHandlers.discarding());
      try {
        HttpResponse<Void> response = answer.get(ANSWER_SECONDS, SECONDS);
        int status = response.statusCode();
        if (status == 429 || status >= 500) {
          long asked = response.headers().firstValue("Retry-After").map(Longs::tryParse).orElse(0L);
          return again(pausedSeconds, asked, "status " + status);
        } else if (status == 404 || status == 410) {
          gone.put(push.getTo().getEndpoint(), true);
        } else if (status >= 300) {
          warn("status " + status);
        }
        return 0;
      } catch (ExecutionException | TimeoutException | InterruptedException e) {
        answer.cancel(true);
        return again(pausedSeconds, 0, e.toString());
      }
    }

    private long again(long pausedSeconds, long askedSeconds, String cause) {
      long pauseSeconds = Math.max(askedSeconds, pausedSeconds + 1);
      if (pauseSeconds <= MOST_PAUSED_SECONDS - pausedSeconds) {
        return pauseSeconds;
      }
      warn(cause);
      return 0;
    }

    private void warn(String cause) {
      if (warned.asMap().putIfAbsent(service, true) == null) {
        LOG.warn("Gave up a notification through {}: {}", service, cause);
      }
    }
  }
}
