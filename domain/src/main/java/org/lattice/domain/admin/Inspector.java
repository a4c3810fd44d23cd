package org.lattice.domain.admin;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Comparator.comparing;
import static org.lattice.domain.schedule.Nanos.SECOND;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Conversation;
import org.lattice.document.Group;
import org.lattice.document.Names;
import org.lattice.domain.call.UnavailableException;
import org.lattice.domain.gather.Gathering;
import org.lattice.domain.gather.Questions;
import org.lattice.domain.lead.Leader;
import org.lattice.domain.lead.PeerStatus;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.ledger.Documents;
import org.lattice.domain.ledger.HistoryCursor;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.ledger.Need;
import org.lattice.domain.ledger.PastMembers;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.proto.GatherProto.Heads;
import org.lattice.domain.proto.GatherProto.HeadsQuestion;
import org.lattice.domain.service.DomainAccess;
import org.lattice.domain.service.Services;
import org.lattice.protocol.Segment;
import org.lattice.protocol.Version;
import org.lattice.replication.ReplicatedLog;
import org.lattice.trust.Signer;
import org.lattice.trust.proto.TrustProto.Vouching;

/**
 * Reads a domain's state, as of its latest commit. Nothing here checks who may see what. A
 * malformed conversation id throws {@link IllegalArgumentException}; one that is not held has
 * version 0.
 */
public final class Inspector {
  private static final long LONGEST_WAIT_NANOS = 10 * SECOND;

  private static final int MOST_HEADS = 10_000;
  private static final int HEADS_PER_STEP = 128;
  private static final int MOST_STOPPED = 100;
  private static final int MOST_UNTRUSTED = 20;
  private static final int PAGE_BYTES = 4 << 20;

  /** Of entries, which can take twenty times as much once they are decoded. */
  private static final int DECODED_PAGE_BYTES = 256 << 10;

  private final DomainAccess domain;

  /**
   * One node's state. Only the leader knows the peers.
   *
   * @param upgrading whether the domain still writes an earlier release's formats
   * @param unreported the peers that a recovery from backup still waits for
   * @param untrusted some of the domains that were invited, but have no trusted root
   */
  public record Status(
      ReplicatedLog.Status log,
      boolean upgrading,
      Counters counters,
      List<PeerStatus> peers,
      List<Stopped> stopped,
      List<String> unreported,
      List<String> untrusted) {
    /** Of a node that has no store to look at. */
    public static Status idle(ReplicatedLog.Status log) {
      return new Status(
          log, false, new Counters(0, 0, 0, 0, 0), List.of(), List.of(), List.of(), List.of());
    }
  }

  /** {@code entries} counts those added to histories since this node started. */
  public record Counters(
      long appliedIndex, long entries, int clients, int openConversations, long outboxBytes) {}

  /** A followed conversation whose host sent something wrong. A fork waits for the operator. */
  public record Stopped(String conversation, String reason, boolean fork) {}

  public record Head(String conversation, long version, ByteString hash) {}

  /** Signed segments up to {@code end}, the signer info that they name, and who vouched for it. */
  public record Export(
      List<ByteString> signers,
      List<Vouching> vouchings,
      List<ByteString> segments,
      long end,
      boolean more) {}

  public Inspector(DomainAccess domain) {
    this.domain = domain;
  }

  /** Answers at once, whatever state the node is in. */
  public Status status() {
    Services services = domain.services();
    if (services == null) {
      return Status.idle(domain.logStatus());
    }
    Ledger ledger = services.ledger();
    List<Stopped> stopped = new ArrayList<>();
    for (String id : Stored.names(ledger.store(), Keys.STOPPED.of())) {
      var stop = stopped.size() < MOST_STOPPED ? ledger.conversation(id).stop() : null;
      if (stop != null) {
        stopped.add(new Stopped(id, stop.getReason(), stop.hasFork()));
      }
    }
    Leader leader = services.leadership().leader();
    return new Status(
        domain.logStatus(),
        ledger.format() < Stored.FORMAT && !ledger.isBlank(),
        new Counters(
            ledger.appliedIndex(),
            ledger.entries(),
            services.clients(),
            services.views().count(),
            ledger.outboxBytes()),
        leader == null ? List.of() : leader.peers(),
        stopped,
        services.leadership().health().getUnreportedList(),
        untrusted(ledger));
  }

  private static List<String> untrusted(Ledger ledger) {
    List<String> names = new ArrayList<>();
    ledger
        .store()
        .scan(
            Keys.PEER.of(),
            Keys.end(Keys.PEER.of()),
            (key, _) -> {
              String name = Keys.name(key, 1);
              if (!ledger.trusts(name)) {
                names.add(name);
              }
              return names.size() < MOST_UNTRUSTED;
            });
    return names;
  }

