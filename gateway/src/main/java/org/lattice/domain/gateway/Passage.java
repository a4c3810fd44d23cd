package org.lattice.domain.gateway;

import static org.lattice.domain.schedule.Nanos.MILLI;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Delta;
import org.lattice.document.Names;
import org.lattice.domain.passage.InwardItems;
import org.lattice.domain.passage.Outlet;
import org.lattice.domain.passage.OutwardItems;
import org.lattice.domain.passage.ToGateway;
import org.lattice.domain.passage.ToShard;
import org.lattice.domain.passage.Tunnel;
import org.lattice.domain.proto.PassageProto.Shortcut;
import org.lattice.domain.shard.KeyRange;
import org.lattice.domain.tracing.Tracing;
import org.lattice.platform.Chain;
import org.lattice.platform.Mesh;
import org.lattice.platform.meter.Probe;
import org.lattice.platform.meter.Sampling;
import org.lattice.platform.meter.Trace;
import org.lattice.protocol.proto.ClientProto.ServerMessage;

/**
 * A gateway's end of its way to one copy of a shard. What is for many clients crosses once, and
 * fans out.
 */
final class Passage {
  /** Several times the gap between a shard's signs of life. */
  private static final long STUCK_NANOS = 300 * MILLI;

  /** Another copy is looked for. Turning to one costs each viewer a resume, so this is longer. */
  private static final long SILENT_NANOS = 500 * MILLI;

  private static final int KEYSTROKE_BYTES = 512;

  private static final Chain<Opened> NOBODY = new Chain<>();

  private final Routes routes;
  private final int shard;
  private final Outlet<ToShard> out;

  /** Null if the copy is on this node. */
  private final @Nullable Tunnel tunnel;

  private final Map<Long, Part> parts = new LinkedHashMap<>();

  /** The live viewers of each conversation. */
  private final Map<String, Chain<Opened>> audiences = new HashMap<>();

  private KeyRange keys = KeyRange.NONE;
  private long generation;
  private boolean givesSigns;

  /** Signs of life queue behind a large frame. Meanwhile its tunnel ends if nothing comes. */
  private boolean inFrame;

  private long signNanos;
  private long doubtEndsNanos;
  private long soundSinceNanos;
  private long followedNanos;
  private long accountsIndex;
  private OptionalInt shortcutNode = OptionalInt.empty();

  Passage(Routes routes, int shard, Outlet<ToShard> out, @Nullable Tunnel tunnel) {
    this.routes = routes;
    this.shard = shard;
    this.out = out;
    this.tunnel = tunnel;
  }

  static Passage through(Tunnel tunnel, Routes routes) {
    Passage passage =
        new Passage(routes, Mesh.partOf(tunnel.address()), new InwardItems(tunnel), tunnel);
    var reader = new OutwardItems.Reader(passage::receive);
    tunnel.listen(
        item -> passage.setInFrame(reader.read(item)),
        () -> passage.receive(new ToGateway.Stopped(ToGateway.Stopped.Why.BEHIND)));
    return passage;
  }

  boolean isLocal() {
    return tunnel == null;
  }

  /** That of its copy. */
  int node() {
    return tunnel == null ? routes.gateway().settings().node() : Mesh.nodeOf(tunnel.address());
  }

  int sessions() {
    return parts.size();
  }

  boolean isFull() {
    return out.isFull();
  }

  /** See {@link ToGateway.Accounts}. */
  long accountsIndex() {
    return accountsIndex;
  }

  int shard() {
    return shard;
  }

  KeyRange keys() {
    return keys;
  }

  long generation() {
    return generation;
  }

  boolean isStuck(long nowNanos) {
    return silentNanos(nowNanos) > STUCK_NANOS;
  }

  /** Its copy is neither silent nor afraid of being cut off. */
  boolean isSound(long nowNanos) {
    return nowNanos - doubtEndsNanos >= 0 && silentNanos(nowNanos) <= SILENT_NANOS;
  }

  private long silentNanos(long nowNanos) {
    return givesSigns && !inFrame ? nowNanos - signNanos : 0;
  }

  private void setInFrame(boolean now) {
    if (inFrame && !now) {
      long took = nanos() - signNanos;
      signNanos += took;
      followedNanos += took;
    }
    inFrame = now;
  }

  long soundNanos(long nowNanos) {
    return isSound(nowNanos) ? nowNanos - soundSinceNanos : 0;
  }

  /** For how long its copy has been the shard's leader. */
  long leadingNanos() {
    return signNanos - followedNanos;
  }

  /** The gateway uses it no longer. Returns the sessions that were there. */
  List<Part> abandon() {
    List<Part> lost = List.copyOf(parts.values());
    parts.clear();
    audiences.clear();
    if (tunnel != null) {
      tunnel.close();
    }
    return lost;
  }

