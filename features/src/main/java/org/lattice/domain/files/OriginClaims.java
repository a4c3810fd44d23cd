package org.lattice.domain.files;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Streams;
import com.google.protobuf.ByteString;
import java.util.Collections;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Blanks;
import org.lattice.document.Op;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.proto.FilesProto.FileQuestion;
import org.lattice.protocol.Version;

/** Anybody can write that a conversation continues another. This decides it at the origin. */
final class OriginClaims {
  private static final Pattern SOURCE = Pattern.compile("[^#]+#([1-9][0-9]{0,15})#([0-9a-f]+)");
  private static final int MOST_VERSIONS_READ = 10_000;
  private static final int STEP_BACK = 1000;

  private OriginClaims() {}

  /** Whether its author takes part in the origin, or did when they named the file. */
  static boolean hold(Ledger ledger, FileQuestion question) {
    ConversationCopy origin = ledger.conversation(question.getConversation());
    return ledger.access().lists(origin, question.getReader())
        // No history shows when someone left a group.
        || (ledger.access().wasInvited(origin, question.getReader())
            && !ledger.groups().wasMember(origin, question.getReader())
            && leftOnlyLater(ledger, origin, question));
  }

  private static boolean leftOnlyLater(
      Ledger ledger, ConversationCopy origin, FileQuestion question) {
    Matcher source = SOURCE.matcher(question.getSource());
    long copied = source.matches() ? Long.parseLong(source.group(1)) : Long.MAX_VALUE;
    if (copied > origin.version()) {
      return false;
    }
    ByteString hash = ledger.histories().hashAt(origin, copied);
    boolean erased = copied < origin.hiddenBefore() || Blanks.isStandIn(hash);
    return (erased || HexFormat.of().formatHex(hash.toByteArray()).equals(source.group(2)))
        && stayedUntilNaming(ledger, origin, copied, question)
        && tookPart(ledger, origin, copied, question.getReader());
  }

  private static boolean stayedUntilNaming(
      Ledger ledger, ConversationCopy origin, long copied, FileQuestion question) {
    Op removal = new Op.RemoveParticipant(question.getReader());
    for (Version version : between(ledger, origin, copied - 1, copied + MOST_VERSIONS_READ)) {
      if (version.number() > copied && version.entry().timeMillis() > question.getNamedMs()) {
        return true;
      }
      if (version.entry().ops().contains(removal)) {
        return false;
      }
    }
    return origin.version() <= copied + MOST_VERSIONS_READ
        && origin.locals().contains(question.getReader());
  }

  /**
   * A hash proves nothing, since any successor shows one. The last version up to the copied one
   * that concerns the reader decides. If that is too far back, any later one shows that they could
   * read as much.
   */
  private static boolean tookPart(
      Ledger ledger, ConversationCopy origin, long copied, String reader) {
    for (long to = copied; to > Math.max(0, copied - MOST_VERSIONS_READ); to -= STEP_BACK) {
      Optional<Boolean> last =
          Streams.findLast(
              traces(between(ledger, origin, Math.max(0, to - STEP_BACK), to), reader));
      if (last.isPresent()) {
        return last.get();
      }
    }
    return origin.locals().contains(reader)
        || traces(between(ledger, origin, copied, copied + MOST_VERSIONS_READ), reader)
            .findAny()
            .isPresent();
  }

  /** For each thing that they did or that was done to them, whether they then took part. */
  private static Stream<Boolean> traces(Iterable<Version> versions, String address) {
    return Streams.stream(versions)
        .mapMulti(
            (version, trace) -> {
              if (version.writer().author().equals(address)) {
                trace.accept(true);
              }
              for (Op op : version.entry().ops()) {
                if (op instanceof Op.SetParticipant set && set.address().equals(address)) {
                  trace.accept(true);
                } else if (op instanceof Op.RemoveParticipant(String who) && who.equals(address)) {
                  trace.accept(false);
                }
              }
            });
  }

  /** Those after the first number and up to the second, read only as they are needed. */
  private static Iterable<Version> between(
      Ledger ledger, ConversationCopy origin, long after, long through) {
    long end = Math.min(through, origin.version());
    return () ->
        new AbstractIterator<>() {
          private long at = after;
          private Iterator<Version> read = Collections.emptyIterator();

          @Override
          protected @Nullable Version computeNext() {
            if (at >= end) {
              return endOfData();
            }
            if (!read.hasNext()) {
              read = ledger.histories().after(origin, at).versionsAfter(at).iterator();
            }
            at++;
            return read.next();
          }
        };
  }
}
