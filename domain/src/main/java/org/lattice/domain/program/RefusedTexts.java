package org.lattice.domain.program;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.base.Splitter;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.lattice.document.TypedText;
import org.lattice.document.WriterId;
import org.lattice.domain.call.NotHeldException;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.ledger.Refusals;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.proto.GatherProto.Texts;
import org.lattice.domain.proto.GatherProto.TextsQuestion;
import org.lattice.domain.proto.GatherProto.UnsavedText;
import org.lattice.domain.proto.LedgerProto.KeptRow;
import org.lattice.domain.proto.LedgerProto.Row;
import org.lattice.domain.service.DomainAccess;
import org.lattice.domain.service.Services;
import org.lattice.platform.Store;

/** What one account typed and a host refused, kept until the account discards it. */
public final class RefusedTexts {
  private static final int DISCARDED_BYTES_PER_STEP = 256 << 10;
  private static final ByteString OUTLINED = ByteString.copyFrom(new byte[] {1});

  private final DomainAccess domain;
  private final String address;

  /** All that one writer lost. If that is more than a page, it is the first part. */
  public record Text(String id, String conversation, String reason, String text, long timeMillis) {}

  /** With {@code more}, the rest appear once these are discarded. */
  public record Page(List<Text> texts, boolean more) {}

  public RefusedTexts(DomainAccess domain, String address) {
    this.domain = domain;
    this.address = address;
  }

  public CompletableFuture<Page> list() {
    return list(TextRoom.UNCOUNTED);
  }

  public CompletableFuture<Page> list(TextRoom room) {
    return UnsavedTexts.list(domain, question(), room)
        .thenApply(
            page ->
                new Page(
                    page.getTextsList().stream().map(RefusedTexts::text).toList(), page.getMore()));
  }

  /** The conversation that an id names, unless it is malformed. */
  public static @Nullable String conversationOf(String id) {
    List<String> parts = Splitter.on(':').limit(3).splitToList(id);
    return parts.size() == 3 ? parts.get(0) + "/" + parts.get(1) : null;
  }

  private TextsQuestion question() {
    return TextsQuestion.newBuilder().setAddress(address).build();
  }

  static CompletableFuture<Texts> here(Services services, String address) {
    Ledger ledger = services.ledger();
    TextPage page =
        new TextPage(
            ledger, address, rows(ledger.store(), address), text -> !text.text().isEmpty());
    return services
        .calls()
        .readInSteps(
            result -> {
              if (page.step()) {
                result.complete(page.texts());
              }
            });
  }

  static Texts size(Store store, String address) {
    Stride stride = Stride.ofListing();
    byte[] prefix = Keys.KEPT.of(address);
    Texts.Builder size = Texts.newBuilder().setNone(true);
    store.scan(
        prefix,
        Keys.end(prefix),
        (_, row) -> {
          size.setNone(false);
          return stride.goesOnAfter(row.length);
        });
    return size.setMore(stride.isOver()).build();
  }

  /** Discarding what is not there changes nothing. */
  public CompletableFuture<Void> discard(String id) {
    TextId text = TextId.parse(id, "that is not a refused text's id");
    return domain.call(
        services -> services.calls().read(() -> true).thenCompose(_ -> delete(services, text)));
  }

  private static TextPage.Rows rows(Store store, String address) {
    byte[] prefix = Keys.KEPT.of(address);
    byte[][] next = {prefix};
    return taker ->
        store.scan(
            next[0],
            Keys.end(prefix),
            (key, value) -> {
              KeptRow row = Stored.parse(KeptRow.parser(), value);
              boolean taken =
                  store.get(Keys.ERASURE.of(row.getConversation())) != null
                      || taker.take(row, numberOf(key));
              next[0] = taken ? Keys.next(key) : key;
              return taken;
            });
  }

  private static Text text(UnsavedText text) {
    return new Text(
        text.getId(),
        UnsavedTexts.idOf(text).conversation(),
        text.getReason(),
        text.getText(),
        text.getTimeMs());
  }

  /** Each delta leaves its outline, since the writer may have typed on. */
  private CompletableFuture<Void> delete(Services services, TextId id) {
    WriterId writer = new WriterId(address, id.writer());
    String conversation = id.conversation();
    if (!services.ledger().holds(conversation)) {
      throw new NotHeldException();
    }
    boolean[] outlined = {services.ledger().refusals().isOutlined(conversation, writer)};
    List<Row> rows = new ArrayList<>();
    Stride stride = new Stride(DISCARDED_BYTES_PER_STEP);
    services
        .ledger()
        .store()
        .scan(
            Keys.KEPT.of(address, conversation, id.writer()),
            Keys.next(Keys.KEPT.of(address, conversation, id.writer(), id.last())),
            (key, value) -> {
              ByteString delta = Stored.parse(KeptRow.parser(), value).getDelta();
              outlined[0] &= !delta.isEmpty();
              if (outlined[0]) {
                rows.add(
                    Stored.put(
                        Refusals.outlineKey(conversation, writer, numberOf(key)),
                        TypedText.outline(Stored.delta(delta)).bytes()));
              }
              rows.add(Stored.delete(key));
              return stride.goesOnAfter(value.length);
            });
    if (rows.isEmpty()) {
      return completedFuture(null);
    }
    rows.add(
        Stored.put(
            Refusals.discardedKey(conversation, writer),
            outlined[0] ? OUTLINED : ByteString.EMPTY));
    return services.leadership().request(Stored.write(rows)).thenCompose(_ -> delete(services, id));
  }

  private static long numberOf(byte[] key) {
    return Keys.number(key, key.length - Long.BYTES);
  }
}