  /** The answer may come before this returns. */
  void send(ToShard message) {
    if (routes.isClear()) {
      out.send(message);
    } else {
      routes.afterwards(() -> out.send(message));
    }
  }

  /**
   * Shows the shard's leader a delta that is on its way to this copy, if that saves a hop. The
   * leader can then send it to its host sooner. See journal/a-keystrokes-hops.md.
   */
  void takeShortcut(String conversation, Delta delta, ByteString tokenKey) {
    if (tunnel != null
        && shortcutNode.isPresent()
        && delta.bytes().size() <= KEYSTROKE_BYTES
        && !Names.hostOf(conversation).equals(routes.gateway().settings().domain())) {
      tunnel.noteBeside(
          shortcutNode.getAsInt(),
          Shortcut.newBuilder()
              .setConversation(conversation)
              .setDelta(delta.bytes())
              .setTokenKey(tokenKey)
              .build());
    }
  }

  void add(Part part) {
    parts.put(part.number, part);
  }

  void remove(Part part) {
    parts.remove(part.number);
  }

  void addToAudience(Opened opened) {
    audiences.computeIfAbsent(opened.conversation(), _ -> new Chain<>()).moveToEnd(opened);
  }

  void removeFromAudience(Opened opened) {
    audiences.computeIfPresent(
        opened.conversation(),
        (_, audience) -> {
          audience.remove(opened);
          return audience.size() == 0 ? null : audience;
        });
  }

  void receive(ToGateway message) {
    routes.beginReceiving();
    try {
      handle(message);
    } finally {
      routes.endReceiving();
    }
  }

  private void handle(ToGateway message) {
    switch (message) {
      case ToGateway.Update update -> {
        Chain<Opened> audience = audiences.getOrDefault(update.conversation(), NOBODY);
        int viewers = atNode(audience);
        trace(update, audience);
        for (Opened opened = audience.first(); opened != null; opened = opened.next()) {
          opened.show(update, viewers);
        }
      }
      case ToGateway.ForSession one -> {
        Part part = parts.get(one.session());
        if (part != null) {
          part.receive(one);
        }
      }
      case ToGateway.Presence presence -> show(presence);
      case ToGateway.News news -> {
        accountsIndex = Math.max(accountsIndex, news.accounts());
        routes.watches().heard(news);
      }
      case ToGateway.Through through -> routes.watches().heard(this, through);
      case ToGateway.Accounts accounts -> {
        accountsIndex = accounts.index();
        routes.watches().release();
      }
      case ToGateway.Alive alive -> {
        long now = nanos();
        soundSinceNanos = isSound(now) ? soundSinceNanos : now;
        givesSigns = true;
        shortcutNode = alive.shortcutNode();
        signNanos = now;
        followedNanos = alive.leads() ? followedNanos : now;
      }
      case ToGateway.SeemsCutOff _ -> {
        doubtEndsNanos = nanos() + ToGateway.SeemsCutOff.LASTS_NANOS;
        soundSinceNanos = doubtEndsNanos;
        routes.doubted();
      }
      case ToGateway.Serving serving -> begin(serving);
      case ToGateway.Stopped stopped -> routes.stopped(this, stopped.why());
    }
  }

  private void trace(ToGateway.Update update, Chain<Opened> audience) {
    Trace trace = routes.gateway().loop().meters().trace();
    for (Tracing.Followed change : Tracing.followedIn(trace, update.frame())) {
      trace.mark(Probe.AT_GATEWAY, change.id(), node());
      for (Opened opened = audience.first(); opened != null; opened = opened.next()) {
        String address = opened.connection.address();
        if (address.equals(change.author())
            || Sampling.followsViewer(change.id(), address, audience.size())) {
          opened.connection.traceNextWrite(change.id());
        }
      }
    }
  }

  private void begin(ToGateway.Serving serving) {
    generation = serving.generation();
    keys = serving.keys();
    accountsIndex = 0;
    givesSigns = !isLocal();
    signNanos = nanos();
    doubtEndsNanos = signNanos;
    soundSinceNanos = signNanos;
    followedNanos = signNanos;
    routes.started(this);
  }

  private long nanos() {
    return routes.gateway().loop().nanos();
  }

  /** About how many viewers the node has, with those of its other gateways. */
  private int atNode(Chain<Opened> audience) {
    return audience.size() * Math.max(1, routes.gateway().settings().socketThreads());
  }

  private void show(ToGateway.Presence presence) {
    ByteString frame =
        ClientFrames.of(ServerMessage.newBuilder().setCursors(presence.cursors()).build());
    long byNanos = nanos() + presence.delayNanos();
    Chain<Opened> audience = audiences.getOrDefault(presence.cursors().getConversation(), NOBODY);
    for (Opened opened = audience.first(); opened != null; opened = opened.next()) {
      if (!presence.repeat() || !opened.hasLastingCursor()) {
        opened.connection.sendBy(byNanos, frame, atNode(audience));
      }
    }
  }
}
