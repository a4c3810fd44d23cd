package org.lattice.domain.program;

import static java.util.Comparator.comparing;

import com.google.common.collect.Iterables;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Delta;
import org.lattice.document.WriterId;
import org.lattice.domain.ledger.Access;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.proto.GatherProto.Texts;
import org.lattice.domain.proto.GatherProto.TextsQuestion;
import org.lattice.domain.proto.GatherProto.UnsavedText;
import org.lattice.domain.proto.LedgerProto.KeptRow;
import org.lattice.domain.service.DomainAccess;
import org.lattice.domain.service.Services;

/** What one account typed, on any device, that this domain holds and its host has not answered. */
public final class HeldTexts {
  private static final TextId START = new TextId("", 0, 0);

  private final DomainAccess domain;
  private final String address;

  /**
   * All that is held of one writer, or a page of that. The text is empty if it changes only people,
   * formats or what was there before.
   *
   * @param first the number of its first delta
   * @param last that of its last
   */
  public record Text(
      String id, String conversation, long writer, long first, long last, String text) {}

  /** Only one without {@code next} is the last. */
  public record Page(List<Text> texts, @Nullable String next) {}

  private record Run(TextId id, Iterable<Delta> deltas) {}

  private record Held(String conversation, Delta delta) {}

  public HeldTexts(DomainAccess domain, String address) {
    this.domain = domain;
    this.address = address;
  }

  /** {@code after} is the {@code next} of the page before, or empty. */
  public CompletableFuture<Page> list(String after) {
    return list(after, TextRoom.UNCOUNTED);
  }

  public CompletableFuture<Page> list(String after, TextRoom room) {
    var _ = parse(after);
    return UnsavedTexts.list(domain, question(after), room)
        .thenApply(
            page -> {
              List<Text> texts = page.getTextsList().stream().map(HeldTexts::text).toList();
              return new Page(texts, page.getMore() ? texts.getLast().id() : null);
            });
  }

  private static TextId parse(String after) {
    return after.isEmpty()
        ? START
        : TextId.parse(after, "after must be the next of an earlier page");
  }

  private TextsQuestion question(String after) {
    return TextsQuestion.newBuilder().setAddress(address).setHeld(true).setAfter(after).build();
  }

  static CompletableFuture<Texts> here(Services services, String address, String after) {
    TextId from = parse(after);
    return services
        .calls()
        .read(() -> heldAfter(services.ledger(), address, from))
        .thenCompose(held -> gather(services, address, held));
  }

  static Texts size(Ledger ledger, String address) {
    Stride stride = Stride.ofListing();
    List<Run> runs = runsAfter(ledger, address, START);
    boolean little =
        Iterables.all(
            Iterables.concat(Iterables.transform(runs, Run::deltas)),
            delta -> stride.goesOnAfter(delta.bytes().size()));
    return Texts.newBuilder().setNone(runs.isEmpty()).setMore(!little).build();
  }

  /** A copy, since the outboxes change between the steps. */
  private static ArrayDeque<Held> heldAfter(Ledger ledger, String address, TextId from) {
    ArrayDeque<Held> held = new ArrayDeque<>();
    for (Run run : runsAfter(ledger, address, from)) {
      run.deltas().forEach(delta -> held.add(new Held(run.id().conversation(), delta)));
    }
    return held;
  }

  private static List<Run> runsAfter(Ledger ledger, String address, TextId from) {
    List<Run> runs = new ArrayList<>();
    for (ConversationCopy copy : ledger.copiesWithOutbox()) {
      for (WriterId writer : copy.outbox().writers()) {
        if (writer.author().equals(address)) {
          TextId id = new TextId(copy.id(), writer.id(), TextId.WHOLE);
          boolean begun = from.conversation().equals(copy.id()) && from.writer() == writer.id();
          if (TextId.ORDER.compare(id, from) > 0) {
            runs.add(new Run(id, copy.outbox().after(writer, begun ? from.last() : 0)));
          }
        }
      }
    }
    runs.sort(comparing(Run::id, TextId.ORDER));
    return runs;
  }

  private static CompletableFuture<Texts> gather(
      Services services, String address, ArrayDeque<Held> held) {
    TextPage.Rows rows =
        taker -> {
          while (!held.isEmpty() && offer(held.getFirst(), taker)) {
            held.removeFirst();
          }
        };
    Ledger ledger = services.ledger();
    TextPage page =
        new TextPage(ledger, address, rows, text -> !isOnlyDeparture(ledger, address, text));
    return services
        .calls()
        .inSteps(
            result -> {
              if (page.step()) {
                result.complete(page.texts());
              }
            });
  }

  private static boolean offer(Held held, TextPage.Taker taker) {
    Delta delta = held.delta();
    return taker.take(
        KeptRow.newBuilder()
            .setConversation(held.conversation())
            .setWriter(delta.writer().id())
            .setDelta(delta.bytes())
            .build(),
        delta.number());
  }

  /** That takes effect on this domain at once, so its author is not waiting for anything. */
  private static boolean isOnlyDeparture(Ledger ledger, String address, TextPage.Text text) {
    return text.text().isEmpty()
        && Access.isLeaving(
            ledger.conversation(text.id().conversation()),
            new WriterId(address, text.id().writer()));
  }

  private static Text text(UnsavedText text) {
    TextId id = UnsavedTexts.idOf(text);
    return new Text(
        text.getId(),
        id.conversation(),
        id.writer(),
        text.getFirst(),
        text.getLast(),
        text.getText());
  }
}