  /** Whether this domain has stopped following it. {@link #status} names only the first few. */
  public CompletableFuture<Boolean> isStopped(String conversation) {
    check(conversation);
    return domain.read(services -> services.ledger().conversation(conversation).stop() != null);
  }

  public CompletableFuture<Head> head(String conversation) {
    check(conversation);
    return domain
        .readAhead(Need.row(conversation))
        .thenCompose(_ -> domain.read(services -> head(services, conversation)));
  }

  /** The conversations held, in order of id. Only an empty page means the end. */
  public CompletableFuture<List<Head>> heads(String after, int limit) {
    return heads(after, limit, null);
  }

  /** For one of this domain's addresses, it may leave out those that it was never added to. */
  public CompletableFuture<List<Head>> heads(String after, int limit, @Nullable String person) {
    int most = Math.clamp(limit, 1, MOST_HEADS);
    String address = person != null && Names.isAt(person, domain.settings().domain()) ? person : "";
    HeadsQuestion question =
        HeadsQuestion.newBuilder().setAfter(after).setLimit(most).setAddress(address).build();
    return domain
        .call(
            services -> {
              Gathering gathering = services.gathering();
              return gathering.isAlone()
                  ? headsHere(question).thenApply(List::of)
                  : gathering.askEach(gathering.shards(), Questions.HEADS, _ -> question);
            })
        .thenApply(
            pages ->
                pages.stream()
                    .flatMap(page -> page.getHeadsList().stream())
                    .map(one -> new Head(one.getConversation(), one.getVersion(), one.getHash()))
                    .sorted(comparing(Head::conversation))
                    .limit(most)
                    .toList());
  }

  /** This shard's part of {@link #heads}. */
  public CompletableFuture<Heads> headsHere(HeadsQuestion question) {
    int most = question.getLimit();
    Heads.Builder heads = Heads.newBuilder();
    String[] last = {question.getAfter()};
    return domain.readInSteps(
        (services, result) -> {
          Ledger ledger = services.ledger();
          int wanted = Math.min(most - heads.getHeadsCount(), HEADS_PER_STEP);
          List<String> ids =
              question.getAddress().isEmpty()
                  ? ledger.cache().ids("", last[0], wanted)
                  : invited(ledger, question.getAddress(), last[0], wanted);
          ids.stream()
              .map(id -> head(services, id))
              .filter(head -> head.version() > 0)
              .forEach(
                  head ->
                      heads.addHeads(
                          Heads.Head.newBuilder()
                              .setConversation(head.conversation())
                              .setVersion(head.version())
                              .setHash(head.hash())));
          if (ids.isEmpty() || heads.getHeadsCount() == most) {
            result.complete(heads.build());
          } else {
            last[0] = ids.getLast();
          }
        });
  }

  private static List<String> invited(Ledger ledger, String address, String after, int most) {
    return Stream.concat(Stream.of(address), PastMembers.groupsOf(ledger.store(), address).stream())
        .flatMap(participant -> listing(ledger, participant, after, most).stream())
        .distinct()
        .sorted()
        .limit(most)
        .toList();
  }

  /**
   * Tests whether an address is the person's, or a group's through which they could ever read.
   * Nothing here says who is in another domain's groups, so all of those count.
   */
  public CompletableFuture<Predicate<String>> addressesOf(String person) {
    String own = domain.settings().domain();
    return domain.read(
        services -> {
          Predicate<String> groups =
              Names.isAt(person, own)
                  ? Set.copyOf(PastMembers.groupsOf(services.ledger().store(), person))::contains
                  : address -> Group.is(address) && Names.isAt(address, Names.domainOf(person));
          return groups.or(person::equals);
        });
  }

  private static List<String> listing(Ledger ledger, String address, String after, int most) {
    List<String> ids = new ArrayList<>();
    byte[] prefix = Keys.INBOX.of(address);
    ledger
        .store()
        .scan(
            Keys.next(Keys.INBOX.of(address, after)),
            Keys.end(prefix),
            (key, _) -> ids.add(Keys.name(key, prefix.length)) && ids.size() < most);
    return ids;
  }

  /**
   * Checked entries after a version. A page may be shorter than the limit; an empty one is the end.
   */
  public CompletableFuture<List<Version>> history(String conversation, long after, int limit) {
    List<Version> versions = new ArrayList<>();
    long[] bytes = {0};
    return walk(
            conversation,
            after,
            (ledger, copy, at) -> {
              Segment segment = ledger.histories().after(copy, at);
              long checked = ledger.documents().of(copy).version();
              for (Version version : segment.versionsAfter(at)) {
                if (version.number() > checked
                    || versions.size() >= limit
                    || bytes[0] >= DECODED_PAGE_BYTES) {
                  return null;
                }
                versions.add(version);
                bytes[0] += version.entry().bytes().size();
              }
              return versions.size() < limit && bytes[0] < DECODED_PAGE_BYTES ? segment : null;
            })
        .thenApply(_ -> versions);
  }

