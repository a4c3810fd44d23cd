package org.lattice.domain.files;

import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.lattice.document.Op;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.proto.FilesProto.FileQuestion;
import org.lattice.protocol.Segment;
import org.lattice.protocol.Version;

/** Anybody can write that a conversation continues another. This decides it at the origin. */
final class OriginClaims {
  private static final Pattern SOURCE = Pattern.compile("[^#]+#([1-9][0-9]{0,15})#([0-9a-f]+)");
  private static final int MOST_VERSIONS_READ = 10_000;

  private OriginClaims() {}

  /** Whether its author takes part in the origin, or did when they named the file. */
  static boolean hold(Ledger ledger, FileQuestion question) {
    ConversationCopy origin = ledger.conversation(question.getConversation());
    return ledger.access().lists(origin, question.getReader())
        || (ledger.access().wasInvited(origin, question.getReader())
            && leftOnlyLater(ledger, origin, question));
  }

  /** The hash shows that they could read the version that they copied. */
  private static boolean leftOnlyLater(
      Ledger ledger, ConversationCopy origin, FileQuestion question) {
    Matcher source = SOURCE.matcher(question.getSource());
    long copied = source.matches() ? Long.parseLong(source.group(1)) : Long.MAX_VALUE;
    if (copied > origin.version()
        || !HexFormat.of()
            .formatHex(ledger.histories().hashAt(origin, copied).toByteArray())
            .equals(source.group(2))) {
      return false;
    }
    Op removal = new Op.RemoveParticipant(question.getReader());
    long at = copied - 1;
    while (at < Math.min(origin.version(), copied + MOST_VERSIONS_READ)) {
      Segment segment = ledger.histories().after(origin, at);
      for (Version version : segment.versionsAfter(at)) {
        if (version.number() > copied && version.entry().timeMillis() > question.getNamedMs()) {
          return true;
        }
        if (version.entry().ops().contains(removal)) {
          return false;
        }
      }
      at = segment.end();
    }
    return at >= origin.version() && origin.locals().contains(question.getReader());
  }
}
