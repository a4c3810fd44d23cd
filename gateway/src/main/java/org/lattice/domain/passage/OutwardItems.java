package org.lattice.domain.passage;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.Consumer;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.news.Notice;
import org.lattice.domain.passage.ToGateway.Shown;
import org.lattice.domain.passage.ToGateway.Stopped;
import org.lattice.domain.proto.PassageProto.Outward;
import org.lattice.domain.shard.KeyRange;
import org.lattice.platform.Loop;
import org.lattice.protocol.proto.ClientProto;

/**
 * A copy's messages to a gateway on another node, as the items of a tunnel. A large frame goes
 * ahead in pieces, and only once for a crowd that opens one document together.
 */
public final class OutwardItems implements Outlet<ToGateway> {
  private static final int SMALL_BYTES = 2 << 10;
  private static final int PIECE_BYTES = 64 << 10;
  private static final int FULL_BYTES = 1 << 20;

  /** A gateway that leaves more unread, beside one large frame, is given up. */
  private static final int MOST_BYTES = 16 << 20;

  private final Loop loop;
  private final Tunnel tunnel;
  private ByteString large = ByteString.EMPTY;
  private long largestBytes;

  public OutwardItems(Loop loop, Tunnel tunnel) {
    this.loop = loop;
    this.tunnel = tunnel;
  }

  @Override
  public void send(ToGateway message) {
    largestBytes = Math.min(largestBytes, tunnel.unsentBytes());
    if (message instanceof ToGateway.Update update && !update.local()) {
      tunnel.send(encode(message));
    } else {
      tunnel.sendAtLeisure(encode(message));
    }
    if (tunnel.unsentBytes() > MOST_BYTES + largestBytes) {
      loop.execute(tunnel::fail);
    }
  }

  @Override
  public boolean isFull() {
    return tunnel.unsentBytes() > FULL_BYTES;
  }

  private Outward encode(ToGateway message) {
    Outward.Builder out = Outward.newBuilder();
    if (message instanceof ToGateway.ForSession one) {
      out.setSession(one.session());
    }
    switch (message) {
      case ToGateway.Update update ->
          out.setConversation(update.conversation())
              .setUpdate(
                  frame(update.frame(), update.version(), update.hash()).setLocal(update.local()));
      case ToGateway.Answer answer -> out.setAnswer(answer.message());
      case ToGateway.Presence presence ->
          out.setPresence(
              Outward.Presence.newBuilder()
                  .setCursors(presence.cursors())
                  .setDelayNanos(presence.delayNanos())
                  .setRepeat(presence.repeat()));
      case ToGateway.News news ->
          out.setNews(
              Outward.News.newBuilder()
                  .setAddress(news.address())
                  .addAllConversations(Lists.transform(news.notices(), Notice::conversation))
                  .addAllKinds(Lists.transform(news.notices(), Notice::kinds))
                  .setAccounts(news.accounts()));
      case ToGateway.Told told ->
          out.setConversation(told.conversation()).setViewer(told.viewer()).setTold(told.message());
      case Shown shown -> {
        out.setConversation(shown.conversation()).setViewer(shown.viewer());
        Outward.Frame.Builder frame = frame(shown.frame(), shown.version(), shown.hash());
        switch (shown.kind()) {
          case DOCUMENT -> out.setDocument(frame);
          case MISSED -> out.setMissed(frame);
        }
      }
      case ToGateway.Live live ->
          out.setConversation(live.conversation()).setViewer(live.viewer()).setLive(true);
      case ToGateway.Alive alive -> {
        large = ByteString.EMPTY;
        out.setAliveAndLeads(alive.leads());
        alive.shortcutNode().ifPresent(out::setShortcutNode);
      }
      case ToGateway.Joined joined ->
          out.getJoinedBuilder()
              .setAddress(joined.address())
              .setNameSuffix(joined.nameSuffix())
              .setSeesInbox(joined.seesInbox());
      case ToGateway.Checked checked -> out.setChecked(checked.valid());
      case ToGateway.Receipt receipt -> out.setReceipt(receipt.backlogBytes());
      case ToGateway.Goodbye goodbye ->
          out.setGoodbye(
              ClientProto.Goodbye.newBuilder()
                  .setCause(goodbye.cause())
                  .setReason(goodbye.reason()));
      case ToGateway.Accounts accounts -> out.setAccounts(accounts.index());
      case ToGateway.Through through ->
          out.setThrough(InwardItems.place(through.serial(), through.mark()));
      case ToGateway.Serving serving ->
          out.setServing(
              Outward.Serving.newBuilder()
                  .setGeneration(serving.generation())
                  .setFromKey(serving.keys().from())
                  .setToKey(serving.keys().to()));
      case Stopped stopped ->
          out.setStopped(
              stopped.why() == Stopped.Why.SPLITTING
                  ? Outward.Stop.SPLITTING
                  : Outward.Stop.BEHIND);
      case ToGateway.SeemsCutOff _ -> out.setSeemsCutOff(true);
    }
    return out.build();
  }