  /** The next page of the history with its signatures. The first segment may start earlier. */
  public CompletableFuture<Export> export(String conversation, long after) {
    Map<ByteString, ByteString> signers = new LinkedHashMap<>();
    Map<ByteString, Vouching> vouchings = new LinkedHashMap<>();
    List<ByteString> segments = new ArrayList<>();
    return walk(
            conversation,
            after,
            (ledger, copy, at) -> {
              Segment block = Stored.segment(ledger.histories().blockAfter(copy, at).bytes());
              if (segments.isEmpty()) {
                vouchings.computeIfAbsent(
                    ByteString.EMPTY, _ -> ledger.hostClocks().statement(copy.host()));
              }
              segments.add(block.bytes());
              for (ByteString id : block.signers()) {
                Signer signer = ledger.signers().find(id);
                if (signer != null && signers.put(id, signer.info()) == null) {
                  vouchings.computeIfAbsent(id, _ -> ledger.vouchings().reliedOn(copy, signer));
                }
              }
              return block;
            })
        .thenApply(
            end ->
                new Export(
                    List.copyOf(signers.values()),
                    List.copyOf(vouchings.values()),
                    segments,
                    end.version(),
                    end.more()));
  }

  /** Reads the checked document. The reader must not keep or change it. */
  public <T> CompletableFuture<T> read(String conversation, Function<Conversation, T> reader) {
    check(conversation);
    return domain
        .readAhead(Need.document(conversation))
        .thenCompose(_ -> head(conversation))
        .thenCompose(
            head ->
                domain.call(
                    services ->
                        services
                            .calls()
                            .inSteps(
                                roomFor(services, conversation),
                                result -> check(services, head, reader, result))));
  }

  private static Predicate<Runnable> roomFor(Services services, String conversation) {
    Ledger ledger = services.ledger();
    long endNanos = services.loop().nanos() + LONGEST_WAIT_NANOS;
    return later -> {
      ConversationCopy copy = ledger.conversation(conversation);
      if (services.loop().nanos() - endNanos > 0 && !ledger.cache().hasRoomFor(copy)) {
        throw new UnavailableException("this node's memory for large conversations is full");
      }
      return ledger.documents().mayAdvance(copy, later);
    };
  }

  private static <T> void check(
      Services services,
      Head needed,
      Function<Conversation, T> reader,
      CompletableFuture<T> result) {
    ConversationCopy copy = services.ledger().conversation(needed.conversation());
    Documents documents = services.ledger().documents();
    try {
      long version = Math.max(needed.version(), copy.ownChangeVersion());
      if (!documents.advance(copy) || documents.of(copy).version() >= version) {
        result.complete(reader.apply(documents.of(copy)));
      }
    } catch (Documents.FailedCheck failure) {
      services.leadership().send(failure.remedy());
      result.completeExceptionally(
          new UnavailableException(copy.id() + ": " + failure.getMessage()));
    }
  }

  /** Takes the segment after a version, and returns it, or null to stop. */
  private interface Visitor {
    @Nullable Segment visit(Ledger ledger, ConversationCopy copy, long after);
  }

  private record End(long version, boolean more) {}

  /** Visits a page's worth of checked history, a segment in each step. */
  private CompletableFuture<End> walk(String conversation, long after, Visitor visitor) {
    checkArgument(after >= 0, "a version cannot be negative");
    var walk =
        new Object() {
          long at = after;
          long bytes;

          void step(Ledger ledger, long checked, CompletableFuture<End> result) {
            ConversationCopy copy = ledger.conversation(conversation);
            boolean more = at < Math.min(checked, copy.version());
            Segment segment = more && bytes < PAGE_BYTES ? visitor.visit(ledger, copy, at) : null;
            if (segment == null) {
              result.complete(new End(at, more));
            } else {
              at = segment.end();
              bytes += segment.entryBytes();
            }
          }
        };
    return read(conversation, Conversation::version)
        .thenCompose(
            checked ->
                domain.call(
                    services -> {
                      Ledger ledger = services.ledger();
                      HistoryCursor cursor = new HistoryCursor(ledger.readAhead());
                      return services
                          .calls()
                          .inSteps(
                              later ->
                                  cursor.has(ledger.conversation(conversation), walk.at, later),
                              result -> walk.step(ledger, checked, result));
                    }));
  }

  private static Head head(Services services, String conversation) {
    ConversationCopy copy = services.ledger().conversation(conversation);
    return new Head(conversation, copy.version(), copy.hash());
  }

  private static void check(String conversation) {
    checkArgument(Names.isConversation(conversation), "a conversation's id is host-domain/name");
  }
}
