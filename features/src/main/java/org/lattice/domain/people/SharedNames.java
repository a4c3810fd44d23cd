package org.lattice.domain.people;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.lattice.domain.schedule.Nanos.SECOND;

import com.google.common.collect.Sets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Conversation;
import org.lattice.document.Group;
import org.lattice.document.Names;
import org.lattice.document.NoRoomException;
import org.lattice.domain.account.AccountRows;
import org.lattice.domain.call.Method;
import org.lattice.domain.gather.Gathering;
import org.lattice.domain.inner.NameRoute;
import org.lattice.domain.lead.Leader;
import org.lattice.domain.lead.Leadership;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.ledger.Documents;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.proto.CallProto.Kind;
import org.lattice.domain.proto.PeopleProto.KnownNames;
import org.lattice.domain.proto.PeopleProto.NamesQuestion;
import org.lattice.domain.schedule.Nanos;
import org.lattice.domain.schedule.ScopedLoop;
import org.lattice.domain.setup.Feature;
import org.lattice.domain.shard.ShardMap;
import org.lattice.platform.Loop;
import org.lattice.platform.Rank;

/** Any shard's way to the names of a conversation's people in other domains. */
public final class SharedNames implements Feature {
  private static final long PATIENCE_NANOS = 3 * SECOND;
  private static final Method<NamesQuestion, KnownNames> OWN = method(Kind.OWN_NAMES);
  private static final Method<NamesQuestion, KnownNames> FOREIGN = method(Kind.FOREIGN_NAMES);

  private static final int LEAST_CROWD = 200;
  private static final long CROWD_NANOS = Nanos.SECOND;

  private final Loop loop;
  private final Ledger ledger;
  private final Leadership leadership;
  private final Gathering gathering;
  private @Nullable Term term;

  /** Each of a crowd asks for the same names, which take up to a thousand reads of the store. */
  private final Map<Crowd, Kept> crowds = new HashMap<>();

  private record Crowd(String conversation, int participants, int authors) {}

  private record Kept(Map<String, String> names, long nanos) {}

  private record Term(Leader leader, ScopedLoop scope, NameExchange exchange) {}

  public SharedNames(Loop loop, Ledger ledger, Leadership leadership, Gathering gathering) {
    this.loop = loop;
    this.ledger = ledger;
    this.leadership = leadership;
    this.gathering = gathering;
    leadership
        .calls()
        .serve(
            FOREIGN,
            (question, answers) -> {
              if (term != null) {
                var _ =
                    term.exchange()
                        .foreign(question.getConversation(), question.getMayBeOld())
                        .thenAccept(answers);
              }
            });
  }

  /** Answers other shards, while this copy is {@code serving}. */
  public void serve(BooleanSupplier serving) {
    gathering.serve(OWN, serving, this::stored);
    gathering.serve(FOREIGN, serving, this::askLeader);
  }

  /** The leader may have changed. */
  @Override
  public void setLeading(boolean leading) {
    Leader leader = leadership.leader();
    if (term != null && !term.leader().equals(leader)) {
      term.scope().close();
      term = null;
    }
    if (term == null && leader != null) {
      ScopedLoop scope = new ScopedLoop(loop);
      var exchange =
          new NameExchange(
              scope,
              ledger.domain(),
              leader::channelTo,
              question -> own(question).thenApplyAsync(it -> it, scope::execute),
              this::share);
      leader.passNamesTo(exchange::receive);
      term = new Term(leader, scope, exchange);
    }
  }

  /** A peer is asked by its home and by every hosted shard. The home has half. */
  private double share() {
    long hosting = gathering.shards().stream().filter(shard -> shard.keys().hasHosted()).count();
    if (gathering.isAlone() || NameRoute.leadsToRoot(ledger)) {
      return 1;
    }
    return ledger.keys().hasFollowed() ? 0.5 : 0.5 / hosting;
  }

  /** By address. Nothing depends on a name, so one that cannot be learnt now is left out. */
  public CompletableFuture<Map<String, String>> foreign(String conversation, boolean mayBeOld) {
    return told(conversation, mayBeOld).thenApply(KnownNames::getNamesMap);
  }

  /** Whether asking again may yet bring the name of one of these participants. */
  boolean lacksAny(String conversation, KnownNames told, Set<String> addresses) {
    List<String> untold = told.getUntoldList();
    return !untold.contains(Names.hostOf(conversation))
        && Sets.difference(addresses, NameExchange.everyone(told).keySet()).stream()
            .map(Names::domainOf)
            .anyMatch(home -> !home.equals(ledger.domain()) && !untold.contains(home));
  }

  public CompletableFuture<KnownNames> told(String conversation, boolean mayBeOld) {

    var question =
        NamesQuestion.newBuilder().setConversation(conversation).setMayBeOld(mayBeOld).build();
    return route(question).exceptionally(_ -> KnownNames.getDefaultInstance());
  }

