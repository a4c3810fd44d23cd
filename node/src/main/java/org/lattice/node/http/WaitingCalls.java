package org.lattice.node.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import io.netty.handler.codec.http.HttpHeaderNames;
import java.util.Map;
import org.lattice.domain.budget.Budget;
import org.lattice.domain.budget.Pool;
import org.lattice.network.Addresses;
import org.lattice.platform.Loop;
import org.lattice.platform.LruMap;

/**
 * The memory of calls that wait for other nodes. This node may be unable to check their tokens, so
 * a call counts against its address until another node has said whose token that is.
 */
final class WaitingCalls {
  /** What a waiting request takes besides its body. */
  private static final int REQUEST_BYTES = 8 << 10;

  private static final int MOST_TOKENS = 16_384;

  private final Pool pool;

  /** Only for charging: it lets nobody in. */
  private final Map<HashCode, String> accounts = new LruMap<>(MOST_TOKENS);

  WaitingCalls(Loop loop, Budget budget) {
    this.pool = new Pool(loop::execute, budget.waitingCalls(), "waiting calls");
  }

  static HttpException tooMany() {
    return HttpException.unavailable("Too many calls wait for other nodes.");
  }

  /** Answers 503 if there is no room. An operator's call needs none. */
  Place enter(Request request, boolean operators) {
    Place place = new Place(request, operators ? 0 : (long) REQUEST_BYTES + request.bodyBytes());
    String account = accounts.get(place.token);
    if (account != null) {
      place.moveTo(account);
    }
    if (!operators && !place.claim.tryAdd(place.bytes)) {
      throw tooMany();
    }
    return place;
  }

  final class Place {
    private final Request request;
    private final long bytes;
    private final HashCode token;
    private final Pool.Claim claim;
    private boolean known;

    private Place(Request request, long bytes) {
      this.request = request;
      this.bytes = bytes;
      // A hook's token is in its path.
      String secret =
          requireNonNullElse(request.header(HttpHeaderNames.AUTHORIZATION), request.path());
      this.token = Hashing.sha256().hashString(secret, UTF_8);
      this.claim = pool.claim(Addresses.network(request.source()), _ -> {});
    }

    boolean hasAccount() {
      return known;
    }

    /** Returns false if the account has no room for the call. */
    boolean tryMoveTo(String account) {
      accounts.put(token, account);
      claim.set(0);
      moveTo(account);
      return claim.tryAdd(bytes);
    }

    private void moveTo(String account) {
      known = true;
      claim.moveTo(account);
      request.chargeBodyTo(account);
    }

    /** A token that has ended must not go on using its account's share. */
    void leave(boolean unauthorized) {
      claim.set(0);
      if (unauthorized) {
        accounts.remove(token);
      }
    }
  }
}
