package org.lattice.domain.people;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.lattice.domain.schedule.Nanos.MILLI;
import static org.lattice.domain.schedule.Nanos.SECOND;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.DoubleSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Names;
import org.lattice.domain.link.PacedSender;
import org.lattice.domain.link.PeerChannel;
import org.lattice.domain.proto.PeopleProto.KnownNames;
import org.lattice.domain.proto.PeopleProto.NamesQuestion;
import org.lattice.domain.schedule.Allowance;
import org.lattice.domain.text.PersonNames;
import org.lattice.platform.Alarm;
import org.lattice.platform.Loop;
import org.lattice.platform.LruMap;
import org.lattice.protocol.proto.FederationProto.DisplayNames;
import org.lattice.protocol.proto.FederationProto.Packet;
import org.lattice.protocol.proto.FederationProto.Traffic;

/**
 * A shard's leader learns and tells the names in its conversations. A member asks the host, and the
 * host asks its members. Nothing is stored. See journal/names-and-finding-people.md.
 */
final class NameExchange {
  static final int MOST_NAMES = 1000;

  /** A member keeps no more of what its host tells, and more might fit no frame. */
  private static final int MOST_TOLD = 3 * MOST_NAMES;

  /** Release 0.3.0 never answers. A member waits twice as long, since its host may wait too. */
  private static final long HOSTS_WAIT_NANOS = SECOND;

  /** An answer is used again for so long, for each name and each domain that it took. */
  private static final long FRESH_NANOS_EACH = 500 * MILLI;

  private static final long STALE_NANOS = 600 * SECOND;
  private static final int MOST_KEPT_NAMES = 20_000;
  private static final int MOST_UNDER_WAY = 1024;
  private static final int MOST_OWED_TO_ONE = 64;
  private static final int REQUESTS_A_SECOND = 100;
  private static final int ASKED_A_SECOND = REQUESTS_A_SECOND * 9 / 10;
  private static final int ASKED_AT_ONCE = MOST_OWED_TO_ONE / 2;
  private static final long PAUSE_NANOS = 50 * MILLI;

  private final Loop loop;
  private final String domain;
  private final Function<String, @Nullable PeerChannel> channels;
  private final Function<NamesQuestion, CompletableFuture<KnownNames>> own;
  private final DoubleSupplier share;
  private final Map<String, Inquiry> underWay = new HashMap<>();
  private final Map<String, Asker> askers = new LruMap<>(MOST_UNDER_WAY);
  private final Map<String, Questions> unasked = new HashMap<>();
  private final Cache<String, Learnt> learnt =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumWeight(MOST_KEPT_NAMES)
          .<String, Learnt>weigher(
              (_, one) ->
                  1
                      + one.known().getNamesCount()
                      + one.known().getUnnamedCount()
                      + one.known().getUntoldCount())
          .build();

  /** Of one conversation's people in other domains. */
  private record Learnt(KnownNames known, int domainsAsked, long nanos) {}

  /**
   * @param own tells what this domain's store says of a conversation
   * @param share how much of what a peer allows this domain is for this shard, up to 1
   */
  NameExchange(
      Loop loop,
      String domain,
      Function<String, @Nullable PeerChannel> channels,
      Function<NamesQuestion, CompletableFuture<KnownNames>> own,
      DoubleSupplier share) {
    this.share = share;
    this.loop = loop;
    this.domain = domain;
    this.channels = channels;
    this.own = own;
  }

  /** The names of a conversation's people in other domains. */
  CompletableFuture<KnownNames> foreign(String conversation, boolean mayBeOld) {
    Learnt last = learnt.getIfPresent(conversation);
    if (last != null) {
      int names = last.known().getNamesCount();
      long fresh = FRESH_NANOS_EACH * (2L + last.domainsAsked() + names);
      boolean lasts = mayBeOld && names > 0 && last.known().getUntoldCount() == 0;
      if (loop.nanos() - last.nanos() < (lasts ? STALE_NANOS : fresh)) {
        return completedFuture(last.known());
      }
    }
    KnownNames before = last == null ? KnownNames.getDefaultInstance() : last.known();
    Inquiry inquiry = underWay.get(conversation);
    if (inquiry == null && underWay.size() < MOST_UNDER_WAY) {
      inquiry = new Inquiry(conversation, before);
      underWay.put(conversation, inquiry);
      inquiry.begin();
    }
    return inquiry == null ? completedFuture(before) : inquiry.result;
  }

  void receive(PeerChannel peer, Packet packet) {
    for (DisplayNames told : packet.getDisplayNamesList()) {
      Inquiry inquiry = underWay.get(told.getConversation());
      if (inquiry != null) {
        inquiry.heard(peer.peer(), told);
      }
    }
    for (String conversation : Iterables.limit(packet.getNameRequestsList(), MOST_OWED_TO_ONE)) {
      if (Names.isConversation(conversation)) {
        askers.computeIfAbsent(peer.peer(), _ -> new Asker(peer)).asked(peer, conversation);
      }
    }
  }

