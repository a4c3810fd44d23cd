package org.lattice.domain.erasure;

import static java.util.Comparator.comparing;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.lattice.domain.schedule.Nanos.SECOND;

import com.google.common.primitives.Longs;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Names;
import org.lattice.domain.call.Method;
import org.lattice.domain.call.PendingCalls;
import org.lattice.domain.call.UnavailableException;
import org.lattice.domain.gather.Gathering;
import org.lattice.domain.lead.Leader;
import org.lattice.domain.lead.Leadership;
import org.lattice.domain.ledger.Erasures;
import org.lattice.domain.ledger.FileRows;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.ledger.LegalHolds;
import org.lattice.domain.ledger.Remains;
import org.lattice.domain.ledger.Restores;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.link.PeerChannel;
import org.lattice.domain.proto.CallProto.Kind;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.domain.proto.LedgerProto.Row;
import org.lattice.domain.proto.RecordsProto.BlankingRow;
import org.lattice.domain.proto.RecordsProto.ErasureList;
import org.lattice.domain.proto.RecordsProto.ErasureQuestion;
import org.lattice.domain.proto.RecordsProto.ErasureRow;
import org.lattice.domain.proto.RecordsProto.ErasureStep;
import org.lattice.domain.proto.RecordsProto.ErasuresAfter;
import org.lattice.domain.schedule.ScopedLoop;
import org.lattice.domain.setup.Feature;
import org.lattice.protocol.proto.ErasureProto.ErasureReport;
import org.lattice.protocol.proto.ErasureProto.ErasureRequest;
import org.lattice.protocol.proto.ErasureProto.ErasureState;
import org.lattice.protocol.proto.ErasureProto.MessageChoice;
import org.lattice.protocol.proto.FederationProto.Packet;

/** The erasures of one shard, at any of its copies. Its callers check who is asking. */
public final class ShardErasures implements Feature {
  private static final Method<ErasureQuestion, ErasureReport> QUESTION =
      new Method<>(Kind.ERASURE, ErasureQuestion.parser(), ErasureReport.parser());
  private static final Method<ErasuresAfter, ErasureList> LIST =
      new Method<>(Kind.ERASURES, ErasuresAfter.parser(), ErasureList.parser());
  private static final long PATIENCE_NANOS = 8 * SECOND;
  private static final int PAGE_BYTES = 4 << 20;

  private final ErasureParts parts;
  private final Ledger ledger;
  private final Leadership leadership;
  private final PendingCalls calls;
  private final Gathering gathering;
  private final Scrubs scrubs;
  private @Nullable Term term;
  private boolean serving;

  public ShardErasures(ErasureParts parts, PendingCalls calls, Gathering gathering) {
    this.parts = parts;
    this.ledger = parts.ledger();
    this.leadership = parts.leadership();
    this.calls = calls;
    this.gathering = gathering;
    this.scrubs = new Scrubs(parts);
    ledger.listen(scrubs);
    ledger.erasures().auditBy(parts.environment().erasureAudit());
    leadership.calls().serve(QUESTION, this::asked);
    gathering.serve(LIST, () -> serving, this::listHere);
  }

  /** The leader may have changed. */
  @Override
  public void setServing(boolean nowServing) {
    serving = nowServing;
    Leader leader = leadership.leader();
    if (term != null && !term.leader.equals(leader)) {
      term.close();
      term = null;
    }
    if (term == null && leader != null) {
      term = new Term(leader);
    }
    if (serving) {
      scrubs.wake();
    }
  }

  public Scrubs scrubs() {
    return scrubs;
  }

