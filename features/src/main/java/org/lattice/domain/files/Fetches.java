package org.lattice.domain.files;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.lattice.domain.schedule.Nanos.SECOND;

import com.google.common.base.Throwables;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Attachment;
import org.lattice.document.Names;
import org.lattice.document.Op;
import org.lattice.domain.budget.Commons;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.ledger.Members;
import org.lattice.domain.link.PeerChannel;
import org.lattice.domain.link.PeerChannels;
import org.lattice.domain.proto.FilesProto.DueRow;
import org.lattice.domain.proto.FilesProto.Fetching;
import org.lattice.domain.schedule.Allowance;
import org.lattice.platform.Loop;
import org.lattice.protocol.Segment;
import org.lattice.protocol.Version;
import org.lattice.protocol.proto.FederationProto.FileAnswer;
import org.lattice.protocol.proto.FederationProto.FilePiece;

/**
 * The leader gets the files that its shard lacks: each as it is named, at once for someone who
 * waits, and again from time to time until it has come. That nobody offers it now proves nothing: a
 * holder may yet be invited or trusted, or let this domain in again.
 */
final class Fetches implements Search.Owner, Sweep.Owner, Ledger.Listener {
  /** This and the next two are twice as large for files that someone waits for. */
  private static final int MOST_SEARCHES = 512;

  private static final long ALL_WINDOWS_BYTES = 8L * Transfer.WINDOW_BYTES;
  private static final long PEERS_WINDOWS_BYTES = 2L * Transfer.WINDOW_BYTES;

  private static final int LEAST_WINDOW_BYTES = Transfer.WINDOW_BYTES / 4;
  private static final int GUESSES_A_SECOND = 500;
  private static final long NEW_PATIENCE_NANOS = 120 * SECOND;
  private static final long OLD_PATIENCE_NANOS = 5 * SECOND;

  private final Loop loop;
  private final FileParts parts;
  private final Commons.Stake stake;
  private final Ledger ledger;
  private final FileStore files;
  private final Heirlooms heirlooms;
  private final PeerChannels peers;
  private final Allowance guesses;
  private final Rests rests;
  private final Map<FileId, Search> searches = new LinkedHashMap<>();
  private final Set<Search> offered = new LinkedHashSet<>();
  private final Map<Search, Transfer> transfers = new LinkedHashMap<>();

  /** By domain, the bytes that may be on their way. */
  private final Multiset<String> windows = HashMultiset.create();

  private final Sweep sweep;
  private final Awaited awaited;

  /** The {@code loop} ends with the term. */
  Fetches(Loop loop, FileParts parts, FileStore files, Heirlooms heirlooms, PeerChannels peers) {
    this.stake = parts.ledger().cache().commons().join("file windows", ALL_WINDOWS_BYTES, loop);
    this.loop = loop;
    this.parts = parts;
    this.ledger = parts.ledger();
    this.files = files;
    this.heirlooms = heirlooms;
    this.peers = peers;
    this.guesses = new Allowance(GUESSES_A_SECOND, 4.0 * GUESSES_A_SECOND, loop.nanos());
    this.rests = new Rests(loop);
    this.sweep = new Sweep(loop, ledger, this);
    this.awaited =
        new Awaited(
            ledger,
            this::isSource,
            (id, due) -> want(id, due.getName(), true),
            new Heirs(ledger, heirlooms));
  }

  Awaited awaited() {
    return awaited;
  }

  /** Others than the author's domain can have a hosted file only from this one. */
  private boolean isSource(String domain, FileId id, DueRow due) {
    String author = due.getAuthor();
    return (!Names.isHostedBy(id.conversation(), ledger.domain())
            || !Names.isAddress(author)
            || Names.isAt(author, ledger.domain())
            || Names.isAt(author, domain))
        && holders(id, due).contains(domain);
  }

  void start() {
    sweep.start();
  }

  void close() {
    transfers.values().forEach(Transfer::close);
  }

  boolean knows(FileId id) {
    return searches.containsKey(id) || due(id) != null;
  }

  /** For a file that the conversation is known to name. */
  Fetching want(FileId id, String name, boolean urgent) {
    DueRow due = requireNonNullElse(due(id), DueRow.newBuilder().setName(name).build());
    if (!urgent && !searches.containsKey(id) && rests.isResting(id, holders(id, due))) {
      return Search.LOST;
    }
    search(id, due, OLD_PATIENCE_NANOS, urgent);
    Search search = searches.get(id);
    if (search == null) {
      return Search.coming("other files are ahead of it");
    }
    if (urgent) {
      search.hurry();
      if (offered.contains(search)) {
        beginIfRoom(search);
      }
    }
    Transfer transfer = transfers.get(search);
    return transfer == null ? search.state() : Search.coming(transfer.progress());
  }