  /** Empty for a peer that has no right to it, as for a conversation that does not exist. */
  private CompletableFuture<KnownNames> answer(String peer, String conversation) {
    return own.apply(about(conversation).build())
        .thenCompose(
            known -> {
              if (!known.getDomainsList().contains(peer)) {
                return completedFuture(KnownNames.getDefaultInstance());
              }
              if (!Names.isHostedBy(conversation, domain)) {
                return completedFuture(known);
              }
              return foreign(conversation, false)
                  .thenApply(
                      others -> {
                        Map<String, String> all = everyone(others);
                        all.keySet().removeIf(address -> Names.isAt(address, peer));
                        return known(all, others.getUntoldList()).mergeFrom(known).build();
                      });
            });
  }

  private static NamesQuestion.Builder about(String conversation) {
    return NamesQuestion.newBuilder().setConversation(conversation);
  }

  /** By address, with an empty name for one who has none. */
  static Map<String, String> everyone(KnownNames known) {
    Map<String, String> all = new TreeMap<>(known.getNamesMap());
    known.getUnnamedList().forEach(address -> all.putIfAbsent(address, ""));
    return all;
  }

  private static KnownNames.Builder known(Map<String, String> everyone, Iterable<String> untold) {
    return KnownNames.newBuilder()
        .putAllNames(Maps.filterValues(everyone, name -> !name.isEmpty()))
        .addAllUnnamed(Maps.filterValues(everyone, String::isEmpty).keySet())
        .addAllUntold(untold);
  }

  /** A peer's requests. Any may go unanswered. */
  private final class Asker implements PacedSender.Source {
    private final Allowance requests =
        new Allowance(REQUESTS_A_SECOND, MOST_OWED_TO_ONE, loop.nanos());
    private final Map<String, KnownNames> owed = new LruMap<>(MOST_OWED_TO_ONE);
    private PeerChannel channel;

    Asker(PeerChannel channel) {
      this.channel = channel;
    }

    void asked(PeerChannel peer, String conversation) {
      channel = peer;
      if (requests.take(1, loop.nanos())) {
        var _ =
            answer(peer.peer(), conversation)
                .thenAccept(
                    names -> {
                      owed.put(conversation, names);
                      channel.addSource(this, Traffic.BULK);
                    });
      }
    }

    @Override
    public boolean sendNext(int bytes) {
      if (!owed.isEmpty()) {
        String conversation = owed.keySet().iterator().next();
        KnownNames known = requireNonNull(owed.remove(conversation));
        Packet.Builder packet = Packet.newBuilder();
        DisplayNames.Builder told = packet.addDisplayNamesBuilder().setConversation(conversation);
        Iterables.limit(known.getNamesMap().entrySet(), MOST_TOLD)
            .forEach(one -> told.putNames(one.getKey(), one.getValue()));
        told.addAllUnnamed(
                Iterables.limit(known.getUnnamedList(), MOST_TOLD - told.getNamesCount()))
            .setListsAll(known.getNamesCount() + known.getUnnamedCount() <= MOST_TOLD)
            .addAllUntold(known.getUntoldList());
        channel.sendPaced(packet, Traffic.BULK, true);
      }
      return !owed.isEmpty();
    }
  }

  /** Our requests to one peer. They go more slowly than it allows, since they may bunch up. */
  private final class Questions {
    private final Allowance pace;
    private final LinkedHashSet<String> waiting = new LinkedHashSet<>();
    private final Alarm next = new Alarm(loop, this::send);
    private final String peer;

    /** If so, its silence is only lateness. */
    private boolean hasAnswered;

    Questions(String peer) {
      double part = share.getAsDouble();
      this.pace =
          new Allowance(part * ASKED_A_SECOND, Math.max(1, part * ASKED_AT_ONCE), loop.nanos());
      this.peer = peer;
    }

    void add(String conversation) {
      waiting.add(conversation);
      send();
    }

    private void send() {
      PeerChannel channel = channels.apply(peer);
      while (!waiting.isEmpty()) {
        String conversation = waiting.getFirst();
        if (channel != null && channel.isConnected() && underWay.containsKey(conversation)) {
          if (!channel.hasLiveRoom(conversation.length()) || !pace.take(1, loop.nanos())) {
            next.within(PAUSE_NANOS);
            return;
          }
          channel.out().addNameRequests(conversation);
        }
        waiting.removeFirst();
      }
    }
  }

