package org.lattice.domain.files;

import static org.lattice.domain.schedule.Nanos.SECOND;

import com.google.common.collect.Sets;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import java.util.LinkedHashSet;
import java.util.Set;
import org.lattice.domain.ledger.Keys;
import org.lattice.platform.Loop;
import org.lattice.platform.Store;

/** The leader deletes uploads that no longer grow, and old claims, as when their node has died. */
final class Leftovers {
  /** The slowest client that a node puts up with adds a write in half of this. */
  private static final long SWEEP_NANOS = 20 * 60 * SECOND;

  private static final long CLAIM_NANOS = 15 * SECOND;
  private static final int MOST_AT_ONCE = 64;

  private final Loop loop;
  private final Store store;
  private final FileStore files;
  private Set<Begun> before = Set.of();

  private record Begun(String conversation, long number, long length) {}

  Leftovers(Loop loop, Store store, FileStore files) {
    this.loop = loop;
    this.store = store;
    this.files = files;
  }

  void start() {
    sweep();
    sweepClaims(Set.of());
  }

  private void sweepClaims(Set<ByteString> earlier) {
    Set<ByteString> now = new LinkedHashSet<>();
    byte[] table = Keys.FILE_CLAIM.of();
    store.scan(table, Keys.end(table), (key, _) -> now.add(ByteString.copyFrom(key)));
    Sets.intersection(now, earlier).forEach(key -> Charge.withdraw(files, key.toByteArray()));
    loop.schedule(CLAIM_NANOS, () -> sweepClaims(now));
  }

  private void sweep() {
    Set<Begun> now = new LinkedHashSet<>();
    byte[] table = Keys.FILE_BEGUN.of();
    store.scan(
        table,
        Keys.end(table),
        (key, length) ->
            now.add(
                new Begun(
                    Keys.name(key, 1),
                    Keys.number(key, key.length - Long.BYTES),
                    Longs.fromByteArray(length))));
    now.stream()
        .filter(before::contains)
        .limit(MOST_AT_ONCE)
        .forEach(one -> Upload.discard(files, one.conversation(), one.number(), one.length()));
    before = now;
    loop.schedule(SWEEP_NANOS, this::sweep);
  }
}
