package org.lattice.domain.session;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import org.lattice.domain.inbox.News;
import org.lattice.domain.news.NewsMark;
import org.lattice.domain.news.Notice;
import org.lattice.domain.passage.Outlet;
import org.lattice.domain.passage.ToGateway;
import org.lattice.domain.passage.ToShard;

/** A shard's end of its passage to one gateway. */
final class Door implements News.Subscriber {
  /** By the gateway's numbers. */
  final Map<Long, Session> sessions = new LinkedHashMap<>();

  /** The gateway runs on another thread, which goes on if this one is stuck. */
  final boolean apart;

  private final Doors doors;
  private final Outlet<ToGateway> out;

  Door(Doors doors, boolean apart, Function<Consumer<ToShard>, Outlet<ToGateway>> gateway) {
    this.doors = doors;
    this.apart = apart;
    this.out = gateway.apply(message -> doors.receive(this, message));
  }

  void send(ToGateway message) {
    out.send(message);
  }

  /** Documents and history should wait, so that updates do not wait behind them. */
  boolean isFull() {
    return out.isFull();
  }

  @Override
  public void changed(String address, List<Notice> notices) {
    send(new ToGateway.News(address, notices, doors.lastAccountChange()));
  }

  @Override
  public void toldThrough(long serial, NewsMark mark) {
    send(new ToGateway.Through(serial, mark));
  }
}