  /** A domain that does not answer in time keeps the names that it gave before. */
  private final class Inquiry {
    private final CompletableFuture<KnownNames> result = new CompletableFuture<>();
    private final Alarm patience = new Alarm(loop, this::settle);
    private final Alarm end = new Alarm(loop, this::end);
    private final Set<String> awaited = new HashSet<>();
    private final Set<String> untold = new TreeSet<>();
    private final String conversation;
    private final boolean hosted;
    private final Map<String, String> names;
    private final List<String> untoldBefore;
    private @Nullable CompletableFuture<Set<String>> writers;
    private int asked;

    Inquiry(String conversation, KnownNames before) {
      this.conversation = conversation;
      this.hosted = Names.isHostedBy(conversation, domain);
      this.names = everyone(before);
      this.untoldBefore = before.getUntoldList();
    }

    void begin() {
      patience.after((hosted ? 1 : 2) * HOSTS_WAIT_NANOS);
      // Over a slow link, a late answer serves whoever asks next.
      end.after(10 * HOSTS_WAIT_NANOS);
      var _ = own.apply(about(conversation).build()).thenAccept(this::ask);
    }

    private void ask(KnownNames ours) {
      List<String> domains = ours.getDomainsList();
      if (!hosted && (domains.isEmpty() || ours.getUntoldCount() > 0)) {
        untold.add(Names.hostOf(conversation)); // Our copy may list people that the host does not.
      }
      for (String other : domains) {
        PeerChannel peer = channels.apply(other);
        if (peer != null && peer.isConnected()) {
          unasked.computeIfAbsent(other, Questions::new).add(conversation);
          awaited.add(other);
        } else {
          untold.add(other);
        }
      }
      asked = domains.size();
      if (hosted) {
        Set<String> members = Set.copyOf(domains);
        names.keySet().removeIf(address -> !members.contains(Names.domainOf(address)));
      }
      if (awaited.isEmpty()) {
        end();
      }
    }

    void heard(String peer, DisplayNames told) {
      if (!awaited.contains(peer)) {
        return;
      }
      if (!hosted || told.getNamesCount() + told.getUnnamedCount() <= share()) {
        take(peer, told, Set.of());
        return;
      }
      if (writers == null) {
        writers =
            own.apply(about(conversation).setWithWriters(true).build())
                .handle(
                    (known, _) -> known == null ? Set.of() : Set.copyOf(known.getWritersList()));
      }
      var _ = writers.thenAccept(found -> take(peer, told, found));
    }

    /** How many of one domain's word are kept, besides writers. */
    private int share() {
      return hosted ? Math.max(1, MOST_NAMES / asked) : MOST_TOLD;
    }

    /** A member speaks only for its own people, and a host for all but ours. */
    private void take(String peer, DisplayNames told, Set<String> first) {
      if (!equals(underWay.get(conversation)) || !awaited.remove(peer)) {
        return;
      }
      Predicate<String> isIts =
          address -> hosted ? Names.isAt(address, peer) : !Names.isAt(address, domain);
      names.keySet().removeIf(isIts);
      unasked.computeIfAbsent(peer, Questions::new).hasAnswered = true;
      int most = share();
      Stream.concat(
              Stream.concat(
                      told.getNamesMap().entrySet().stream(),
                      told.getUnnamedList().stream().map(address -> Map.entry(address, "")))
                  .limit(most),
              told.getNamesMap().entrySet().stream().filter(one -> first.contains(one.getKey())))
          .filter(one -> Names.isAddress(one.getKey()) && isIts.test(one.getKey()))
          .forEach(one -> names.put(one.getKey(), shown(one.getValue())));
      if (!told.getListsAll() || told.getNamesCount() + told.getUnnamedCount() > most) {
        untold.add(peer);
      }
      told.getUntoldList().stream()
          .limit(MOST_NAMES)
          .filter(other -> hosted ? other.equals(peer) : Names.isDomain(other))
          .forEach(untold::add);
      if (awaited.isEmpty()) {
        end();
      }
    }

    private static String shown(String name) {
      return name.length() <= 2 * PersonNames.LONGEST ? PersonNames.shown(name) : "";
    }

    /** The awaited domains that have never answered. */
    private Stream<String> mute() {
      return awaited.stream().filter(peer -> !requireNonNull(unasked.get(peer)).hasAnswered);
    }

    private void settle() {
      Set<String> untoldNow = new TreeSet<>(untold);
      mute().filter(untoldBefore::contains).forEach(untoldNow::add);
      // The host's name there stands for all of its conversation's domains.
      Set<String> named =
          untoldNow.size() < MOST_NAMES ? untoldNow : Set.of(Names.hostOf(conversation));
      KnownNames all = known(names, named).build();
      learnt.put(conversation, new Learnt(all, asked, loop.nanos()));
      result.complete(all);
    }

    private void end() {
      patience.cancel();
      end.cancel();
      underWay.remove(conversation, this);
      mute().forEach(untold::add);
      settle();
    }
  }
}