  private CompletableFuture<KnownNames> route(NamesQuestion question) {
    String id = question.getConversation();
    if (NameRoute.leadsToRoot(ledger)) {
      return ledger.shard() == ShardMap.ROOT
          ? askLeader(question)
          : gathering.askRoot(FOREIGN, question);
    }
    return ledger.holds(id) ? askLeader(question) : gathering.askHolder(id, FOREIGN, question);
  }

  /** The names of those among a conversation's people who are of this domain. Authors go first. */
  public Map<String, String> local(Conversation document) {
    Set<String> present = document.participants().keySet();
    Stream<String> people = Sets.union(document.authors(), present).stream();
    if (present.size() < LEAST_CROWD) {
      return local(document.id(), people);
    }
    long now = loop.nanos();
    crowds.values().removeIf(kept -> now - kept.nanos() > CROWD_NANOS);
    return crowds
        .computeIfAbsent(
            new Crowd(document.id(), present.size(), document.authors().size()),
            _ -> new Kept(Map.copyOf(local(document.id(), people)), now))
        .names();
  }

  private Map<String, String> local(String conversation, Stream<String> addresses) {
    AccountRows accounts = new AccountRows(ledger.store());
    Map<String, String> names = new TreeMap<>();
    addresses
        .filter(address -> Names.isAt(address, ledger.domain()))
        .limit(NameExchange.MOST_NAMES)
        .forEach(
            address -> {
              String name = accounts.at(address).getDisplayName();
              if (!name.isEmpty() && !ledger.invitations().predatesAccount(address, conversation)) {
                names.put(address, name);
              }
            });
    return names;
  }

  private CompletableFuture<KnownNames> askLeader(NamesQuestion question) {
    return leadership.calls().call(leadership::leaderNode, FOREIGN, question, PATIENCE_NANOS);
  }

  private CompletableFuture<KnownNames> own(NamesQuestion question) {
    return ledger.holds(question.getConversation())
        ? stored(question)
        : gathering.askHolder(question.getConversation(), OWN, question);
  }

  /** Only the document says who has written, so it is loaded only where names must be left out. */
  private CompletableFuture<KnownNames> stored(NamesQuestion question) {
    ConversationCopy copy = ledger.conversation(question.getConversation());
    boolean mustChoose =
        question.getWithWriters()
            || copy.hasGroups()
            || copy.locals().size() > NameExchange.MOST_NAMES;
    if (!mustChoose || !ledger.documents().canLoad(copy)) {
      return completedFuture(stored(copy, Set.of()));
    }
    var room = new CompletableFuture<Void>();
    if (!ledger.documents().mayAdvance(copy, () -> room.complete(null))) {
      return room.thenCompose(_ -> stored(question));
    }
    try {
      // A followed document is only as new as this node has had reason to check.
      if (ledger.documents().advance(copy)) {
        loop.work(
            Rank.AWAITED,
            () -> {
              room.complete(null);
              return false;
            });
        return room.thenCompose(_ -> stored(question));
      }
    } catch (Documents.FailedCheck | NoRoomException _) {
      return completedFuture(stored(copy, Set.of()));
    }
    Conversation document = ledger.documents().of(copy);
    return completedFuture(stored(copy, Sets.intersection(document.authors(), document.people())));
  }

  private KnownNames stored(ConversationCopy copy, Set<String> writers) {
    List<String> told =
        Sets.union(writers, copy.locals()).stream()
            .filter(one -> !Group.is(one) && Names.isAt(one, ledger.domain()))
            .limit(NameExchange.MOST_NAMES)
            .toList();
    KnownNames.Builder known = KnownNames.newBuilder().putAllNames(local(copy.id(), told.stream()));
    told.stream().filter(address -> !known.containsNames(address)).forEach(known::addUnnamed);
    writers.stream()
        .filter(address -> !Names.isAt(address, ledger.domain()))
        .limit(NameExchange.MOST_NAMES)
        .forEach(known::addWriters);
    if (copy.stop() != null || copy.locals().size() > NameExchange.MOST_NAMES) {
      known.addUntold(ledger.domain());
    }
    if (copy.hosted()) {
      copy.members()
          .forEach(
              (member, readable) -> {
                if (readable == Long.MAX_VALUE && !member.equals(ledger.domain())) {
                  known.addDomains(member);
                }
              });
    } else if (!copy.locals().isEmpty()) {
      known.addDomains(copy.host());
    }
    return known.build();
  }

  private static Method<NamesQuestion, KnownNames> method(Kind kind) {
    return new Method<>(kind, NamesQuestion.parser(), KnownNames.parser());
  }
}
