package org.lattice.domain.gateway;

import static org.lattice.domain.schedule.Nanos.MILLI;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.passage.ToGateway;
import org.lattice.domain.passage.ToShard;
import org.lattice.domain.tracing.Tracing;
import org.lattice.platform.meter.Probe;

/**
 * One connection's session at one shard. Once that is lost it is replaced whole, under a new
 * number, so nothing that was meant for it can reach the client.
 */
final class Part {

  /** A shard is given room for more history in such amounts, while no more than this is unread. */
  private static final long ROOM_BYTES = 128 << 10;

  private static final long UNREAD_BYTES = 512 << 10;
  private static final long READER_PAUSE_NANOS = 20 * MILLI;

  final long number;
  final Passage passage;
  final Unanswered unanswered = new Unanswered();

  /** The shard has taken its token. */
  boolean joined;

  private final Gateway gateway;
  private final Connection connection;

  /** While the connection gathers messages for the shard to handle at leisure. */
  private @Nullable List<ToShard.OfSession> gathered;

  private long underWayBytes;
  private long historyBytes;
  private boolean ended;

  Part(Gateway gateway, Connection connection, Passage passage) {
    this.gateway = gateway;
    this.connection = connection;
    this.passage = passage;
    this.number = gateway.nextNumber();
    passage.add(this);
  }

  void send(ToShard.OfSession message) {
    if (message instanceof ToShard.Submit submit) {
      Tracing.mark(gateway.loop(), Probe.READ, submit.delta());
    }
    if (!connection.dealings().isGathering()) {
      passage.send(message);
      return;
    }
    if (gathered == null) {
      gathered = new ArrayList<>(2);
    }
    gathered.add(message);
  }

  void sendGathered(int backlogBytes) {
    List<ToShard.OfSession> messages = gathered;
    gathered = null;
    if (messages != null && !ended) {
      if (backlogBytes > 0) {
        messages.add(new ToShard.Mark(number, backlogBytes));
        countUnderWay(backlogBytes);
      }
      passage.send(new ToShard.Later(number, List.copyOf(messages)));
    }
  }

  void leave() {
    passage.remove(this);
    passage.send(new ToShard.Leave(number));
    end();
  }

  void lost() {
    end();
    connection.dealings().lost(this);
  }

  private void end() {
    ended = true;
    countUnderWay(-underWayBytes);
  }

  private void countUnderWay(long bytes) {
    underWayBytes += bytes;
    connection.input().countUnderWay(bytes);
  }

  void receive(ToGateway.ForSession message) {
    switch (message) {
      case ToGateway.Answer answer -> {
        unanswered.answered(answer.message());
        if (answer.message().hasDeferred()) {
          connection.dealings().handedBack.add(answer.message().getDeferred());
        }
        connection.sendAnswer(answer.message());
      }
      case ToGateway.Told told -> {
        Opened opened = connection.dealings().opened(told.conversation(), told.viewer());
        if (opened != null) {
          opened.tell(told.message());
        }
      }
      case ToGateway.Shown shown -> {
        Opened opened = connection.dealings().opened(shown.conversation(), shown.viewer());
        if (opened != null) {
          opened.show(shown);
        }
        if (shown.kind() == ToGateway.Shown.Kind.MISSED) {
          countHistory(shown.frame().size());
        }
      }
      case ToGateway.Live live -> {
        Opened opened = connection.dealings().opened(live.conversation(), live.viewer());
        if (opened != null) {
          passage.addToAudience(opened);
        }
      }

      case ToGateway.Receipt receipt -> countUnderWay(-receipt.backlogBytes());
      case ToGateway.Joined welcome -> {
        joined = true;
        connection.dealings().seesInbox = welcome.seesInbox();
        connection.welcome(welcome.address(), welcome.nameSuffix());
        gateway.routes().watches().release(connection);
      }
      case ToGateway.Checked checked -> {
        passage.remove(this);
        connection.standBy(checked.valid());
      }
      case ToGateway.Goodbye goodbye -> connection.goodbye(goodbye.cause(), goodbye.reason());
    }
  }

  private void countHistory(int bytes) {
    boolean owedRoom = historyBytes >= ROOM_BYTES;
    historyBytes += bytes;
    if (!owedRoom && historyBytes >= ROOM_BYTES) {
      giveRoom();
    }
  }

  private void giveRoom() {
    if (ended) {
      return;
    }
    if (connection.unreadBytes() > UNREAD_BYTES) {
      gateway.loop().schedule(READER_PAUSE_NANOS, this::giveRoom);
    } else {
      long bytes = historyBytes;
      historyBytes = 0;
      passage.send(new ToShard.Room(number, bytes));
    }
  }
}
