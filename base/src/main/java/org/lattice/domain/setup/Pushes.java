package org.lattice.domain.setup;

import java.util.Optional;
import java.util.concurrent.Future;
import org.lattice.domain.proto.AttentionProto.Push;

/** The way to browsers' push services. */
public interface Pushes {
  /** From any shard's loop. The result is done once the push is delivered, or given up. */
  Future<?> send(Push push, Check check);

  /** Asked before each try, from any thread. It may never answer. */
  interface Check {
    /** The push with the words that its message has now, unless it is no longer due. */
    Future<Optional<Push>> current();
  }
}
