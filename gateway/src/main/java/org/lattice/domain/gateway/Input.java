package org.lattice.domain.gateway;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Delta;
import org.lattice.document.Levels;
import org.lattice.document.MalformedException;
import org.lattice.document.Names;
import org.lattice.protocol.Protocols;
import org.lattice.protocol.proto.ClientProto.ClientMessage;
import org.lattice.protocol.proto.ClientProto.Cursors;
import org.lattice.protocol.proto.ClientProto.Goodbye;
import org.lattice.protocol.proto.ClientProto.Hello;
import org.lattice.protocol.proto.ClientProto.Submit;

/**
 * Reads one client's frames. Typing goes on at once. Anything more waits in a backlog, of which the
 * shards are given a little at a time, so a flood delays only its own account.
 */
final class Input implements ClientInput {
  private static final int MOST_GREETING_BYTES = 32 << 10;
  private static final int MOST_EARLY_BYTES = 1 << 20;

  private final Gateway gateway;
  private final Connection connection;
  private final ClientLink link;

  /** Null before Welcome. */
  private @Nullable AccountUse account;

  /** Frames that followed Hello while its token was being looked up. */
  private @Nullable List<ByteString> early;

  /** Null while its frames are handled as they come. */
  private @Nullable Backlog backlog;

  private boolean stoodBy;
  private boolean greeted;
  private boolean welcoming;
  private int earlyBytes;
  private long waitingBytes;
  private int greetingBytesLeft = MOST_GREETING_BYTES;

  Input(Gateway gateway, Connection connection, ClientLink link) {
    this.gateway = gateway;
    this.connection = connection;
    this.link = link;
  }

  @Override
  public void receive(ByteString frame) {
    if (connection.isClosed()) {
      return;
    }
    try {
      ByteString rest = greeted ? frame : takeGreeting(frame);
      if (rest.isEmpty()) {
        return;
      }
      if (account != null) {
        take(account, rest);
      } else if (early != null) {
        early.add(rest);
        earlyBytes += ClientFrames.weight(rest);
        if (earlyBytes > MOST_EARLY_BYTES) {
          connection.goodbye(Goodbye.Cause.UNAVAILABLE, "the token is still being checked");
        }
      }
    } catch (IOException e) {
      refuse(
          greeted
              ? "the frame is not a ClientFrame"
              : "the frame is not a ClientFrame, or its Hello is too long");
    }
  }

  @Override
  public void closed() {
    connection.closed();
  }

  /** A whole crowd may be welcomed at once, so what each had sent takes its turn at the shards. */
  void welcome(AccountUse use) {
    account = use;
    List<ByteString> waiting = early;
    early = null;
    if (waiting != null) {
      welcoming = true;
      attempt(() -> connection.dealings().atLeisure(0, () -> waiting.forEach(this::receive)));
      welcoming = backlog != null;
    }
  }

  /** A shard has been given so many more bytes of its backlog, or if negative is done with them. */
  void countUnderWay(long bytes) {
    if (account != null) {
      account.countUnderWay(bytes);
    }
  }

  /** So much of what has been read waits for a shard, and counts like a backlog. */
  void setWaiting(long bytes) {
    waitingBytes = bytes;
    countKept();
  }

  private void countKept() {
    link.setBacklog(waitingBytes + (backlog == null ? 0 : backlog.bytes()));
  }

  private void take(AccountUse use, ByteString frame) throws IOException {
    if (backlog == null && use.takesPromptly(ClientFrames.weight(frame), gateway.loop().nanos())) {
      ClientFrames.parse(frame).forEach(this::handle);
      return;
    }
    if (backlog == null) {
      backlog = new Backlog();
      use.giveTurns(this);
    }
    backlog.add(frame);
    countKept();
  }

  /** Passes on a little of its backlog. Returns whether more remains. */
  boolean catchUp() {
    Backlog waiting = backlog;
    if (waiting == null) {
      return false;
    }
    attempt(() -> sendPiece(waiting));
    if (connection.isClosed() || waiting.isEmpty()) {
      backlog = null;
      welcoming = false;
    }
    countKept();
    return backlog != null;
  }

