package org.lattice.domain.program;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.common.base.Splitter;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.SetMultimap;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Attachment;
import org.lattice.document.Blanks;
import org.lattice.document.Conversation;
import org.lattice.document.Copied;
import org.lattice.document.Crowd;
import org.lattice.document.Delta;
import org.lattice.document.Document;
import org.lattice.document.ErasureMark;
import org.lattice.document.FrozenConversation;
import org.lattice.document.Group;
import org.lattice.document.HistoryChoice;
import org.lattice.document.LevelWish;
import org.lattice.document.Levels;
import org.lattice.document.Limits;
import org.lattice.document.Op;
import org.lattice.document.PrivateReplies;
import org.lattice.document.Refusal;
import org.lattice.document.Role;
import org.lattice.document.WriterId;
import org.lattice.domain.budget.Budget;
import org.lattice.domain.files.FileId;
import org.lattice.domain.files.PastFiles;
import org.lattice.domain.ledger.FileRows;
import org.lattice.domain.ledger.FirstAuthors;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.proto.FilesProto.FileRow;
import org.lattice.domain.proto.SuccessorProto.Instalment;
import org.lattice.domain.proto.SuccessorProto.Receipt;
import org.lattice.domain.rewind.Aside;
import org.lattice.domain.service.DomainAccess;
import org.lattice.domain.service.Services;
import org.lattice.domain.session.Strangers;
import org.lattice.platform.Loop;
import org.lattice.platform.Store;

/**
 * Continues a conversation in a new one, which has none of its history. It runs at the origin's
 * shard, as a series of writes that each have a key, so a repeat finishes what a failure left. See
 * journal/successors.md.
 */
public final class Successor {
  static final String ORIGIN = "origin";

  private final DomainAccess domain;
  private final Write.Caller caller;
  private final Wish wish;
  private final Aside aside;
  private final Write creator;
  private final String id;

  /** The {@link #ORIGIN} that the first try wrote, once a repeat has read it. */
  private String firstSource = "";

  /**
   * What is left out is as in the origin.
   *
   * @param inherited those of {@code people} who get no more than they would without that list
   * @param without unless it is null, everyone else comes along, and {@code people} besides
   */
  public record Wish(
      String origin,
      @Nullable String name,
      @Nullable String title,
      @Nullable Map<String, Role> people,
      Set<String> inherited,
      @Nullable Set<String> without) {
    public Wish(
        String origin,
        @Nullable String name,
        @Nullable String title,
        @Nullable Map<String, Role> people,
        Set<String> inherited) {
      this(origin, name, title, people, inherited, null);
    }

    public Wish(
        String origin,
        @Nullable String name,
        @Nullable String title,
        @Nullable Map<String, Role> people) {
      this(origin, name, title, people, Set.of());
    }

    Map<String, Role> peopleGiven(Map<String, Role> remaining) {
      Map<String, Role> all =
          new HashMap<>(people == null || without != null ? remaining : Map.of());
      requireNonNullElse(without, Set.<String>of()).forEach(all::remove);
      all.putAll(requireNonNullElse(people, Map.of()));
      inherited.forEach(address -> Remaining.lower(all, address, remaining.get(address)));
      return all;
    }

    Set<String> contributors() {
      return people == null
          ? Set.of()
          : Maps.filterValues(people, role -> role == Role.CONTRIBUTOR).keySet();
    }
  }

  /** {@code files} has, by digest, the numbers of the instalments that name it. */
  private record Plan(
      List<Instalment.Builder> instalments, SetMultimap<String, Integer> files, long bulk) {
    Plan within(Budget smallest) {
      if (bulk > smallest.hostedBulkBytes()) {
        throw new DeniedException(
            Refusal.TOO_LARGE,
            "A copy of its present text would be larger than this server's memory allows.");
      }
      return this;
    }

    /** With the sizes that are stored, since anyone can type an item's. */
    List<Instalment.Builder> weighed(Store store, String origin) {
      for (String digest : files.keySet()) {
        FileRow file = FileRows.find(store, origin, digest);
        if (file != null) {
          instalments.getFirst().putFileSizes(digest, file.getSize());
          files.get(digest).forEach(n -> instalments.get(n).putFileSizes(digest, file.getSize()));
        }
      }
      return instalments;
    }
  }