  /** Has the conversation's host answer. Fails if it cannot be reached. */
  public CompletableFuture<ErasureReport> ask(String conversation, ErasureRequest request) {
    var question = ErasureQuestion.newBuilder().setConversation(conversation).setRequest(request);
    if (ledger.format() < MessageRequests.FIRST_FORMAT) {
      // A leader on release 0.6.0 would pass the key on, and not know the report that repeats it.
      question.getRequestBuilder().clearKey();
    } else if (request.getErase() && request.hasMessages() && request.getKey().isEmpty()) {
      // The question is repeated until it is answered, and no repeat may take more.
      question
          .getRequestBuilder()
          .setKey(Stored.wrap(Longs.toByteArray(parts.loop().random().nextLong())));
    }
    String unanswered =
        Names.hostOf(conversation)
            + " has not answered"
            + (request.getErase() ? ", and may or may not have erased it; ask again" : "");
    return calls
        .follow(
            leadership
                .calls()
                .call(leadership::leaderNode, QUESTION, question.build(), PATIENCE_NANOS))
        .exceptionallyCompose(_ -> failedFuture(new UnavailableException(unanswered)))
        .thenCompose(
            report ->
                erasesAccount(request) && report.getRefusal() == ErasureReport.Refusal.NONE
                    ? eraseRemains(conversation, request.getMessages().getAuthor())
                        .thenApply(_ -> report)
                    : completedFuture(report));
  }

  /** Whether this domain's operator erases all that one of its accounts wrote. */
  private boolean erasesAccount(ErasureRequest request) {
    MessageChoice choice = request.getMessages();
    return request.getErase()
        && !Names.isAddress(request.getBy())
        && Names.isAddress(choice.getAuthor())
        && Names.isAt(choice.getAuthor(), ledger.domain())
        && choice.getIdsCount() == 0
        && !choice.getDeleted();
  }

  /** Takes an account's {@link Remains} in a conversation, unless a hold covers that. */
  private CompletableFuture<Void> eraseRemains(String conversation, String address) {
    if (ledger.format() < FileRows.UPLOADERS_FORMAT
        || !ledger.holds(conversation)
        || ledger.conversation(conversation).isErased()
        || !Remains.any(ledger.store(), ledger.conversation(conversation), address)) {
      return completedFuture(null);
    }
    long now = ledger.keyClock().provenMillis();
    if (ledger.erasures().state(conversation, BlankingRow.getDefaultInstance(), now)
        == ErasureState.KEPT) {
      return completedFuture(null);
    }
    if (Restores.areWithdrawing(ledger)) {
      throw new UnavailableException("a restore may yet bring back a hold");
    }
    ErasureStep.Builder step = ErasureStep.newBuilder();
    step.getRemainsBuilder().setAddress(address).setHoldsPlaced(LegalHolds.placed(ledger.store()));
    return leadership
        .request(Erasures.command(conversation, step))
        .thenCompose(_ -> eraseRemains(conversation, address));
  }

  /** What this domain itself knows. Null unless the conversation is erased. */
  public @Nullable ErasureReport known(String conversation) {
    ErasureRow row = ledger.erasures().of(conversation);
    return row == null
        ? null
        : ledger.erasures().report(conversation, row, ledger.keyClock().provenMillis()).build();
  }

  /** Likewise. Null unless messages of it are erased. */
  public @Nullable ErasureReport knownOfMessages(String conversation) {
    BlankingRow row = ledger.erasures().ofMessages(conversation);
    return row == null
        ? null
        : ledger.erasures().report(conversation, row, ledger.keyClock().provenMillis()).build();
  }

  /** The next of all the domain's that are erased, or have erased messages, in order of id. */
  public CompletableFuture<List<ErasureList.Item>> list(
      String after, int limit, boolean ofMessages) {
    ErasuresAfter question =
        ErasuresAfter.newBuilder()
            .setAfter(after)
            .setLimit(limit)
            .setOfMessages(ofMessages)
            .build();
    return (gathering.isAlone()
            ? listHere(question).thenApply(List::of)
            : gathering.askEach(gathering.shards(), LIST, _ -> question))
        .thenApply(lists -> page(lists, limit));
  }

  /** It is full no later than any shard's list, so it passes over nothing that one left out. */
  private static List<ErasureList.Item> page(List<ErasureList> lists, int limit) {
    List<ErasureList.Item> all =
        lists.stream()
            .flatMap(list -> list.getItemsList().stream())
            .sorted(comparing(ErasureList.Item::getConversation))
            .limit(limit)
            .toList();
    int count = 0;
    for (long bytes = 0; count < all.size() && bytes < PAGE_BYTES; count++) {
      bytes += all.get(count).getReport().getSerializedSize();
    }
    return all.subList(0, count);
  }

