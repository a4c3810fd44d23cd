package org.lattice.domain.session;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import org.lattice.domain.passage.ToGateway;
import org.lattice.domain.passage.ToShard;

/** A shard's end of its passage to one gateway. */
final class Door {
  /** By the gateway's numbers. */
  final Map<Long, Session> sessions = new HashMap<>();

  /** The gateway runs on another thread, which goes on if this one is stuck. */
  final boolean apart;

  private final Consumer<ToGateway> out;

  Door(Doors doors, boolean apart, Function<Consumer<ToShard>, Consumer<ToGateway>> gateway) {
    this.apart = apart;
    this.out = gateway.apply(message -> doors.receive(this, message));
  }

  void send(ToGateway message) {
    out.accept(message);
  }
}