  private Outward.Frame.Builder frame(ByteString bytes, long version, ByteString hash) {
    Outward.Frame.Builder frame = Outward.Frame.newBuilder().setVersion(version).setHash(hash);
    if (bytes.size() <= SMALL_BYTES) {
      return frame.setSmall(bytes);
    }
    if (!bytes.equals(large)) {
      large = bytes;
      largestBytes = Math.max(largestBytes, bytes.size());
      for (int at = 0; at < bytes.size(); at += PIECE_BYTES) {
        ByteString piece = bytes.substring(at, Math.min(bytes.size(), at + PIECE_BYTES));
        Outward.Builder item = Outward.newBuilder();
        tunnel.send((at == 0 ? item.setFirstPiece(piece) : item.setNextPiece(piece)).build());
      }
    }
    return frame;
  }

  /** The gateway's end. */
  public static final class Reader {
    private final Consumer<ToGateway> gateway;
    private ByteString large = ByteString.EMPTY;

    public Reader(Consumer<ToGateway> gateway) {
      this.gateway = gateway;
    }

    /** Returns whether it was a piece of a frame, of which more must follow. */
    public boolean read(ByteString item) {
      Outward in = Stored.parse(Outward.parser(), item.toByteArray());
      if (in.hasFirstPiece()) {
        large = in.getFirstPiece();
      } else if (in.hasNextPiece()) {
        large = large.concat(in.getNextPiece());
      } else {
        gateway.accept(decode(in));
      }
      return in.hasFirstPiece() || in.hasNextPiece();
    }

    private ToGateway decode(Outward in) {
      long session = in.getSession();
      return switch (in.getKindCase()) {
        case UPDATE -> {
          Outward.Frame frame = in.getUpdate();
          yield new ToGateway.Update(
              in.getConversation(),
              bytes(frame),
              frame.getVersion(),
              frame.getHash(),
              frame.getLocal());
        }
        case ANSWER -> new ToGateway.Answer(session, in.getAnswer());
        case PRESENCE ->
            new ToGateway.Presence(
                in.getPresence().getCursors(),
                in.getPresence().getDelayNanos(),
                in.getPresence().getRepeat());
        case NEWS -> {
          Outward.News news = in.getNews();
          yield new ToGateway.News(news.getAddress(), notices(news), news.getAccounts());
        }
        case TOLD ->
            new ToGateway.Told(session, in.getConversation(), in.getViewer(), in.getTold());
        case DOCUMENT -> shown(in, Shown.Kind.DOCUMENT, in.getDocument());
        case MISSED -> shown(in, Shown.Kind.MISSED, in.getMissed());
        case LIVE -> new ToGateway.Live(session, in.getConversation(), in.getViewer());
        case ALIVE_AND_LEADS -> {
          large = ByteString.EMPTY;
          yield new ToGateway.Alive(
              in.getAliveAndLeads(),
              in.hasShortcutNode() ? OptionalInt.of(in.getShortcutNode()) : OptionalInt.empty());
        }
        case JOINED ->
            new ToGateway.Joined(
                session,
                in.getJoined().getAddress(),
                in.getJoined().getNameSuffix(),
                in.getJoined().getSeesInbox());
        case CHECKED -> new ToGateway.Checked(session, in.getChecked());
        case RECEIPT -> new ToGateway.Receipt(session, in.getReceipt());
        case GOODBYE ->
            new ToGateway.Goodbye(session, in.getGoodbye().getCause(), in.getGoodbye().getReason());
        case ACCOUNTS -> new ToGateway.Accounts(in.getAccounts());
        case THROUGH ->
            new ToGateway.Through(in.getThrough().getSerial(), InwardItems.markOf(in.getThrough()));
        case SERVING -> {
          Outward.Serving serving = in.getServing();
          yield new ToGateway.Serving(
              serving.getGeneration(), new KeyRange(serving.getFromKey(), serving.getToKey()));
        }
        case STOPPED ->
            new Stopped(
                in.getStopped() == Outward.Stop.SPLITTING
                    ? Stopped.Why.SPLITTING
                    : Stopped.Why.BEHIND);
        case SEEMS_CUT_OFF -> new ToGateway.SeemsCutOff();
        case FIRST_PIECE, NEXT_PIECE, KIND_NOT_SET ->
            throw new IllegalStateException("not a message: " + in.getKindCase());
      };
    }

    private static List<Notice> notices(Outward.News news) {
      List<Notice> notices = new ArrayList<>(news.getConversationsCount());
      for (int i = 0; i < news.getConversationsCount(); i++) {
        int kinds = i < news.getKindsCount() ? news.getKinds(i) : Notice.ANYTHING;
        notices.add(new Notice(news.getConversations(i), kinds));
      }
      return notices;
    }

    private Shown shown(Outward in, Shown.Kind kind, Outward.Frame frame) {
      return new Shown(
          in.getSession(),
          in.getConversation(),
          in.getViewer(),
          kind,
          bytes(frame),
          frame.getVersion(),
          frame.getHash());
    }

    private ByteString bytes(Outward.Frame frame) {
      return frame.hasSmall() ? frame.getSmall() : large;
    }
  }
}
