package org.lattice.domain.admin;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.lattice.document.Names;
import org.lattice.domain.erasure.Scrubs;
import org.lattice.domain.ledger.ConversationCache;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.placing.Membership;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.domain.proto.LedgerProto.Row;
import org.lattice.domain.proto.ShardProto.Member;
import org.lattice.domain.service.DomainAccess;
import org.lattice.domain.service.Services;
import org.lattice.domain.shard.ShardMap;

/** The decisions that only an operator may take. */
public final class Operator {
  private static final int FORMAT_THAT_NOTES_BACKUPS = 6;

  private final DomainAccess domain;

  public Operator(DomainAccess domain) {
    this.domain = domain;
  }

  /**
   * Completes once this node's store holds everything committed before the call, for a backup.
   * Later changes are in it only in part, until {@link #flushRest}.
   */
  public CompletableFuture<Void> flush() {
    return domain.call(
        services -> {
          ConversationCache cache = services.ledger().cache();
          return services
              .calls()
              .read(services.ledger()::appliedIndex)
              .thenCompose(
                  index ->
                      services
                          .calls()
                          .inSteps(
                              result -> {
                                if (cache.settledIndex() >= index) {
                                  result.complete(null);
                                } else {
                                  cache.flushOldest();
                                }
                              }));
        });
  }

  /**
   * Writes what changed during {@link #flush}, so that the store is one moment of the domain until
   * the next entry is applied.
   */
  public void flushRest() {
    requireNonNull(domain.services()).ledger().cache().flushAll();
  }

  /** At the root. Until the upgrade is finished, nothing is noted. */
  public CompletableFuture<Void> noteBackup(long takenMillis) {
    Row row = Stored.put(Keys.BACKED_UP.of(), Stored.wrap(Longs.toByteArray(takenMillis)));
    return domain.call(
        services ->
            services.ledger().format() < FORMAT_THAT_NOTES_BACKUPS
                ? CompletableFuture.completedFuture(null)
                : services.leadership().request(Stored.write(row)));
  }

  /** As far as this node's copy of the root knows, and otherwise 0. */
  public long lastBackupMillis() {
    Services services = domain.services();
    byte[] row = services == null ? null : services.ledger().store().get(Keys.BACKED_UP.of());
    return row == null ? 0 : Longs.fromByteArray(row);
  }

  /** It is soon answered, and with none unless this node has a copy of the root. */
  public CompletableFuture<Scrubs.Progress> scrubs() {
    Services services = domain.services();
    return services == null
        ? completedFuture(Scrubs.Progress.NONE)
        : services
            .calls()
            .follow(services.erasures().scrubs().glance())
            .exceptionally(_ -> Scrubs.Progress.NONE);
  }

  /**
   * Takes edits again without waiting for the domains that have not reported since a restore. They
   * become peers, so that they are called until they hear of the new epoch. One that holds newer
   * history then stops that conversation.
   */
  public CompletableFuture<Void> overrideRecovery() {
    return domain.call(
        services -> {
          List<Row> rows = new ArrayList<>(List.of(Stored.delete(Keys.RECOVERY.of())));
          for (String silent : services.ledger().unreported()) {
            rows.add(Stored.put(Keys.PEER.of(silent), ByteString.EMPTY));
          }
          return services.leadership().request(Stored.write(rows));
        });
  }

  /**
   * Has the domain write this release's formats, after which no node can go back. Completes with
   * the nodes that prevent that, as they are silent or run an earlier release.
   */
  public CompletableFuture<List<Integer>> finishUpgrade() {
    return domain.call(Services::finishUpgrade);
  }

  /**
   * At the root: begins to split a shard into halves. Completes with false if another split began
   * meanwhile.
   */
  public CompletableFuture<Boolean> halve(int shard) {
    return splitOff(shard, 2);
  }

  /** The same, but the new shard gets one of so many parts. */
  public CompletableFuture<Boolean> splitOff(int shard, int parts) {
    return splitOff(shard, parts, () -> {});
  }

  /** The same, unless the check throws. That runs after a barrier. */
  public CompletableFuture<Boolean> splitOff(int shard, int parts, Runnable check) {
    return domain.call(
        services ->
            services
                .calls()
                .read(() -> true)
                .thenCompose(
                    _ -> {
                      check.run();
                      return services.splitOff(shard, parts);
                    }));
  }

  /** At the root. Completes with the node and its number, also if it had been added before. */
  public CompletableFuture<Member> addNode(Member newcomer) {
    return domain
        .call(services -> services.changeMap((map, _) -> Membership.add(map, newcomer)))
        .thenApply(
            map ->
                map.members().stream()
                    .filter(member -> member.getUrl().equals(newcomer.getUrl()))
                    .findFirst()
                    .orElseThrow());
  }

  /** At the root. A draining node loses its copies, and is then removed. */
  public CompletableFuture<ShardMap> setDraining(int node, boolean draining) {
    return domain.call(
        services -> services.changeMap((map, roll) -> Membership.drain(map, roll, node, draining)));
  }

  /** Follows a stopped conversation again. It stops again if the host's history still conflicts. */
  public CompletableFuture<Void> resume(String conversation) {
    checkArgument(Names.isConversation(conversation), "a conversation's id is host-domain/name");
    Command resume = Command.newBuilder().setConversation(conversation).setResume(true).build();
    return domain.call(services -> services.leadership().request(resume));
  }
}
