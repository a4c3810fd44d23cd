package org.lattice.domain.program;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.gather.Gathering;
import org.lattice.domain.gather.Questions;
import org.lattice.domain.proto.GatherProto.Texts;
import org.lattice.domain.proto.GatherProto.TextsQuestion;
import org.lattice.domain.proto.GatherProto.UnsavedText;
import org.lattice.domain.service.DomainAccess;
import org.lattice.domain.service.Services;

/** Joins the shards' pages of held or refused text into one, which is no larger than theirs. */
final class UnsavedTexts {
  private final TreeMap<TextId, UnsavedText> texts = new TreeMap<>(TextId.ORDER);

  /** Something after this has been left out, so all after it must be. */
  private @Nullable TextId last;

  /**
   * All shards are asked how much they have, which is nearly always nothing. The others are then
   * asked in turn, since each page may be large.
   */
  static CompletableFuture<Texts> list(DomainAccess domain, TextsQuestion question, TextRoom room) {
    TextsQuestion size = question.toBuilder().setOnlySize(true).build();
    return domain.call(
        services -> {
          List<Function<TextsQuestion, CompletableFuture<Texts>>> sources =
              sources(services, question.getHeld());
          List<CompletableFuture<Texts>> sizes =
              sources.stream().map(one -> one.apply(size)).toList();
          return CompletableFuture.allOf(sizes.toArray(CompletableFuture<?>[]::new))
              .thenCompose(
                  _ -> {
                    if (sizes.stream().allMatch(one -> one.join().getNone())) {
                      return completedFuture(Texts.getDefaultInstance());
                    }
                    UnsavedTexts page = new UnsavedTexts();
                    CompletableFuture<Void> asked =
                        room.take(sizes.stream().noneMatch(one -> one.join().getMore()));
                    for (int i = 0; i < sources.size(); i++) {
                      var source = sources.get(i);
                      if (!sizes.get(i).join().getNone()) {
                        asked =
                            asked.thenCompose(_ -> source.apply(question)).thenAccept(page::add);
                      }
                    }
                    return asked.thenApply(_ -> page.joined());
                  });
        });
  }

  /** Only what goes to another host is held. */
  private static List<Function<TextsQuestion, CompletableFuture<Texts>>> sources(
      Services services, boolean held) {
    Gathering gathering = services.gathering();
    if (gathering.isAlone()) {
      return List.of(question -> here(services, question));
    }
    return gathering.shards().stream()
        .filter(shard -> !held || shard.keys().hasFollowed())
        .<Function<TextsQuestion, CompletableFuture<Texts>>>map(
            shard -> question -> gathering.ask(shard, Questions.TEXTS, question))
        .toList();
  }

  /** This shard's part. */
  static CompletableFuture<Texts> here(Services services, TextsQuestion question) {
    String address = question.getAddress();
    if (question.getOnlySize()) {
      return services
          .calls()
          .read(
              () ->
                  question.getHeld()
                      ? HeldTexts.size(services.ledger(), address)
                      : RefusedTexts.size(services.ledger().store(), address));
    }
    return question.getHeld()
        ? HeldTexts.here(services, address, question.getAfter())
        : RefusedTexts.here(services, address);
  }

  static TextId idOf(UnsavedText text) {
    return TextId.parse(text.getId(), "a shard gave a malformed id");
  }

  void add(Texts page) {
    page.getTextsList().forEach(text -> texts.put(idOf(text), text));
    if (page.getMore()) {
      endAt(idOf(page.getTextsList().getLast()));
    }
    long characters = 0;
    int count = 0;
    for (var text : texts.entrySet()) {
      characters += text.getValue().getText().length();
      if (TextPage.isFull(++count, characters) && count < texts.size()) {
        endAt(text.getKey());
        break;
      }
    }
    if (last != null) {
      texts.tailMap(last, false).clear();
    }
  }

  private void endAt(TextId id) {
    last = last == null || TextId.ORDER.compare(id, last) < 0 ? id : last;
  }

  Texts joined() {
    return Texts.newBuilder().addAllTexts(texts.values()).setMore(last != null).build();
  }
}