  @Override
  public void appended(ConversationCopy copy, Segment segment) {
    if (!copy.hosted() && invites(segment) && lacksFiles(copy.id())) {
      rests.endAll(copy.id());
      sweepSoon();
    }
    if (!segment.outline().mentions()) {
      return;
    }
    for (Version version : segment.versions()) {
      for (Attachment file : Attachment.namedBy(version.entry().delta().ops()).toList()) {
        FileId id = new FileId(copy.id(), file.digest());
        DueRow due = due(id);
        if (due != null) {
          search(id, due, NEW_PATIENCE_NANOS, false);
        }
      }
    }
  }

  private boolean invites(Segment segment) {
    return !segment.outline().messagesOnly()
        && segment.versions().stream()
            .flatMap(version -> version.entry().ops().stream())
            .anyMatch(
                op ->
                    op instanceof Op.SetParticipant set
                        && Names.isAt(set.address(), ledger.domain()));
  }

  private boolean lacksFiles(String conversation) {
    byte[] prefix = Keys.FILE_DUE.of(conversation);
    List<byte[]> first = new ArrayList<>();
    ledger.store().scan(prefix, Keys.end(prefix), (key, _) -> !first.add(key));
    return !first.isEmpty();
  }

  void receive(String peer, FileAnswer answer) {
    FileId id = new FileId(answer.getConversation(), answer.getDigest());
    // Over a slow link, an offer can come after its search has ended.
    DueRow due = answer.hasSize() && !searches.containsKey(id) && id.isValid() ? due(id) : null;
    if (due != null && holders(id, due).contains(peer)) {
      search(id, due, 0, false);
    }
    Search search = searches.get(id);
    if (search == null) {
      return;
    }
    if (!answer.getComing() && !Search.isOffer(answer) && holders(id, search.due).contains(peer)) {
      awaited.denied(id, peer);
    }
    Transfer transfer = transfers.get(search);
    if (transfer != null && transfer.isEndedBy(peer, answer)) {
      transfer.close();
    } else {
      search.heard(peer, answer);
    }
  }

  void receive(String peer, FilePiece piece) {
    for (Transfer transfer : transfers.values()) {
      if (transfer.number == piece.getTransfer()) {
        transfer.receive(peer, piece);
      }
    }
  }

  @Override
  public boolean knowsAllHolders(FileId id) {
    return !ledger.isRecovering()
        || !Names.isHostedBy(id.conversation(), ledger.domain())
        || !ledger.isRecovering(ledger.conversation(id.conversation()));
  }

  @Override
  public List<String> holders(FileId id, DueRow due) {
    String conversation = id.conversation();
    if (!Names.isHostedBy(conversation, ledger.domain())) {
      return List.of(Names.hostOf(conversation));
    }
    Members members = ledger.cache().glance(conversation).members();
    List<String> holders = new ArrayList<>(members.domains());
    // The question alone would let a domain that had left confirm a guess at the file.
    long named = due.getVersion() == 0 ? Long.MAX_VALUE : due.getVersion();
    holders.removeIf(domain -> members.readable(domain, named) < named);
    holders.removeIf(domain -> domain.equals(ledger.domain()) || !ledger.trusts(domain));
    String author = due.getAuthor();
    if (!due.getOrigin().isEmpty()) {
      holders.addFirst(ledger.domain());
    } else if (!author.isEmpty() && holders.remove(Names.domainOf(author))) {
      holders.addFirst(Names.domainOf(author));
    }
    return holders;
  }

  @Override
  public void ask(Search search, String domain, boolean likeliest) {
    if (domain.equals(ledger.domain())) {
      var _ =
          heirlooms
              .ask(search)
              .thenAcceptAsync(answer -> search.heard(domain, answer), loop::execute);
    } else if (ledger.trusts(domain) && (likeliest || guesses.take(1, loop.nanos()))) {
      PeerChannel peer = peers.to(domain);
      if (peer.hasLiveRoom(0)) {
        peer.out()
            .addFileRequestsBuilder()
            .setConversation(search.id.conversation())
            .setDigest(search.id.digest())
            .setUrgent(search.isUrgent());
      }
    }
  }

  @Override
  public void found(Search search) {
    offered.add(search);
    beginIfRoom(search);
  }

  @Override
  public void lost(Search search) {
    rests.begin(search.id, holders(search.id, search.due));
  }

  @Override
  public void ended(Search search) {
    searches.remove(search.id, search);
  }

  private @Nullable DueRow due(FileId id) {
    DueRow row = files.due(id);
    return row == null ? null : heirlooms.withOrigin(id, row);
  }

