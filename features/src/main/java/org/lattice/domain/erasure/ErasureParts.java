package org.lattice.domain.erasure;

import java.util.function.Consumer;
import java.util.function.Supplier;
import org.lattice.domain.files.Awaited;
import org.lattice.domain.lead.Leadership;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.schedule.ScopedLoop;
import org.lattice.domain.setup.Environment;
import org.lattice.domain.shard.ShardCalls;
import org.lattice.platform.Worker;

/**
 * What one copy's part in erasing runs on.
 *
 * @param awaited may be asked while this copy leads
 * @param scrubIndex runs its task once the search index has nothing that the store lacks
 */
public record ErasureParts(
    ScopedLoop loop,
    Ledger ledger,
    Leadership leadership,
    ShardCalls shards,
    Environment environment,
    Supplier<Awaited> awaited,
    Consumer<Runnable> scrubIndex) {
  Worker aside() {
    return loop.guard(environment.aside());
  }
}
