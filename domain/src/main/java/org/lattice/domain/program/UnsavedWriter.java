package org.lattice.domain.program;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Blanks;
import org.lattice.document.Conversation;
import org.lattice.document.Delta;
import org.lattice.document.OthersInserts;
import org.lattice.document.TypedText;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.ledger.Documents;
import org.lattice.domain.ledger.Ledger;
import org.lattice.protocol.Segment;
import org.lattice.protocol.Version;
import org.lattice.protocol.proto.FederationProto.Refusal;

/**
 * Reads one writer's held or refused deltas, with the history between their bases, which says how
 * others' inserts moved the writer's text. Where that cannot be known, no later delete drops a
 * letter.
 *
 * <p>A base counts only with its hash, which proves that the writer had seen it. So someone who has
 * been removed learns nothing of later versions.
 */
final class UnsavedWriter {
  private static final int MOST_SKIPPED = 1024;

  private final TypedText typed;
  private final Ledger ledger;
  private final String conversation;

  /** Numbers that have no row, and have yet to be shown to have had no text. */
  private final List<Long> skipped = new ArrayList<>();

  private @Nullable Delta last;
  private long firstNumber;
  private long frame;
  private boolean isLost;

  /** The first delta, once it has been held against what the history has in its place. */
  private @Nullable Delta compared;

  /** That is the same replacement, as an earlier release made it. */
  private boolean isSaved;

  /** Null until the history is first needed. */
  private @Nullable OthersInserts inserts;

  /** The version of the writer's last saved delta, or 0. */
  private long savedVersion;

  private long readVersion;
  private ByteString readHash = ByteString.EMPTY;

  /** The base up to which {@link #typed} has others' inserts. */
  private long reached;

  UnsavedWriter(Ledger ledger, String conversation, TypedText typed) {
    this.typed = typed;
    this.ledger = ledger;
    this.conversation = conversation;
  }

  /** Whether the next delta can be added. Until then, {@link #prepare} for it. */
  boolean isReadyFor(Delta delta) {
    return last == null
        ? !Replacements.mayBeOne(delta) || delta.equals(compared)
        : isLost || delta.baseVersion() == reached;
  }

  void add(Delta delta) {
    if (isSaved && delta.equals(compared)) {
      return;
    }
    follow(delta);
    typed.add(delta, frame);
  }

  /** Takes the {@link TypedText#outline} of a delta that was discarded. */
  void addOutline(Delta outline) {
    follow(outline);
    typed.addOutline(outline, frame);
  }

  /** Some deltas will be left out. */
  void loseTrack() {
    isLost = true;
    frame++;
  }

  private void follow(Delta delta) {
    if (last == null) {
      firstNumber = delta.number();
      readVersion = reached = delta.baseVersion();
      readHash = delta.baseHash();
    } else {
      frame += isLost && delta.baseVersion() != last.baseVersion() ? 1 : 0;
      skip(last.number() + 1, delta.number());
    }
    last = delta;
  }

  /** Does one step of the work. */
  void prepare(Delta next) {
    ConversationCopy copy = ledger.conversation(conversation);
    if (!ledger.cache().hasRoomFor(copy)) {
      return;
    }
    long base = next.baseVersion();
    if (last == null) {
      compare(copy, next);
    } else if (base < reached
        || base > copy.version()
        || !Blanks.agree(ledger.histories().hashAt(copy, base), next.baseHash())) {
      isLost = true;
    } else if (inserts == null) {
      begin(copy, next);
    } else if (readVersion < Math.max(base, savedVersion)) {
      isLost = !readOn(copy, inserts, Math.max(base, savedVersion));
      if (!isLost && readVersion >= savedVersion) {
        inserts.drain(base, typed);
      }
    } else {
      skip(requireNonNull(last).number() + 1, next.number());
      isLost |= !ledger.refusals().hadNoText(copy, next.writer(), skipped);
      skipped.clear();
      inserts.drain(base, typed);
      reached = base;
    }
  }

  /** Only checked history counts, or a host could hide held text behind a forged entry. */
  private void compare(ConversationCopy copy, Delta first) {
    long version = 0;
    if (ledger.refusals().covering(copy, first) == null) {
      version = ledger.documents().of(copy).lastVersion(first.writer());
      if (version == 0 && checkMore(copy)) {
        return;
      }
    }
    compared = first;
    isSaved = version > 0 && Replacements.areAlike(first, deltaAt(copy, version));
  }

  private Delta deltaAt(ConversationCopy copy, long version) {
    Segment segment = ledger.histories().after(copy, version - 1);
    return segment.versionsAfter(version - 1).getFirst().entry().delta();
  }

  /** Finds the writer's last saved delta, which its unsaved ones count even before their bases. */
  private void begin(ConversationCopy copy, Delta next) {
    Refusal refusal = ledger.refusals().of(copy, next.writer());
    long firstUnsaved = refusal == null ? firstNumber : Math.min(firstNumber, refusal.getNumber());
    Conversation document = ledger.documents().of(copy);
    boolean hasSaved = document.lastNumber(next.writer()) == firstUnsaved - 1;
    if (hasSaved) {
      savedVersion = document.lastVersion(next.writer());
      isLost = savedVersion == 0 && firstUnsaved > 1;
      skip(firstUnsaved, firstNumber);
      inserts = new OthersInserts(next.writer());
    } else {
      isLost = !checkMore(copy);
    }
  }

  /** Returns whether there was any. */
  private boolean checkMore(ConversationCopy copy) {
    long version = ledger.documents().of(copy).version();
    try {
      return ledger.documents().advance(copy) || version < copy.version();
    } catch (Documents.FailedCheck _) {
      return false;
    }
  }

  /** Reads one segment. Returns false if the history has been cut, or is too much. */
  private boolean readOn(ConversationCopy copy, OthersInserts into, long through) {
    if (through > copy.version()) {
      return false;
    }
    Segment segment = ledger.histories().after(copy, readVersion);
    if (!Blanks.agree(segment.hashAt(readVersion), readHash)) {
      return false;
    }
    for (Version version : segment.versionsAfter(readVersion)) {
      if (version.number() > through) {
        break;
      }
      if (!into.add(version.number(), version.entry())) {
        return false;
      }
      readVersion = version.number();
      readHash = version.hash();
    }
    return true;
  }

  private void skip(long from, long to) {
    isLost |= to - from > MOST_SKIPPED - skipped.size();
    if (!isLost) {
      LongStream.range(from, to).forEach(skipped::add);
    }
  }
}