  private CompletableFuture<ErasureList> listHere(ErasuresAfter question) {
    ErasureList.Builder list = ErasureList.newBuilder();
    AtomicLong bytes = new AtomicLong();
    return calls.readInSteps(
        result -> {
          int count = list.getItemsCount();
          String last =
              count == 0 ? question.getAfter() : list.getItems(count - 1).getConversation();
          List<String> next =
              ledger
                  .erasures()
                  .after(question.getOfMessages() ? Keys.BLANKING : Keys.ERASURE, last, 1);
          if (next.isEmpty() || count == question.getLimit() || bytes.get() >= PAGE_BYTES) {
            result.complete(list.build());
          } else {
            String id = next.getFirst();
            ErasureReport report =
                requireNonNull(question.getOfMessages() ? knownOfMessages(id) : known(id));
            bytes.addAndGet(report.getSerializedSize());
            list.addItemsBuilder().setConversation(id).setReport(report);
          }
        });
  }

  /** Whether the command writes or deletes a row of one of these tables. */
  static boolean writes(Command command, Keys... tables) {
    for (Row row : command.getRows().getRowsList()) {
      for (Keys table : tables) {
        if (table.has(row.getKey())) {
          return true;
        }
      }
    }
    return false;
  }

  private void asked(ErasureQuestion question, Consumer<ErasureReport> answers) {
    String id = question.getConversation();
    if (term == null || !ledger.holds(id) || !isUpgraded()) {
      return;
    }
    if (Names.isHostedBy(id, ledger.domain())) {
      term.host.ask(id, question.getRequest(), answers);
    } else {
      term.member.ask(question, answers);
    }
  }

  private boolean isUpgraded() {
    return ledger.format() >= Erasures.FIRST_FORMAT;
  }

  /** The work that this copy does while it leads. */
  private final class Term {
    private final Leader leader;
    private final ScopedLoop scope = new ScopedLoop(parts.loop());
    private final HostErasures host;
    private final MemberErasures member;
    private final HostBlankings hostBlankings;
    private final MemberBlankings memberBlankings;
    private final List<Ledger.Listener> listeners;

    Term(Leader leader) {
      Backlog backlog = new Backlog(ledger);
      scrubs.setBacklog(backlog);
      ErasureTerm shared = new ErasureTerm(scope, ledger, leader, parts.awaited(), backlog);
      Blankings blankings = new Blankings(shared, parts.environment().aside());
      MessageRequests messages = new MessageRequests(shared);
      this.leader = leader;
      this.hostBlankings = new HostBlankings(shared, blankings);
      this.memberBlankings = new MemberBlankings(shared, blankings, parts.environment().keyring());
      this.host = new HostErasures(shared, hostBlankings, messages);
      this.member = new MemberErasures(shared, memberBlankings);
      this.listeners =
          List.of(
              new DueErasures(shared, this::look),
              new OldErasures(shared, parts.environment().aside()),
              new FoundBlankings(shared, messages),
              new Expiry(shared, parts.environment().aside()));
      listeners.forEach(ledger::listen);
      leader.passErasuresTo(onceUpgraded(host::receive), onceUpgraded(member::receive));
    }

    private void look(String conversation) {
      boolean hosted = Names.isHostedBy(conversation, ledger.domain());
      ErasureRow row = ledger.erasures().of(conversation);
      BlankingRow messages = row == null ? ledger.erasures().ofMessages(conversation) : null;
      if (row != null && hosted) {
        host.look(conversation, row);
      } else if (row != null) {
        member.look(conversation, row);
      } else if (messages != null && hosted) {
        hostBlankings.look(conversation, messages);
      } else if (messages != null) {
        memberBlankings.look(conversation, messages);
      }
    }

    /** Until then a domain is as silent about erasures as release 0.5.0. */
    private BiConsumer<PeerChannel, Packet> onceUpgraded(BiConsumer<PeerChannel, Packet> receiver) {
      return (link, packet) -> {
        if (isUpgraded()) {
          receiver.accept(link, packet);
        }
      };
    }

    void close() {
      scope.close();
      scrubs.setBacklog(null);
      listeners.forEach(ledger::forget);
    }
  }
}