  private void sendPiece(Backlog waiting) {
    try {
      ByteString piece = waiting.take();
      List<ClientMessage> messages = ClientFrames.parse(piece);
      connection
          .dealings()
          .atLeisure(ClientFrames.weight(piece), () -> messages.forEach(this::handle));
    } catch (IOException e) {
      refuse("the frame is not a ClientFrame, or a message has too many fields");
    }
  }

  private void attempt(Runnable work) {
    if (!gateway.loop().attempt(work)) {
      connection.goodbye(Goodbye.Cause.UNAVAILABLE, "the server failed; its log says why");
    }
  }

  /** Nothing but a greeting is parsed for a stranger. Returns what follows Hello. */
  private ByteString takeGreeting(ByteString frame) throws IOException {
    ByteString rest = frame;
    while (!greeted && !connection.isClosed() && !rest.isEmpty()) {
      int bytes = ClientFrames.firstFieldBytes(rest, greetingBytesLeft);
      greetingBytesLeft -= bytes;
      ClientFrames.parse(rest.substring(0, bytes)).forEach(this::handle);
      rest = rest.substring(bytes);
    }
    return connection.isClosed() ? ByteString.EMPTY : rest;
  }

  private void handle(ClientMessage message) {
    if (connection.isClosed()) {
      return;
    }
    if (greeted == (message.hasHello() || message.hasStandby())
        || (stoodBy && message.hasStandby())) {
      refuse("Hello must come first, and once");
      return;
    }
    Dealings dealings = connection.dealings();
    switch (message.getKindCase()) {
      case HELLO -> hello(message.getHello());
      case STANDBY -> {
        stoodBy = true;
        connection.offer(message.getStandby());
      }
      case OPEN -> dealings.open(ClientFrames.toKeep(message.getOpen()), welcoming);
      case CLOSE -> dealings.close(message.getClose());
      case SUBMIT -> submit(message.getSubmit());
      case CURSORS -> {
        Cursors cursors = message.getCursors();
        if (cursors.getCursorsCount() > 0) {
          dealings.move(cursors.getConversation(), cursors.getCursors(0));
        }
      }
      case LIST_PARTICIPANTS -> dealings.listParticipants(message.getListParticipants());
      case WATCH_INBOX -> dealings.watchInbox(message.getWatchInbox());
      case HEAR_AGAIN -> gateway.routes().watches().hearAgain(connection, message.getHearAgain());
      case DOZING -> gateway.heartbeats().setDozing(connection, message.getDozing());
      case KIND_NOT_SET -> {}
    }
  }

  private void hello(Hello hello) {
    greeted = true;
    if (hello.getProtocol() != Protocols.CLIENT) {
      refuse("this server speaks protocol " + Protocols.CLIENT);
    } else {
      early = new ArrayList<>(0);
      connection.dealings().tidings =
          hello.getInboxNews()
              ? new Tidings(gateway.routes().watches().accept(hello.getNewsMark()))
              : null;
      connection.dealings().level = Levels.ofField(hello.getLevel());
      connection.signIn(hello.getToken());
    }
  }

  private void submit(Submit submit) {
    connection.submitted();
    Delta delta;
    try {
      delta = Delta.parse(submit.getDelta());
    } catch (MalformedException e) {
      refuse(String.valueOf(e.getMessage()));
      return;
    }
    if (!Names.isConversation(submit.getConversation())) {
      refuse("a conversation's id is host-domain/name");
    } else if (!delta.writer().author().equals(connection.address())) {
      refuse("the delta's author is not " + connection.address());
    } else {
      connection.dealings().submit(submit.getConversation(), delta);
    }
  }

  private void refuse(String reason) {
    connection.goodbye(Goodbye.Cause.BAD_REQUEST, reason);
  }
}
