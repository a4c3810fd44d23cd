package org.lattice.domain.ledger;

import org.lattice.document.Names;
import org.lattice.domain.proto.LedgerProto.Append;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.protocol.Outline;
import org.lattice.protocol.Segment;
import org.lattice.protocol.Version;

/** A segment's way through the log. Only the leader must decode it, to compute its hashes. */
public final class Appends {
  private static final int MOST_KEPT_DECODED = 16;

  private Appends() {}

  /** Which of a segment's signatures the leader has checked, so that no node need. */
  public enum Verified {
    NONE,
    AUTHORS,
    ALL
  }

  public static Command command(String ownDomain, Segment segment, boolean verified, long recency) {
    return command(ownDomain, segment, verified ? Verified.ALL : Verified.NONE, recency);
  }

  /** For any thread. */
  public static Command command(
      String ownDomain, Segment segment, Verified verified, long recency) {
    Outline outline = segment.outline();
    Append append =
        Append.newBuilder()
            .setSegment(segment.bytes())
            .setVerified(verified == Verified.ALL)
            .setAuthorsVerified(verified == Verified.AUTHORS)
            .setAfter(outline.after())
            .setAfterHash(outline.afterHash())
            .setEnd(outline.end())
            .setEndHash(outline.endHash())
            .setTimeMs(outline.timeMillis())
            .setRecency(recency)
            .setEntryBytes(outline.entryBytes())
            .setMessagesOnly(outline.messagesOnly())
            .setMentions(outline.mentions())
            .setOnHostsWord(segment.isOnHostsWord())
            .setOthersOnly(!hasAuthorAt(ownDomain, segment))
            .build();
    return Command.newBuilder().setConversation(segment.conversation()).setAppend(append).build();
  }

  /** The leader has proposed the segment. If it will show it too, it keeps it decoded. */
  public static void proposed(ConversationCopy copy, Segment segment) {
    if (copy.pinned()) {
      if (copy.proposed.size() == MOST_KEPT_DECODED) {
        copy.proposed.removeFirst();
      }
      copy.proposed.add(segment);
    }
  }

  private static boolean hasAuthorAt(String domain, Segment segment) {
    for (Version version : segment.versions()) {
      if (Names.isAt(version.writer().author(), domain)) {
        return true;
      }
    }
    return false;
  }

  static Segment segment(ConversationCopy copy, Append append) {
    while (!copy.proposed.isEmpty() && copy.proposed.getFirst().end() <= append.getEnd()) {
      Segment decoded = copy.proposed.removeFirst();
      if (decoded.bytes().equals(append.getSegment())) {
        return decoded;
      }
    }
    Outline outline =
        new Outline(
            append.getAfter(),
            append.getAfterHash(),
            append.getEnd(),
            append.getEndHash(),
            append.getTimeMs(),
            append.getEntryBytes(),
            append.getMessagesOnly(),
            append.getMentions());
    return new Segment(copy.id(), outline, append.getSegment());
  }
}
