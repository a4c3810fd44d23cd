package org.lattice.domain.ledger;

import java.util.Arrays;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.lattice.platform.Store;

/** A store as it would be after some writes, which stay in memory. */
public final class Overlay implements Store {
  private final Store below;
  private final NavigableMap<byte[], Optional<byte[]>> written =
      new TreeMap<>(Arrays::compareUnsigned);

  public Overlay(Store below) {
    this.below = below;
  }

  /** Passes the writes on to the store below, in one batch. */
  void commit() {
    if (!written.isEmpty()) {
      Batch batch = new Batch();
      written.forEach(
          (key, value) -> value.ifPresentOrElse(it -> batch.put(key, it), () -> batch.delete(key)));
      below.write(batch);
    }
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    Optional<byte[]> value = written.get(key);
    return value == null ? below.get(key) : value.orElse(null);
  }

  @Override
  public void scan(byte[] from, byte[] to, Visitor visitor) {
    byte[] start = from;
    boolean[] more = {true};
    Visitor noting = (key, value) -> more[0] = visitor.visit(key, value);
    for (byte[] key = written.ceilingKey(from);
        more[0] && key != null && Arrays.compareUnsigned(key, to) < 0;
        key = written.higherKey(key)) {
      below.scan(start, key, noting);
      byte[] value = get(key);
      if (more[0] && value != null) {
        noting.visit(key, value);
      }
      start = Keys.next(key);
    }
    if (more[0]) {
      below.scan(start, to, visitor);
    }
  }

  @Override
  public void write(Batch batch) {
    for (int i = 0; i < batch.size(); i++) {
      written.put(batch.key(i), Optional.ofNullable(batch.value(i)));
    }
  }
}
