package org.lattice.domain.split;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.lattice.domain.call.PendingCalls;
import org.lattice.domain.lead.Leadership;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.shard.ShardCalls;
import org.lattice.platform.Loop;

/**
 * What one shard's dealings with the others run on.
 *
 * @param outlastEarlierLeaders completes once no deposed leader acts on what it knew
 */
public record ShardParts(
    Loop loop,
    Ledger ledger,
    Leadership leadership,
    PendingCalls calls,
    ShardCalls shards,
    Supplier<CompletableFuture<Void>> outlastEarlierLeaders) {}