  public Successor(DomainAccess domain, Loop loop, Write.Caller caller, Wish wish, Aside aside) {
    this.domain = domain;
    this.caller = caller;
    this.wish = wish;
    this.aside = aside;
    this.creator =
        new Write(
            domain,
            loop,
            new Write.Caller(caller.address(), caller.token(), key(0), 0, caller.repeatable()));
    String name = requireNonNullElse(wish.name(), creator.conversationName());
    this.id = domain.settings().domain() + "/" + name;
  }

  /** It may be malformed, and the call must then not be run. */
  public String id() {
    return id;
  }

  /**
   * Comes before {@link #run}, so that the copy is of the host's head. A repeat keeps the version
   * of its first try, and so needs no host.
   */
  public CompletableFuture<Void> confirmOrigin(Reads reads) {
    return send(instalment(0))
        .thenCompose(
            earlier ->
                earlier.getCreation().isEmpty()
                    ? reads.confirm(wish.origin()).thenAccept(_ -> {})
                    : completedFuture(null))
        // The run meets that denial too, and keeps it under the key.
        .exceptionallyCompose(
            failure ->
                DeniedException.hasCode(Absence.cause(failure), DeniedException.NOT_FOUND)
                    ? completedFuture(null)
                    : failedFuture(failure));
  }

  public CompletableFuture<Outcome> run() {
    return send(instalment(0))
        .thenCompose(
            earlier ->
                earlier.getCreation().isEmpty()
                    ? creator.keepingDenial(wish.origin(), request(), this::begin)
                    : resume(earlier));
  }

  /** What tells this call from another with its key. A denial stores its digest. */
  private Change request() {
    return new Change.Plain(List.of(new Op.SetAttribute("successor", digest())));
  }

  private String digest() {
    Hasher hasher = Hashing.sha256().newHasher();
    Map<String, Role> people = wish.people() == null ? null : new TreeMap<>(wish.people());
    for (Object part : Arrays.asList(wish.name(), wish.title(), people)) {
      String text = part == null ? "" : "=" + part;
      hasher.putInt(text.length()).putUnencodedChars(text);
    }
    wish.inherited().stream()
        .sorted()
        .forEach(address -> hasher.putInt(address.length()).putUnencodedChars(address));
    if (wish.without() != null) {
      hasher.putInt(-1).putUnencodedChars(new TreeSet<>(wish.without()).toString());
    }
    return hasher.hash().toString();
  }

  private CompletableFuture<Outcome> begin() {
    return reads()
        .start(
            wish.origin(),
            document ->
                domain.call(
                    services ->
                        begin(
                            services,
                            document.freeze(),
                            InheritedGroups.remainingFor(
                                services.ledger(), document, caller.address()))))
        // Another try may have got in first, from another version.
        .exceptionallyCompose(
            failure ->
                DeniedException.hasCode(Absence.cause(failure), DeniedException.KEY_REUSED)
                    ? send(instalment(0)).thenCompose(this::resume)
                    : failedFuture(failure));
  }

  private CompletableFuture<Outcome> begin(
      Services services, FrozenConversation origin, Map<String, Role> found) {
    Map<String, Role> people = wish.peopleGiven(found);
    if (people.size() + (people.containsKey(caller.address()) ? 0 : 1) > Limits.PARTICIPANTS) {
      throw new DeniedException(
          Refusal.TOO_LARGE, "A conversation may have " + Limits.PARTICIPANTS + " participants.");
    }
    InheritedGroups.check(services.ledger(), people, caller.address());
    if (services.ledger().format() < InheritedCrowd.FIRST_FORMAT
        || people.size() <= Crowd.MOST_LISTED
        || !crowdOf(origin).isManyOf(people)) {
      return copy(origin, found, false);
    }
    return mayBringCrowd()
        .thenCompose(
            may ->
                may || InheritedCrowd.fitOneWrite(people)
                    ? copy(origin, found, may)
                    : failedFuture(secondCrowd()));
  }

