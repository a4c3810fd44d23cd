package org.lattice.domain.setup;

import static org.lattice.domain.schedule.Nanos.MILLI;
import static org.lattice.domain.schedule.Nanos.SECOND;

import java.util.List;
import java.util.function.Consumer;
import org.lattice.domain.budget.Budget;
import org.lattice.domain.budget.Commons;
import org.lattice.domain.shard.ShardMap;
import org.lattice.replication.log.StoreFormat;

/**
 * Who a node is, and how it trades time for work.
 *
 * @param node this node's number in its domain
 * @param shard the one that this is a copy of
 * @param nodeUrls where clients reach each node
 * @param roundNanos the least gap between log entries
 * @param flushNanos how long a changed conversation waits before it is written to the store
 * @param cacheBytes the memory for conversations that nobody has open
 * @param crowd the fewest clients of the domain that are worth spreading over its nodes
 * @param socketThreads how many other threads write to clients, or 0 if the loop does
 * @param commons shares the budget among the shards whose settings are derived from these
 * @param firstFormat that of a new domain. An earlier one than the newest stands for an upgrade
 */
public record Settings(
    String domain,
    int node,
    int shard,
    List<String> nodeUrls,
    long roundNanos,
    long flushNanos,
    long cacheBytes,
    int crowd,
    int socketThreads,
    Budget budget,
    Commons commons,
    int firstFormat,
    FileQuotas fileQuotas) {

  public static Settings of(String domain, int node, List<String> nodeUrls) {
    return new Settings(
        domain,
        node,
        ShardMap.ROOT,
        List.copyOf(nodeUrls),
        5 * MILLI,
        10 * SECOND,
        Budget.USUAL.cacheBytes(),
        200,
        0,
        Budget.USUAL,
        new Commons(),
        StoreFormat.NEWEST,
        FileQuotas.USUAL);
  }

  /** How many of one node's clients its siblings can take by handshake in a second or two. */
  public long quickClients() {
    return 15L * crowd;
  }

  public Settings withRoundNanos(long nanos) {
    return with(draft -> draft.roundNanos = nanos);
  }

  public Settings withCache(long bytes, long flushAfterNanos) {
    return with(
        draft -> {
          draft.cacheBytes = bytes;
          draft.flushNanos = flushAfterNanos;
        });
  }

  public Settings withBudget(Budget other) {
    return with(
        draft -> {
          draft.budget = other;
          draft.cacheBytes = other.cacheBytes();
        });
  }

  public Settings withCrowd(int clients) {
    return with(draft -> draft.crowd = clients);
  }

  public Settings withSocketThreads(int threads) {
    return with(draft -> draft.socketThreads = threads);
  }

  public Settings withFirstFormat(int format) {
    return with(draft -> draft.firstFormat = format);
  }

  public Settings withFileQuotas(FileQuotas quotas) {
    return with(draft -> draft.fileQuotas = quotas);
  }

  public Settings withShard(int number) {
    return with(draft -> draft.shard = number);
  }

  private Settings with(Consumer<Draft> change) {
    Draft draft = new Draft();
    change.accept(draft);
    return new Settings(
        domain,
        node,
        draft.shard,
        nodeUrls,
        draft.roundNanos,
        draft.flushNanos,
        draft.cacheBytes,
        draft.crowd,
        draft.socketThreads,
        draft.budget,
        commons,
        draft.firstFormat,
        draft.fileQuotas);
  }

  private final class Draft {
    int shard = shard();
    long roundNanos = roundNanos();
    long flushNanos = flushNanos();
    long cacheBytes = cacheBytes();
    int crowd = crowd();
    int socketThreads = socketThreads();
    Budget budget = budget();
    int firstFormat = firstFormat();
    FileQuotas fileQuotas = fileQuotas();
  }
}
