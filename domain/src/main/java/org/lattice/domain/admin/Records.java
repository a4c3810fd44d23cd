package org.lattice.domain.admin;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import org.lattice.document.Names;
import org.lattice.document.Retention;
import org.lattice.domain.account.AccountChange;
import org.lattice.domain.account.AccountConflictException;
import org.lattice.domain.erasure.Expiry;
import org.lattice.domain.erasure.Scrubs;
import org.lattice.domain.ledger.Erasures;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.LegalHolds;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.proto.RecordsProto.ErasureList;
import org.lattice.domain.proto.RecordsProto.HoldRow;
import org.lattice.domain.service.DomainAccess;
import org.lattice.domain.service.Services;
import org.lattice.protocol.proto.ErasureProto.ErasureReport;
import org.lattice.protocol.proto.ErasureProto.ErasureRequest;
import org.lattice.protocol.proto.ErasureProto.MessageChoice;

/** What an operator has the domain keep and erase. A change is in every shard when it completes. */
public record Records(DomainAccess domain) {
  private static final int MOST_HOLDS = 2000;
  private static final int MOST_PERIODS = 10_000;
  private static final int MOST_DAYS = Retention.MOST_DAYS;
  private static final int MOST_NOTE_CHARS = 200;

  /** By address or conversation, or {@link LegalHolds#EVERYTHING}. */
  public CompletableFuture<Map<String, HoldRow>> holds() {
    return domain.read(services -> LegalHolds.all(services.ledger().store()));
  }

  /** Only the hold on everything may have {@code days}. 0 is for no end. */
  public CompletableFuture<Boolean> hold(String subject, String note, int days) {
    checkArgument(
        note.length() <= MOST_NOTE_CHARS, "A note has at most %s characters.", MOST_NOTE_CHARS);
    checkArgument(
        days == 0 || subject.equals(LegalHolds.EVERYTHING),
        "Only the hold on everything can have a number of days.");
    checkArgument(days >= 0 && days <= MOST_DAYS, "Give from 1 to %s days.", MOST_DAYS);
    byte[] key = Keys.LEGAL_HOLD.of(checked(subject));
    return change(
        (services, change) -> {
          checkArgument(
              !Names.isAddress(subject)
                  || change.guarded().find(subject.substring(0, subject.indexOf('@'))) != null,
              "There is no account %s.",
              subject);
          checkArgument(
              change.read(key) != null
                  || LegalHolds.all(services.ledger().store()).size() < MOST_HOLDS,
              "There can be at most %s holds.",
              MOST_HOLDS);
          var hold =
              HoldRow.newBuilder()
                  .setTimeMs(services.loop().wallMillis())
                  .setNote(note)
                  .setDays(days);
          change.write(Stored.put(key, hold.build().toByteString()));
          change.write(LegalHolds.placing(services.loop().random().nextLong()));
          return true;
        });
  }

  /** Completes with false if there was none. What nothing else holds is then dropped. */
  public CompletableFuture<Boolean> release(String subject) {
    return delete(Keys.LEGAL_HOLD.of(checked(subject)));
  }

  /** In days, by hosted conversation or for {@link Expiry#ALL}. */
  public CompletableFuture<Map<String, Integer>> periods() {
    return domain.read(services -> Expiry.periods(services.ledger().store()));
  }

  public CompletableFuture<Boolean> setPeriod(String subject, int days) {
    checkArgument(days >= 1 && days <= MOST_DAYS, "Give from 1 to %s days.", MOST_DAYS);
    if (!subject.equals(Expiry.ALL)) {
      checkHosted(subject);
    }
    return change(
        (services, change) -> {
          checkArgument(
              change.read(Keys.RETENTION.of(subject)) != null
                  || Expiry.periods(services.ledger().store()).size() < MOST_PERIODS,
              "At most %s conversations can have a period of their own.",
              MOST_PERIODS);
          change.write(Expiry.row(subject, days));
          return true;
        });
  }

  /** Completes with false if there was none. */
  public CompletableFuture<Boolean> removePeriod(String subject) {
    return delete(Keys.RETENTION.of(checked(subject)));
  }

  /** At its shard. The report has a refusal if there is no such conversation. */
  public CompletableFuture<ErasureReport> erase(String conversation) {
    checkHosted(conversation);
    var request = ErasureRequest.newBuilder().setBy(Erasures.OPERATOR).setErase(true).build();
    return domain.call(services -> upgraded(services).erasures().ask(conversation, request));
  }

  /**
   * At its shard. Where another domain is the host, only an account's own messages can be chosen.
   *
   * @param erase false to learn what it would do
   */
  public CompletableFuture<ErasureReport> eraseMessages(
      String conversation, MessageChoice choice, boolean erase) {
    String own = domain.settings().domain();
    if (!Names.isAddress(choice.getAuthor()) || !Names.isAt(choice.getAuthor(), own)) {
      checkHosted(conversation);
    }
    checkArgument(Names.isConversation(conversation), "A conversation's id is host-domain/name.");
    ErasureRequest request =
        ErasureRequest.newBuilder()
            .setBy(Names.isHostedBy(conversation, own) ? Erasures.OPERATOR : Names.serverOf(own))
            .setErase(erase)
            .setMessages(choice)
            .build();
    return domain.call(services -> upgraded(services).erasures().ask(conversation, request));
  }

  /** A page of the conversations that are erased, or have erased messages, in order of id. */
  public CompletableFuture<List<ErasureList.Item>> erasures(
      String after, int limit, boolean ofMessages) {
    return domain.call(
        services ->
            services.ledger().format() < Erasures.FIRST_FORMAT
                ? completedFuture(List.of())
                : services.erasures().list(after, limit, ofMessages));
  }

  public CompletableFuture<Scrubs.Progress> scrubs() {
    return domain
        .read(services -> services)
        .thenCompose(services -> services.calls().follow(services.erasures().scrubs().progress()));
  }

  /** Completes once one has begun. */
  public CompletableFuture<Boolean> scrub() {
    return domain
        .read(services -> services)
        .thenCompose(services -> upgraded(services).erasures().scrubs().begin())
        .thenCompose(begun -> begun ? completedFuture(true) : scrub());
  }

  private CompletableFuture<Boolean> delete(byte[] key) {
    return change(
        (_, change) -> {
          boolean there = change.read(key) != null;
          change.write(Stored.delete(key));
          return there;
        });
  }

  private CompletableFuture<Boolean> change(BiPredicate<Services, AccountChange> fill) {
    return AccountLog.change(
        domain,
        change -> {
          change.awaitEarlierLeaders();
          return fill.test(upgraded(requireNonNull(domain.services())), change);
        });
  }

  private static Services upgraded(Services services) {
    if (services.ledger().format() < Erasures.FIRST_FORMAT) {
      throw new AccountConflictException("The operator must first run lattice finish-upgrade.");
    }
    return services;
  }

  private String checked(String subject) {
    String own = domain.settings().domain();
    checkArgument(
        subject.isEmpty()
            || Names.isConversation(subject)
            || (Names.isAddress(subject) && Names.isAt(subject, own)),
        "Give an account of %s, or a conversation's id, which is host-domain/name.",
        own);
    return subject;
  }

  private void checkHosted(String conversation) {
    checkArgument(Names.isConversation(conversation), "A conversation's id is host-domain/name.");
    checkArgument(
        Names.isHostedBy(conversation, domain.settings().domain()),
        "Only its owners and the operator of %s can have %s erased.",
        Names.hostOf(conversation),
        conversation);
  }
}