  private void search(FileId id, DueRow due, long patienceNanos, boolean urgent) {
    if (searches.size() >= (urgent ? 2 : 1) * MOST_SEARCHES) {
      sweepSoon();
    } else if (files.find(id) == null) {
      searches.computeIfAbsent(id, _ -> new Search(loop, this, id, due, patienceNanos));
    }
  }

  /** Some file that is due may have no search. */
  void sweepSoon() {
    sweep.hurry();
  }

  /**
   * Searches that only wait give up their places, so that no slow or silent peer keeps them all.
   */
  private void makeRoom() {
    for (Search search : List.copyOf(searches.values())) {
      if (search.ageNanos() > OLD_PATIENCE_NANOS
          && !search.isUrgent()
          && (!search.hasOffer() || offered.remove(search))) {
        if (search.hasOffer()) {
          sweep.hurry();
        }
        search.end();
      }
    }
  }

  /** A host gives nothing to a domain that has no participant, unless an erasure took them. */
  private boolean isWorthAsking(FileId id, DueRow due) {
    ConversationCopy copy = ledger.cache().glance(id.conversation());
    return (copy.hosted() || !copy.locals().isEmpty() || copy.isErased())
        && !rests.isResting(id, holders(id, due));
  }

  @Override
  public boolean findsRoom(int count) {
    // It leaves as much again for files that are named meanwhile.
    boolean full = searches.size() > MOST_SEARCHES - 2 * count;
    if (full) {
      makeRoom();
    }
    return !full;
  }

  @Override
  public boolean seek(FileId id, DueRow row) {
    DueRow due = heirlooms.withOrigin(id, row);
    boolean worthAsking = isWorthAsking(id, due);
    if (worthAsking) {
      search(id, due, OLD_PATIENCE_NANOS, false);
    }
    return worthAsking;
  }

  private void beginIfRoom(Search search) {
    String domain = search.offer().domain();
    int window = Math.clamp(search.offer().size(), LEAST_WINDOW_BYTES, Transfer.WINDOW_BYTES);
    int factor = search.isUrgent() ? 2 : 1;
    // However many shards share the room, one slow peer cannot take all of a shard's.
    boolean assured = windows.elementSet().size() < 2 && !windows.contains(domain);
    if ((!assured && (long) windows.size() + window > factor * stake.mostBytes())
        || (long) windows.count(domain) + window > factor * PEERS_WINDOWS_BYTES) {
      return;
    }
    offered.remove(search);
    windows.add(domain, window);
    stake.holds(windows.size());
    var _ =
        fetch(search, domain, search.offer().size())
            .whenCompleteAsync(
                (_, failure) -> {
                  windows.remove(domain, window);
                  stake.holds(windows.size());
                  Optional.ofNullable(transfers.remove(search)).ifPresent(Transfer::close);
                  if (failure == null) {
                    ended(search);
                  } else {
                    failed(search, domain, Throwables.getRootCause(failure));
                  }
                  List.copyOf(offered).forEach(this::beginIfRoom);
                },
                loop::execute);
  }

  private CompletableFuture<?> fetch(Search search, String domain, long size) {
    if (files.find(search.id) != null) {
      return completedFuture(true); // Someone has uploaded it here meanwhile.
    }
    boolean inherited = domain.equals(ledger.domain());
    Pieces source =
        inherited
            ? heirlooms.read(search)
            : transfers.computeIfAbsent(
                search, _ -> new Transfer(loop, peers.to(domain), search.id, size));
    String author = search.due.getAuthor();
    // A member only gives back what a restore has taken.
    boolean own =
        Names.isHostedBy(search.id.conversation(), ledger.domain())
            && Names.isAddress(author)
            && Names.isAt(author, ledger.domain());
    String payer = inherited || own ? author : domain;
    // A file that only the text knows has no row, but then nothing has been erased either.
    boolean whileDue =
        search.due.getVersion() > 0
            || files.due(search.id) != null
            || ledger.cache().glance(search.id.conversation()).erasureMark() != 0;
    var terms =
        new Upload.Terms(
            search.id.conversation(),
            payer,
            search.due.getName(),
            size,
            search.id.digest(),
            whileDue);
    return Upload.run(parts.loop(), files, terms, source);
  }

  private void failed(Search search, String domain, Throwable cause) {
    String reason = String.valueOf(cause.getMessage());
    if (cause instanceof IllegalArgumentException && !domain.equals(ledger.domain())) {
      peers.to(domain).blame("sent a file that does not have its digest");
    }
    if (cause instanceof IllegalArgumentException || cause instanceof NoRoomException) {
      awaited.denied(search.id, domain);
    }
    search.failed(
        cause instanceof NoRoomException
            ? Fetching.newBuilder().setNoRoom(reason).build()
            : Search.coming(reason));
  }
}
