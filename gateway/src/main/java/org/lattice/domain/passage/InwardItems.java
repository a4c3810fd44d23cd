package org.lattice.domain.passage;

import com.google.protobuf.ByteString;
import org.lattice.document.Delta;
import org.lattice.document.Levels;
import org.lattice.document.MalformedException;
import org.lattice.document.Names;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.news.NewsMark;
import org.lattice.domain.proto.PassageProto.Inward;
import org.lattice.domain.proto.PassageProto.NewsPlace;

/** A gateway's messages to a copy on another node, as the items of a tunnel. */
public record InwardItems(Tunnel tunnel) implements Outlet<ToShard> {
  private static final int FULL_BYTES = 2 << 20;

  @Override
  public void send(ToShard message) {
    // Only a delta for another host must cross the relay twice.
    if (message instanceof ToShard.Submit submit
        && !Names.isAt(submit.delta().writer().author(), Names.hostOf(submit.conversation()))) {
      tunnel.send(encode(message));
    } else {
      tunnel.sendAtLeisure(encode(message));
    }
  }

  @Override
  public boolean isFull() {
    return tunnel.unsentBytes() > FULL_BYTES;
  }

  public static ToShard read(ByteString item) {
    Inward message = Stored.parse(Inward.parser(), item.toByteArray());
    if (message.hasWatch()) {
      Inward.Watch watch = message.getWatch();
      NewsPlace since = watch.getSince();
      return new ToShard.Watch(
          since.getSerial(), markOf(since), watch.getAddedList(), watch.getRemovedList());
    }
    return message.hasReset() ? new ToShard.Reset() : decode(message);
  }

  static NewsPlace.Builder place(long serial, NewsMark mark) {
    return NewsPlace.newBuilder().setSerial(serial).setEra(mark.era()).setIndex(mark.index());
  }

  static NewsMark markOf(NewsPlace place) {
    return new NewsMark(place.getEra(), place.getIndex());
  }

  private static Inward encode(ToShard message) {
    Inward.Builder out = Inward.newBuilder();
    if (message instanceof ToShard.OfSession one) {
      out.setSession(one.session());
    }
    switch (message) {
      case ToShard.Submit submit when submit.afterDeferral() ->
          out.setConversation(submit.conversation()).setSubmitAfterDeferral(submit.delta().bytes());
      case ToShard.Submit submit ->
          out.setConversation(submit.conversation()).setSubmit(submit.delta().bytes());
      case ToShard.Move move -> out.setConversation(move.conversation()).setMove(move.cursor());
      case ToShard.ListParticipants list ->
          out.setConversation(list.conversation()).setParticipantsAfter(list.after()).setRoom(0);
      case ToShard.Open open -> {
        Inward.Open.Builder asked =
            Inward.Open.newBuilder()
                .setViewer(open.viewer())
                .setOpen(open.open())
                .setMayWait(open.mayWait());
        out.setOpen(open.status() == null ? asked : asked.setStatus(open.status()));
      }
      case ToShard.Close close -> out.setConversation(close.conversation()).setClose(true);
      case ToShard.Join join ->
          out.setJoin(
              Inward.Join.newBuilder()
                  .setGeneration(join.generation())
                  .setTokenKey(join.tokenKey())
                  .setProgram(join.program())
                  .setLevel(Levels.toField(join.level())));
      case ToShard.Leave _ -> out.setLeave(true);
      case ToShard.Check check -> out.setCheck(check.tokenKey());
      case ToShard.Later later ->
          out.setLater(
              Inward.Later.newBuilder()
                  .addAllMessages(later.messages().stream().map(InwardItems::encode).toList()));
      case ToShard.Mark mark -> out.setMark(mark.backlogBytes());
      case ToShard.Room room -> out.setRoom(room.historyBytes());
      case ToShard.Watch watch ->
          out.setWatch(
              Inward.Watch.newBuilder()
                  .setSince(place(watch.serial(), watch.since()))
                  .addAllAdded(watch.added())
                  .addAllRemoved(watch.removed()));
      case ToShard.Reset _ -> out.setReset(true);
    }
    return out.build();
  }

  private static ToShard.OfSession decode(Inward in) {
    long session = in.getSession();
    String conversation = in.getConversation();
    return switch (in.getKindCase()) {
      case SUBMIT -> new ToShard.Submit(session, conversation, delta(in.getSubmit()), false);
      case SUBMIT_AFTER_DEFERRAL ->
          new ToShard.Submit(session, conversation, delta(in.getSubmitAfterDeferral()), true);
      case MOVE -> new ToShard.Move(session, conversation, in.getMove());
      case OPEN -> {
        Inward.Open open = in.getOpen();
        yield new ToShard.Open(
            session,
            open.getViewer(),
            open.getOpen(),
            open.hasStatus() ? open.getStatus() : null,
            open.getMayWait());
      }
      case CLOSE -> new ToShard.Close(session, conversation);
      case JOIN -> {
        Inward.Join join = in.getJoin();
        yield new ToShard.Join(
            session,
            join.getGeneration(),
            join.getTokenKey(),
            join.getProgram(),
            Levels.ofField(join.getLevel()));
      }
      case LEAVE -> new ToShard.Leave(session);
      case CHECK -> new ToShard.Check(session, in.getCheck());
      case LATER ->
          new ToShard.Later(
              session, in.getLater().getMessagesList().stream().map(InwardItems::decode).toList());
      case MARK -> new ToShard.Mark(session, in.getMark());
      case ROOM ->
          in.hasParticipantsAfter()
              ? new ToShard.ListParticipants(session, conversation, in.getParticipantsAfter())
              : new ToShard.Room(session, in.getRoom());
      case WATCH, RESET, KIND_NOT_SET ->
          throw new IllegalStateException("not for a session: " + in.getKindCase());
    };
  }

  /** The gateway has parsed it before. */
  private static Delta delta(ByteString bytes) {
    try {
      return Delta.parse(bytes);
    } catch (MalformedException e) {
      throw new IllegalStateException(e);
    }
  }
}
