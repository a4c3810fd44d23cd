package org.lattice.domain.program;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Delta;
import org.lattice.document.TypedText;
import org.lattice.document.WriterId;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.ledger.Refusals;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.proto.GatherProto.Texts;
import org.lattice.domain.proto.GatherProto.UnsavedText;
import org.lattice.domain.proto.LedgerProto.KeptRow;

/**
 * Joins an account's held or refused deltas into a text for each writer, in steps. A page ends
 * between writers, unless one has more than a page. That one's parts each get a page of their own.
 */
final class TextPage {
  private static final int MOST_TEXTS = 200;

  /** The {@link TypedText#weight} of a page, which holds the longest message. */
  private static final int PAGE_BYTES = 16 << 20;

  /** Of that, for the outlines of what one writer has discarded. */
  private static final int OUTLINE_BYTES = PAGE_BYTES / 2;

  /** One writer's text, with the row of its first delta, and the numbers of its first and last. */
  record Text(TextId id, String text, KeptRow first, long firstNumber, long lastNumber) {}

  /** The account's deltas, by writer and number. */
  interface Rows {
    /** Offers each in turn, until one is not taken. That one is the first of the next call. */
    void offer(Taker taker);
  }

  interface Taker {
    boolean take(KeptRow row, long number);
  }

  private final Ledger ledger;
  private final String address;
  private final Rows rows;
  private final Predicate<Text> wanted;
  private final List<Text> texts = new ArrayList<>();
  private final StringBuilder storedAsText = new StringBuilder();
  private TypedText typed = new TypedText();
  private @Nullable UnsavedWriter writer;

  /** The next delta, while the history up to its base is being read. */
  private @Nullable Delta awaited;

  private @Nullable KeptRow first;
  private long firstNumber;
  private long lastNumber;

  /** The writer's outlines before this number have been added. */
  private long nextOutline;

  private long characters;
  private boolean full;

  TextPage(Ledger ledger, String address, Rows rows, Predicate<Text> wanted) {
    this.ledger = ledger;
    this.address = address;
    this.rows = rows;
    this.wanted = wanted;
  }

  /** Returns whether the page is finished. */
  boolean step() {
    if (writer != null && awaited != null && !writer.isReadyFor(awaited)) {
      writer.prepare(awaited);
      return false;
    }
    awaited = null;
    Stride stride = Stride.ofListing();
    rows.offer((row, number) -> !stride.isOver() && take(row, number, stride));
    if (stride.isOver() || awaited != null) {
      return false;
    }
    if (!full) {
      endText(TextId.WHOLE);
    }
    return true;
  }

  /** With {@code more} if some text was left for another page. */
  Texts texts() {
    Texts.Builder page = Texts.newBuilder().setMore(full);
    for (Text text : texts) {
      page.addTexts(
          UnsavedText.newBuilder()
              .setId(text.id().toString())
              .setText(text.text())
              .setReason(text.first().getReason())
              .setTimeMs(text.first().getTimeMs())
              .setFirst(text.firstNumber())
              .setLast(text.lastNumber()));
    }
    return page.build();
  }

  /** Whether a page takes no further writer. */
  static boolean isFull(int texts, long characters) {
    return texts == MOST_TEXTS || Integer.BYTES * characters > PAGE_BYTES;
  }

  /** Returns false if the page has no room for the row, or the row must wait. */
  private boolean take(KeptRow row, long number, Stride stride) {
    if (first == null
        || first.getWriter() != row.getWriter()
        || !first.getConversation().equals(row.getConversation())) {
      endText(TextId.WHOLE);
      full = isFull(texts.size(), characters);
    } else if (weight() > PAGE_BYTES) {
      if (texts.isEmpty() && lastNumber >= firstNumber) {
        endText(lastNumber);
      }
      full = !texts.isEmpty();
    }
    if (full) {
      return false;
    }
    UnsavedWriter reader = writer == null ? begin(row, number) : writer;
    if (nextOutline < firstNumber && !addOutlines(reader, row, stride)) {
      return false;
    }
    if (!row.getDelta().isEmpty() && !add(reader, Stored.delta(row.getDelta()), reader::add)) {
      return false;
    }
    storedAsText.append(row.getText());
    lastNumber = number;
    var _ = stride.goesOnAfter(row.getSerializedSize());
    return true;
  }

  private UnsavedWriter begin(KeptRow row, long number) {
    first = row;
    firstNumber = number;
    lastNumber = number - 1;
    nextOutline = 1;
    writer = new UnsavedWriter(ledger, row.getConversation(), typed);
    return writer;
  }

  /** Returns whether all that come before the writer's first row have been added. */
  private boolean addOutlines(UnsavedWriter reader, KeptRow row, Stride stride) {
    WriterId id = new WriterId(address, row.getWriter());
    ledger
        .store()
        .scan(
            Refusals.outlineKey(row.getConversation(), id, nextOutline),
            Refusals.outlineKey(row.getConversation(), id, firstNumber),
            (_, value) -> {
              Delta outline = Stored.delta(Stored.wrap(value));
              if (typed.weight() > OUTLINE_BYTES) {
                reader.loseTrack();
                return false;
              }
              if (!add(reader, outline, reader::addOutline)) {
                return false;
              }
              nextOutline = outline.number() + 1;
              return stride.goesOnAfter(value.length);
            });
    if (awaited != null || stride.isOver()) {
      return false;
    }
    nextOutline = firstNumber;
    return true;
  }

  private boolean add(UnsavedWriter reader, Delta delta, Consumer<Delta> adder) {
    if (!reader.isReadyFor(delta)) {
      awaited = delta;
      return false;
    }
    adder.accept(delta);
    return true;
  }

  private long weight() {
    return Integer.BYTES * (characters + storedAsText.length()) + typed.weight();
  }

  private void endText(long last) {
    if (first != null) {
      TextId id = new TextId(first.getConversation(), first.getWriter(), last);
      KeptRow head = first.toBuilder().clearDelta().clearText().build();
      Text text = new Text(id, storedAsText + typed.text(), head, firstNumber, lastNumber);
      if (wanted.test(text)) {
        texts.add(text);
        characters += text.text().length();
      }
    }
    storedAsText.setLength(0);
    typed = new TypedText();
    writer = null;
    first = null;
  }
}
