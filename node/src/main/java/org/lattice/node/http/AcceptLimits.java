package org.lattice.node.http;

import io.netty.channel.Channel;
import org.lattice.domain.budget.Budget;
import org.lattice.network.Transport;

/**
 * Which connections are closed as they are accepted, before any handshake has been paid for.
 *
 * @param places for connections that last: see {@link Places}
 * @param spare how many more may be open, to ask something and go
 */
public record AcceptLimits(int places, int spare) {

  /** For the spare connections, the store and the log. A node that cannot open a file stops. */
  private static final int RESERVED_FILES = 1000;

  /**
   * Clients that have lost a node wait 8 s for the next. Without a limit below that, a long queue
   * would have the node serve only those who are about to give up.
   */
  static final int LONGEST_QUEUE_MILLIS = 6000;

  public static int mostConnections() {
    return of(Transport.mostOpenFiles(), new Budget(Runtime.getRuntime().maxMemory())).places();
  }

  static AcceptLimits of(long files, Budget budget) {
    int reserved = (int) Math.min(RESERVED_FILES, files / 2);
    return new AcceptLimits(
        (int) Math.min(budget.mostConnections(), files - reserved), reserved / 4);
  }

  /** Whether its client has gone, or soon will. */
  static boolean isAbandoned(Channel channel) {
    TcpState state = TcpState.of(channel);
    return state.hungUp() || state.silentMillis() > LONGEST_QUEUE_MILLIS;
  }
}