  private CompletableFuture<Boolean> mayBringCrowd() {
    return domain.call(
        services -> services.views().strangers().admitsCrowd(caller.address(), caller.token(), id));
  }

  private static DeniedException secondCrowd() {
    return new DeniedException(
        Strangers.CODE,
        "An account may bring a crowd into one new conversation a day. Your operator can exempt you.");
  }

  /** A wish for the next rule level can be refused, and so belongs into the creation. */
  private InheritedCrowd crowdOf(FrozenConversation origin) {
    Set<String> apart =
        new HashSet<>(origin.level() == Levels.FIRST ? wish.contributors() : Set.of());
    apart.add(caller.address());
    return new InheritedCrowd(origin, apart);
  }

  /** Copies the version that the first try did, for the people whom it found. */
  private CompletableFuture<Outcome> resume(Receipt earlier) {
    if (earlier.getCreation().isEmpty()) {
      throw Submission.keyReused();
    }
    List<Op> creation = Stored.delta(earlier.getCreation()).ops();
    Map<String, Role> people = InheritedControls.peopleIn(creation);
    String source = "";
    for (Op op : creation) {
      if (op instanceof Op.SetAttribute set && set.key().equals(ORIGIN)) {
        source = set.value();
      }
    }
    firstSource = source;
    long version =
        source.isEmpty() ? 0 : Long.parseLong(Splitter.on('#').splitToList(source).get(1));
    boolean crowd = InheritedCrowd.isMarkedIn(creation);
    return recognise(earlier, version, people, crowd)
        .exceptionallyCompose(
            failure ->
                DeniedException.hasCode(Absence.cause(failure), DeniedException.NOT_FOUND)
                    ? reads()
                        .at(wish.origin(), version, aside)
                        .thenCompose(
                            then -> crowd ? resumeCrowd(then, people) : resumeFew(then, people))
                    : failedFuture(failure));
  }

  private CompletableFuture<Outcome> resumeFew(FrozenConversation then, Map<String, Role> created) {
    if (!mayHaveGroups(then)) {
      return copy(then, created, false);
    }
    return remaining()
        .thenCompose(
            remaining -> {
              Map<String, Role> found = InheritedGroups.kept(then, remaining);
              found.putAll(created);
              return copy(then, found, false);
            });
  }

  private CompletableFuture<Map<String, Role>> remaining() {
    return reads()
        .start(
            wish.origin(),
            now ->
                domain.call(
                    services ->
                        completedFuture(
                            InheritedGroups.remainingFor(
                                services.ledger(), now, caller.address()))));
  }

  private boolean mayHaveGroups(FrozenConversation origin) {
    return InheritedGroups.mayFollow(
        origin, wish.people() == null ? Set.of() : wish.people().keySet());
  }

  /** It asks for room again, since anyone can write a creation that looks like a first try. */
  private CompletableFuture<Outcome> resumeCrowd(
      FrozenConversation then, Map<String, Role> created) {
    return mayBringCrowd()
        .thenCompose(
            may -> {
              if (!may) {
                throw secondCrowd();
              }
              return remaining();
            })
        .thenCompose(
            remaining -> {
              Map<String, Role> found = new HashMap<>(remaining);
              found.keySet().removeIf(Predicate.not(crowdOf(then)::has));
              then.participants().forEach((address, role) -> Remaining.lower(found, address, role));
              found.putAll(InheritedGroups.kept(then, remaining));
              found.putAll(created);
              return copy(then, found, true);
            });
  }

