package org.lattice.domain.program;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.base.Splitter;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Delta;
import org.lattice.document.Names;
import org.lattice.document.TypedText;
import org.lattice.document.WriterId;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.ledger.Refusals;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.proto.LedgerProto.KeptRow;
import org.lattice.domain.proto.LedgerProto.Row;
import org.lattice.domain.service.DomainAccess;
import org.lattice.domain.service.Services;
import org.lattice.platform.Store;

/** What one account typed and a host refused, kept until the account discards it. */
public final class RefusedTexts {
  private static final int ROWS_PER_STEP = 512;
  private static final int LISTED_BYTES_PER_STEP = 64 << 10;
  private static final int DISCARDED_BYTES_PER_STEP = 2 << 20;
  private static final int MOST_TEXTS = 200;

  /** The {@link TypedText#weight} of a page, which holds the longest message. */
  private static final int PAGE_BYTES = 16 << 20;

  private static final String NO_ID = "that is not a refused text's id";

  private final DomainAccess domain;
  private final String address;

  /**
   * All that one writer lost, with the id {@code host:name:writer}. If that is more than a page, it
   * is the first part, and the id ends with the number of the part's last delta.
   */
  public record Text(String id, String conversation, String reason, String text, long timeMillis) {}

  /** With {@code more}, the rest appear once these are discarded. */
  public record Page(List<Text> texts, boolean more) {}

  public RefusedTexts(DomainAccess domain, String address) {
    this.domain = domain;
    this.address = address;
  }

  public CompletableFuture<Page> list() {
    return domain.call(
        services -> services.calls().readInSteps(new Gathering(services.ledger())::step));
  }

  /** Whether the account has so little that listing it takes one step, and hardly any memory. */
  public static boolean isLittle(Store store, String address) {
    Stride stride = new Stride(LISTED_BYTES_PER_STEP);
    byte[] prefix = Keys.KEPT.of(address);
    store.scan(prefix, Keys.end(prefix), (_, row) -> stride.goesOnAfter(row));
    return !stride.isOver();
  }

  /** Discarding what is not there changes nothing. */
  public CompletableFuture<Void> discard(String id) {
    List<String> parts = Splitter.on(':').splitToList(id);
    checkArgument(parts.size() == 3 || parts.size() == 4, NO_ID);
    String conversation = parts.get(0) + "/" + parts.get(1);
    Long writer = Longs.tryParse(parts.get(2));
    Long last = parts.size() == 3 ? Long.valueOf(Long.MAX_VALUE) : Longs.tryParse(parts.get(3));
    checkArgument(
        Names.isConversation(conversation) && writer != null && last != null && last >= 0, NO_ID);
    byte[] from = Keys.KEPT.of(address, conversation, writer);
    byte[] to = Keys.next(Keys.KEPT.of(address, conversation, writer, last));
    Row mark =
        Stored.put(
            Refusals.discardedKey(conversation, new WriterId(address, writer)), ByteString.EMPTY);
    return domain.call(
        services ->
            services.calls().read(() -> true).thenCompose(_ -> delete(services, from, to, mark)));
  }

  private static CompletableFuture<Void> delete(
      Services services, byte[] from, byte[] to, Row mark) {
    List<Row> rows = new ArrayList<>();
    Stride stride = new Stride(DISCARDED_BYTES_PER_STEP);
    services
        .ledger()
        .store()
        .scan(from, to, (key, row) -> rows.add(Stored.delete(key)) && stride.goesOnAfter(row));
    if (rows.isEmpty()) {
      return completedFuture(null);
    }
    rows.add(mark);
    return services
        .leadership()
        .request(Stored.write(rows))
        .thenCompose(_ -> delete(services, from, to, mark));
  }

  /** How far one turn of the loop goes through the rows. */
  private static final class Stride {
    private int rowsLeft = ROWS_PER_STEP;
    private long bytesLeft;

    Stride(long bytes) {
      bytesLeft = bytes;
    }

    boolean goesOnAfter(byte[] row) {
      rowsLeft--;
      bytesLeft -= row.length;
      return !isOver();
    }

    boolean isOver() {
      return rowsLeft <= 0 || bytesLeft <= 0;
    }
  }

  /**
   * Joins the rows of each writer, which are one for each delta. A page ends between writers,
   * unless one has more than a page. That one's parts each get a page of their own.
   */
  private final class Gathering {
    private final Ledger ledger;
    private final List<Text> texts = new ArrayList<>();
    private final StringBuilder storedAsText = new StringBuilder();
    private TypedText typed = new TypedText();
    private @Nullable RefusedWriter writer;

    /** The next row's, while the history up to its base is being read. */
    private @Nullable Delta awaited;

    private byte[] nextKey = Keys.KEPT.of(address);
    private @Nullable KeptRow first;
    private long lastNumber;
    private long characters;
    private boolean full;

    Gathering(Ledger ledger) {
      this.ledger = ledger;
    }

    void step(CompletableFuture<Page> result) {
      if (writer != null && awaited != null && !writer.isReadyFor(awaited)) {
        writer.prepare(awaited);
        return;
      }
      awaited = null;
      Stride stride = new Stride(LISTED_BYTES_PER_STEP);
      ledger
          .store()
          .scan(
              nextKey,
              Keys.end(Keys.KEPT.of(address)),
              (key, row) -> take(key, row) && stride.goesOnAfter(row));
      if (!stride.isOver() && awaited == null) {
        if (!full) {
          endText("");
        }
        result.complete(new Page(texts, full));
      }
    }

    /** Returns false if the page has no room for the row, or the row must wait. */
    private boolean take(byte[] key, byte[] value) {
      KeptRow row = Stored.parse(KeptRow.parser(), value);
      if (first == null || !id(first).equals(id(row))) {
        endText("");
        full = texts.size() == MOST_TEXTS || weight() > PAGE_BYTES;
      } else if (weight() > PAGE_BYTES) {
        if (texts.isEmpty()) {
          endText(":" + lastNumber);
        }
        full = !texts.isEmpty();
      }
      if (full) {
        return false;
      }
      if (writer == null) {
        first = row;
        writer = new RefusedWriter(ledger, row.getConversation(), typed);
      }
      if (!row.getDelta().isEmpty()) {
        Delta delta = Stored.delta(row.getDelta());
        if (!writer.isReadyFor(delta)) {
          awaited = delta;
          return false;
        }
        writer.add(delta);
      }
      storedAsText.append(row.getText());
      lastNumber = Keys.number(key, key.length - Long.BYTES);
      nextKey = Keys.next(key);
      return true;
    }

    private long weight() {
      return Integer.BYTES * (characters + storedAsText.length()) + typed.weight();
    }

    private void endText(String part) {
      String text = storedAsText + typed.text();
      if (first != null && !text.isEmpty()) {
        String id = id(first) + part;
        texts.add(
            new Text(id, first.getConversation(), first.getReason(), text, first.getTimeMs()));
        characters += text.length();
      }
      storedAsText.setLength(0);
      typed = new TypedText();
      writer = null;
      first = null;
    }

    private static String id(KeptRow row) {
      return row.getConversation().replace('/', ':') + ":" + row.getWriter();
    }
  }
}
