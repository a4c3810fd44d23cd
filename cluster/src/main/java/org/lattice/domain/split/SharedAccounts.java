package org.lattice.domain.split;

import static org.lattice.domain.schedule.Nanos.SECOND;

import java.util.concurrent.CompletableFuture;
import org.lattice.domain.call.Method;
import org.lattice.domain.proto.CallProto.Kind;
import org.lattice.domain.proto.CallProto.Nothing;
import org.lattice.domain.proto.ShardProto.AccountChanges;
import org.lattice.domain.proto.ShardProto.AccountsAfter;
import org.lattice.domain.proto.ShardProto.AccountsThrough;
import org.lattice.domain.setup.Feature;
import org.lattice.domain.shard.ShardMap;

/** Keeps the root's accounts in every shard. Its calls fail if a shard that they need is down. */
public sealed interface SharedAccounts extends Feature permits AccountSource, AccountCopier {
  long PATIENCE_NANOS = 10 * SECOND;

  Method<AccountsAfter, AccountChanges> CHANGES =
      new Method<>(Kind.ACCOUNT_CHANGES, AccountsAfter.parser(), AccountChanges.parser());
  Method<AccountsThrough, AccountsThrough> COPIED =
      new Method<>(Kind.ACCOUNTS_COPIED, AccountsThrough.parser(), AccountsThrough.parser());
  Method<Nothing, AccountsThrough> CHANGED =
      new Method<>(Kind.ACCOUNTS_CHANGED, Nothing.parser(), AccountsThrough.parser());

  static SharedAccounts of(ShardParts parts, MapLog maps) {
    return parts.ledger().shard() == ShardMap.ROOT
        ? new AccountSource(parts, maps)
        : new AccountCopier(parts);
  }

  /**
   * Completes once this copy has every change that the root had committed. A sign-in waits for no
   * other shard, so this must come before a token is called unknown.
   */
  CompletableFuture<Void> catchUp();

  /**
   * At the root: completes once every shard has committed the changes that are applied here.
   *
   * @param outlast and once none of their earlier leaders can still admit a token
   */
  CompletableFuture<Void> reachEveryShard(boolean outlast);
}