  /**
   * The first answer, if the very same copy is complete, whatever the caller's access and room are
   * now. It copies nothing, since anyone can write the attribute that names the version.
   */
  private CompletableFuture<Outcome> recognise(
      Receipt earlier, long version, Map<String, Role> found, boolean crowd) {
    return reads()
        .startUnchecked(
            wish.origin(),
            (services, document) -> {
              require(version > 0 && version <= document.version());
              return version == document.version()
                  ? completedFuture(document.freeze())
                  : services.rewinds().to(wish.origin(), version, aside);
            })
        .thenCompose(then -> plan(then, wish.peopleGiven(found), Set.of(), crowd))
        .thenApply(Plan::instalments)
        .thenCompose(
            all -> {
              List<Op> made = new ArrayList<>(Stored.delta(earlier.getCreation()).ops());
              made.remove(HistoryChoice.HIDDEN.mark());
              require(
                  made.subList(1, made.size())
                      .equals(Stored.delta(all.getFirst().getCreation()).ops()));
              return send(instalment(all.size() - 1));
            })
        .thenApply(
            last -> {
              require(last.getVersion() > 0);
              return saved(last);
            });
  }

  private void require(boolean recognised) {
    if (!recognised) {
      throw DeniedException.notFound(wish.origin());
    }
  }

  private static Outcome saved(Receipt last) {
    return new Outcome.Saved(last.getVersion(), last.getHash());
  }

  private CompletableFuture<Outcome> copy(
      FrozenConversation origin, Map<String, Role> found, boolean crowd) {
    Map<String, Role> people = wish.peopleGiven(found);
    return domain
        .call(
            services ->
                InheritedGroups.count(services, caller, id, people)
                    .thenApply(_ -> services.ledger().store()))
        .thenCompose(
            store ->
                banned(origin)
                    .thenCompose(banned -> plan(origin, people, banned, crowd))
                    .thenApply(plan -> plan.within(domain.settings().commons().smallest()))
                    .thenCompose(plan -> checkFiles(origin.id(), plan))
                    .thenApply(plan -> plan.weighed(store, origin.id())))
        .thenCompose(
            all -> {
              CompletableFuture<Receipt> last = completedFuture(Receipt.getDefaultInstance());
              for (Instalment.Builder next : all) {
                last =
                    last.thenCompose(_ -> next.getOfCrowd() ? sendUnlessSaved(next) : send(next));
              }
              return last;
            })
        .thenApply(Successor::saved);
  }

  private CompletableFuture<Set<String>> banned(FrozenConversation origin) {
    return !mayHaveGroups(origin)
        ? completedFuture(Set.of())
        : reads()
            .start(
                wish.origin(),
                now ->
                    domain.call(
                        services ->
                            completedFuture(InheritedGroups.banned(services.ledger(), now))));
  }

  /** An earlier try may have found other people for it. */
  private CompletableFuture<Receipt> sendUnlessSaved(Instalment.Builder instalment) {
    return send(instalment.clone().clearDelta())
        .thenCompose(
            earlier -> earlier.getVersion() > 0 ? completedFuture(earlier) : send(instalment));
  }

  /** The caller may have typed the digest of a file from before their time. */
  private CompletableFuture<Plan> checkFiles(String origin, Plan plan) {
    return domain.call(
        services -> {
          PastFiles past = services.files().past();
          CompletableFuture<Plan> checked = completedFuture(plan);
          if (past.limits(origin, caller.address())) {
            for (String digest : plan.files().keySet()) {
              checked =
                  checked
                      .thenCompose(_ -> past.mayCopy(caller.address(), new FileId(origin, digest)))
                      .thenApply(allowed -> allowed ? plan : refuseFile(digest));
            }
          }
          return checked;
        });
  }

  private static Plan refuseFile(String digest) {
    throw new DeniedException(
        DeniedException.HISTORY_HIDDEN,
        "The file %s was deleted before you were added. Take it out of the text first."
            .formatted(digest));
  }

  /** All are made first, so that what cannot be copied is refused before anything is written. */
  private CompletableFuture<Plan> plan(
      FrozenConversation origin, Map<String, Role> people, Set<String> banned, boolean hasCrowd) {
    return reads()
        .startUnchecked(
            wish.origin(),
            (services, now) -> completedFuture(FirstAuthors.of(services.ledger(), now)))
        .thenCompose(authors -> aside.run(() -> plan(origin, authors, people, banned, hasCrowd)));
  }

