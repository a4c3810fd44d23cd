package org.lattice.domain.program;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.base.Splitter;
import com.google.common.primitives.Longs;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Names;
import org.lattice.document.TypedText;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.proto.LedgerProto.KeptRow;
import org.lattice.domain.proto.LedgerProto.Row;
import org.lattice.domain.service.DomainAccess;
import org.lattice.domain.service.Services;
import org.lattice.platform.Store;

/** What one account typed and a host refused, kept until the account discards it. */
public final class RefusedTexts {
  private static final int ROWS_PER_STEP = 512;
  private static final int MOST_TEXTS = 200;
  private static final int MOST_CHARACTERS = 4 << 20;

  private final DomainAccess domain;
  private final String address;

  /** All that one writer lost. The id is {@code host:name:writer}. */
  public record Text(String id, String conversation, String reason, String text, long timeMillis) {}

  /** With {@code more}, the rest appear once these are discarded. */
  public record Page(List<Text> texts, boolean more) {}

  public RefusedTexts(DomainAccess domain, String address) {
    this.domain = domain;
    this.address = address;
  }

  public CompletableFuture<Page> list() {
    return domain.call(
        services -> services.calls().readInSteps(new Gathering(services.ledger().store())::step));
  }

  /** Discarding what is not there changes nothing. */
  public CompletableFuture<Void> discard(String id) {
    List<String> parts = Splitter.on(':').splitToList(id);
    String conversation = parts.size() == 3 ? parts.get(0) + "/" + parts.get(1) : "";
    Long writer = Longs.tryParse(parts.getLast());
    checkArgument(
        Names.isConversation(conversation) && writer != null, "that is not a refused text's id");
    byte[] from = Keys.KEPT.of(address, conversation, writer);
    byte[] to = Keys.KEPT.of(address, conversation, writer + 1);
    return domain.call(
        services -> services.calls().read(() -> true).thenCompose(_ -> delete(services, from, to)));
  }

  private static CompletableFuture<Void> delete(Services services, byte[] from, byte[] to) {
    List<Row> rows = new ArrayList<>();
    services
        .ledger()
        .store()
        .scan(from, to, (key, _) -> rows.add(Stored.delete(key)) && rows.size() < ROWS_PER_STEP);
    return rows.isEmpty()
        ? completedFuture(null)
        : services
            .leadership()
            .request(Stored.write(rows))
            .thenCompose(_ -> delete(services, from, to));
  }

  /** Joins the rows of each writer, which are one for each delta. A page ends between writers. */
  private final class Gathering {
    private final Store store;
    private final List<Text> texts = new ArrayList<>();
    private final StringBuilder storedAsText = new StringBuilder();
    private TypedText typed = new TypedText();
    private byte[] nextKey = Keys.KEPT.of(address);
    private @Nullable KeptRow first;
    private long characters;
    private int rows;
    private boolean full;

    Gathering(Store store) {
      this.store = store;
    }

    void step(CompletableFuture<Page> result) {
      rows = 0;
      store.scan(nextKey, Keys.end(Keys.KEPT.of(address)), this::visit);
      if (rows < ROWS_PER_STEP) {
        endText();
        result.complete(new Page(texts, full));
      }
    }

    private boolean visit(byte[] key, byte[] value) {
      KeptRow row = Stored.parse(KeptRow.parser(), value);
      if (first == null || !id(first).equals(id(row))) {
        endText();
        full = texts.size() == MOST_TEXTS || characters > MOST_CHARACTERS;
        if (full) {
          return false;
        }
        first = row;
      }
      storedAsText.append(row.getText());
      if (!row.getDelta().isEmpty()) {
        typed.add(Stored.delta(row.getDelta()));
      }
      nextKey = Keys.next(key);
      return ++rows < ROWS_PER_STEP;
    }

    private void endText() {
      String text = storedAsText + typed.text();
      if (first != null && !text.isEmpty()) {
        texts.add(
            new Text(
                id(first), first.getConversation(), first.getReason(), text, first.getTimeMs()));
        characters += text.length();
      }
      storedAsText.setLength(0);
      typed = new TypedText();
      first = null;
    }

    private static String id(KeptRow row) {
      return row.getConversation().replace('/', ':') + ":" + row.getWriter();
    }
  }
}
