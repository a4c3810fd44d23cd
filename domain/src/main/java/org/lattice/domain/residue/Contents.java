package org.lattice.domain.residue;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.lattice.document.Conversation;
import org.lattice.document.Delta;
import org.lattice.document.MessageInfo;
import org.lattice.document.Op;
import org.lattice.document.Step;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.domain.proto.LedgerProto.KeptRow;
import org.lattice.domain.proto.LedgerProto.Round;
import org.lattice.domain.proto.LedgerProto.Row;
import org.lattice.protocol.Pack;
import org.lattice.protocol.Segment;

/**
 * Looks for the text in rows and log entries. Typing is put together writer by writer, so it finds
 * what was typed key by key without a correction, and anything that a saved document holds.
 */
final class Contents {
  private static final String LOG = "log";

  private final Needle needle;
  private final BiConsumer<String, String> found;
  private final Consumer<String> unread;

  /** {@code found} is given a table or the log, and the conversation if that is known. */
  Contents(Needle needle, BiConsumer<String, String> found, Consumer<String> unread) {
    this.unread = unread;
    this.needle = needle;
    this.found = found;
  }

  void searchEntry(ByteString entry) {
    for (Command command : Stored.parse(Round.parser(), entry.toByteArray()).getCommandsList()) {
      for (Row row : command.getRows().getRowsList()) {
        if (row.hasValue()) {
          searchRow(row.getKey().toByteArray(), row.getValue().toByteArray());
        }
      }
      if (isIn(command, LOG)) {
        found.accept(LOG, command.getConversation());
      }
    }
  }

  /** Every table is searched as it is, so one that wrongly says that it holds no text shows up. */
  void searchRow(byte[] key, byte[] value) {
    Keys table = Keys.tableOf(key);
    String conversation = "";
    boolean decoded = false;
    if (table != null && table.holds() == Keys.Holds.TEXT) {
      conversation = table == Keys.KEPT ? kept(value).getConversation() : Keys.name(key, 1);
      decoded = isIn(table, conversation, key, value);
    }
    if (decoded || needle.isIn(key) || needle.isIn(value)) {
      found.accept(String.valueOf(table), conversation);
    } else if (table == Keys.FILE_CHUNK
        && Keys.number(key, key.length - Long.BYTES) == 0
        && Archives.begin(value)) {
      unread.accept("an upload to " + conversation + " is compressed, or an archive");
    }
  }

  private boolean isIn(Keys table, String conversation, byte[] key, byte[] value) {
    ByteString bytes = Stored.wrap(value);
    String place = table.name();
    return switch (table) {
      case BLOCK, PATCH ->
          Pack.isPack(bytes)
              ? Pack.read(conversation, bytes).stream()
                      .filter(block -> isIn(block.decode(), place))
                      .count()
                  > 0
              : isIn(Stored.segment(bytes), place);
      case DOCUMENT, CHECKPOINT -> isIn(Conversation.load(bytes));
      case OUTBOX -> isIn(Stored.delta(bytes), place);
      case KEPT ->
          !kept(value).getDelta().isEmpty() && isIn(Stored.delta(kept(value).getDelta()), place);
      case SEAM -> isIn(Stored.parse(Command.parser(), value), place);
      case FILE_CHUNK ->
          needle.endsIn(Stored.wrap(Arrays.copyOf(key, key.length - Long.BYTES)), value);
      case TRIGRAMS -> throw new IllegalArgumentException("an earlier release's search filter");
      default -> false;
    };
  }

  private boolean isIn(Command command, String place) {
    return switch (command.getKindCase()) {
      case ORDER -> isIn(Stored.delta(command.getOrder().getDelta()), place + " order");
      case HOLD -> isIn(Stored.delta(command.getHold().getDelta()), place + " hold");
      case APPEND -> isIn(Stored.segment(command.getAppend().getSegment()), place);
      case ROWS -> false;
      default -> needle.isIn(command.toByteArray());
    };
  }

  /** It reads on after a match, so that the typing stays whole. */
  private boolean isIn(Segment segment, String place) {
    return segment.entries().stream().filter(entry -> isIn(entry.delta(), place)).count() > 0;
  }

  private boolean isIn(Delta delta, String place) {
    StringBuilder typed = new StringBuilder();
    for (Op op : delta.ops()) {
      for (Step step : op instanceof Op.Edit edit ? edit.steps() : List.<Step>of()) {
        typed.append(step instanceof Step.Insert insert ? insert.text() : "");
      }
    }
    return needle.endsIn(List.of(place, delta.writer()), typed.toString().getBytes(UTF_8))
        || needle.isIn(delta.bytes().toByteArray());
  }

  private boolean isIn(Conversation document) {
    for (MessageInfo message : document.messages()) {
      if (needle.isIn(document.text(message.id()))) {
        return true;
      }
    }
    return needle.isIn(document.content().toByteArray());
  }

  private static KeptRow kept(byte[] value) {
    return Stored.parse(KeptRow.parser(), value);
  }
}