  private Plan plan(
      FrozenConversation origin,
      Map<Long, Copied> firstAuthors,
      Map<String, Role> people,
      Set<String> banned,
      boolean hasCrowd) {
    Document document = origin.document();
    Map<String, String> attributes = new TreeMap<>(document.attributes());
    attributes.remove(PrivateReplies.PARENT);
    attributes.remove(ErasureMark.SALT);
    // It begins at the first level, and a wish that someone left there could have it refused.
    attributes.remove(LevelWish.KEY);
    if (document.level() > Levels.FIRST) {
      attributes.remove(Levels.RULES);
    }
    attributes.put(ORIGIN, source(origin));
    if (wish.title() != null) {
      attributes.put("title", wish.title());
    }
    List<Op> ops = new ArrayList<>();
    attributes.forEach((key, value) -> ops.add(new Op.SetAttribute(key, value)));
    Map<String, Role> others = new TreeMap<>(people);
    others.keySet().removeIf(one -> one.equals(caller.address()) || Group.is(one));
    List<List<Op>> invitations = new ArrayList<>();
    if (hasCrowd) {
      InheritedCrowd crowd = crowdOf(origin);
      Op mark = InheritedCrowd.mark(digest());
      ops.add(mark);
      invitations.addAll(crowd.writes(people, mark));
      others.keySet().removeIf(crowd::has);
    }
    if (mayHaveGroups(origin)) {
      invitations.add(InheritedGroups.write(origin, people, banned));
    }
    others.forEach((address, role) -> ops.add(new Op.SetParticipant(address, role)));

    var parts =
        InheritedControls.split(
            ops,
            origin.level() > Levels.FIRST,
            (hasCrowd && hasContributors(origin)) || mayHaveGroups(origin));
    List<Instalment.Builder> all = new ArrayList<>();
    all.add(instalment(0).setCreation(encode(parts.creation())));
    if (!parts.rest().isEmpty()) {
      all.add(instalment(1).setContent(encode(parts.rest())));
    }
    SetMultimap<String, Integer> files = LinkedHashMultimap.create();
    long bulk = Conversation.firstGrowth(ops);
    for (List<Op> batch : CopiedText.of(document, firstAuthors)) {
      bulk += Conversation.firstGrowth(batch);
      Attachment.namedBy(batch).forEach(file -> files.put(file.digest(), all.size()));
      all.add(instalment(all.size()).setContent(encode(batch)));
    }
    for (List<Op> batch : invitations) {
      bulk += Conversation.firstGrowth(batch);
      all.add(instalment(all.size()).setContent(encode(batch)).setOfCrowd(true));
    }
    return new Plan(all, files, bulk);
  }

  /** A scrub may have replaced the copied version's hash since the first try. */
  private String source(FrozenConversation origin) {
    String place = origin.id() + "#" + origin.version() + "#";
    return Blanks.isStandIn(origin.hash()) && firstSource.startsWith(place)
        ? firstSource
        : place + HexFormat.of().formatHex(origin.hash().toByteArray());
  }

  private boolean hasContributors(FrozenConversation origin) {
    return origin.participants().containsValue(Role.CONTRIBUTOR) || !wish.contributors().isEmpty();
  }

  private ByteString encode(List<Op> ops) {
    var writer = new WriterId(caller.address(), Limits.MAX_INTEGER);
    return Delta.of(writer, 1, 0, Conversation.firstHash(id), ByteString.EMPTY, ops).bytes();
  }

  private Instalment.Builder instalment(int number) {
    return Instalment.newBuilder()
        .setAddress(caller.address())
        .setToken(caller.token())
        .setKey(key(number))
        .setSuccessor(id)
        .setOrigin(wish.origin());
  }

  /** No header can hold one of these. */
  private String key(int instalment) {
    return String.join("\0", wish.origin(), caller.key(), Integer.toString(instalment));
  }

  private CompletableFuture<Receipt> send(Instalment.Builder instalment) {
    return Instalments.send(domain, instalment.build());
  }

  private Reads reads() {
    return new Reads(domain, caller.address());
  }
}
