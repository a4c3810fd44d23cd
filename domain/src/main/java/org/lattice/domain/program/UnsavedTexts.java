package org.lattice.domain.program;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.gather.Gathering;
import org.lattice.domain.gather.Questions;
import org.lattice.domain.proto.GatherProto.Texts;
import org.lattice.domain.proto.GatherProto.TextsQuestion;
import org.lattice.domain.proto.GatherProto.UnsavedText;
import org.lattice.domain.service.DomainAccess;
import org.lattice.domain.service.Services;
import org.lattice.domain.shard.ShardMap;

/** Joins the shards' pages of held or refused text into one, which is no larger than theirs. */
final class UnsavedTexts {
  private final TreeMap<TextId, UnsavedText> texts = new TreeMap<>(TextId.ORDER);

  /** Something after this has been left out, so all after it must be. */
  private @Nullable TextId last;

  /** The shards are asked in turn, since each page may be large. */
  static CompletableFuture<Texts> list(DomainAccess domain, TextsQuestion question) {
    return domain.call(
        services -> {
          Gathering gathering = services.gathering();
          if (gathering.isAlone()) {
            return here(services, question);
          }
          UnsavedTexts page = new UnsavedTexts();
          CompletableFuture<Void> asked = completedFuture(null);
          for (ShardMap.Shard shard : gathering.shards()) {
            asked =
                asked
                    .thenCompose(_ -> gathering.ask(shard, Questions.TEXTS, question))
                    .thenAccept(page::add);
          }
          return asked.thenApply(_ -> page.joined());
        });
  }

  /** Whether listing them takes each shard one step, and hardly any memory. */
  static CompletableFuture<Boolean> areLittle(DomainAccess domain, TextsQuestion about) {
    TextsQuestion question = about.toBuilder().setOnlySize(true).build();
    return domain
        .call(
            services -> {
              Gathering gathering = services.gathering();
              return gathering.isAlone()
                  ? here(services, question).thenApply(List::of)
                  : gathering.askEach(gathering.shards(), Questions.TEXTS, _ -> question);
            })
        .thenApply(answers -> answers.stream().noneMatch(Texts::getMore));
  }

  /** This shard's part. */
  static CompletableFuture<Texts> here(Services services, TextsQuestion question) {
    String address = question.getAddress();
    if (question.getOnlySize()) {
      boolean little =
          question.getHeld()
              ? HeldTexts.isLittle(services.ledger(), address)
              : RefusedTexts.isLittle(services.ledger().store(), address);
      return completedFuture(Texts.newBuilder().setMore(!little).build());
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
