package org.lattice.document;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.stream.Collectors.toCollection;
import static java.util.stream.Collectors.toSet;

import com.google.protobuf.ByteString;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The server's document: a conversation at the head of its history. It holds what is needed to
 * check and rebase a delta from any earlier version, so it never reads history.
 */
public final class Conversation extends Document implements Roster {
  private static final String FIRST_HASH_PREFIX = "lattice-conversation-1:";

  private static final int EMPTY_BYTES = 900;
  private static final int MESSAGE_BYTES = 260;
  private static final int EDITOR_BYTES = 80;

  /** Far more than a host lets a conversation have. Every snapshot and save repeats them all. */
  private static final long MOST_SHOWN_EDITOR_BYTES = 128 << 20;

  private static final int WORK_PER_BYTE = 3;
  private static final int WRITER_BULK = 64;
  private static final int MOST_WITH_GROUPS = 1_000_000;

  /** Where a history ends. */
  record Head(int version, ByteString hash, long keyTimeMillis) {}

  private final String id;
  private Head head;
  private long work;
  private long editorBytes;
  private long mostBulk = Long.MAX_VALUE;
  private long mostLooseBytes = Long.MAX_VALUE;

  /** The least that it has weighed since its messages were last packed. */
  private long packedWeight;

  private boolean asSecondRelease;
  private @Nullable Collection<String> namedGroups;
  private boolean skipsUnknownGroups;
  private @Nullable ByteString content;
  private @Nullable ByteString crowdsContent;
  private @Nullable ByteString authorships;

  final Participants participants = new Participants();
  final Writers writers = new Writers();
  Attributes attributes = Attributes.NONE;
  int level = Levels.FIRST;
  Totals totals = Totals.ZERO;
  final Footprint footprint = new Footprint();

  Conversation(String id, Head head) {
    this.id = id;
    this.head = head;
  }

  /** The history hash at version 0. It binds the id, and so the host. */
  public static ByteString firstHash(String id) {
    return Sha256.of(ByteString.copyFromUtf8(FIRST_HASH_PREFIX + id));
  }

  /** Version 0, which only a delta that creates the conversation can follow. */
  public static Conversation empty(String id) {
    checkArgument(Names.isConversation(id), "a conversation id must be host-domain/name");
    return new Conversation(id, new Head(0, firstHash(id), 0));
  }

  /**
   * Reads what {@link #save} wrote.
   *
   * @throws IllegalArgumentException if it is damaged, outdated or in an unknown format
   */
  public static Conversation load(ByteString saved) {
    return SavedForm.read(saved);
  }

  /** Whether an earlier release saved it. It then lacks facts that only the history has. */
  public static boolean isOutdated(ByteString saved) {
    return SavedForm.isOutdated(saved);
  }

  /** Everything, stamps included. Unlike {@link #content}, it may differ between servers. */
  public ByteString save() {
    return startSave(false).encode();
  }

  /**
   * As {@link #save}, in parts. {@code forReaders} is for when the typing has stopped: it takes
   * about twice as long, and {@link #content} then needs to unpack nothing, here or after a load.
   */
  public Save startSave(boolean forReaders) {
    return new Save(this, forReaders);
  }

  public FrozenConversation freeze() {
    return new FrozenConversation(this);
  }

  @Override
  public String id() {
    return id;
  }

  public long version() {
    return head.version;
  }

  /** The history hash at {@link #version}. */
  public ByteString hash() {
    return head.hash;
  }

  /** The last entry's {@link Entry#keyTimeMillis}. */
  public long keyTimeMillis() {
    return head.keyTimeMillis;
  }

  public ErasedMessages erased() {
    return writers.erased;
  }

  /**
   * As a follower: takes the hash that a segment has for this version, which differs where a
   * {@linkplain Blanks blank} span begins or ends. Returns false if it is of another history.
   */
  public boolean continueFrom(ByteString hash) {
    if (hash.equals(head.hash)) {
      return true;
    }
    boolean agrees = Blanks.agree(hash, head.hash);
    head = agrees ? new Head(head.version, hash, head.keyTimeMillis) : head;
    return agrees;
  }

  /** About how many bytes of heap this takes now. It does not walk the messages. */
  public long weight() {
    return EMPTY_BYTES
        + attributes.weight()
        + participants.weight()
        + footprint.bytes()
        + totals.attributeWeight()
        + writers.weight()
        + (content == null ? 0 : content.size())
        + (crowdsContent == null ? 0 : crowdsContent.size())
        + (authorships == null ? 0 : authorships.size());
  }

  /**
   * About how many bytes one encoded copy takes. Storing or sending it takes several at once.
   * Unlike the {@link #weight}, this follows from the history alone.
   */
  public long bulk() {
    return bulkWith(totals);
  }

  /**
   * Whether one encoded copy takes at most about so many bytes now. If the {@link #bulk} does not
   * settle that, it measures the messages that have changed, since a run has its attributes once.
   * Any edit can split runs, so the answer says nothing about room to grow.
   */
  public boolean fitsIn(long bytes) {
    if (editorBytes > Math.min(bytes, MOST_SHOWN_EDITOR_BYTES)) {
      return false;
    }
    if (bulk() <= bytes) {
      return true;
    }
    // Measuring unpacks a message for a moment, which takes a few times its size.
    if (footprint.bytes() > bytes) {
      return false;
    }
    long left = bytes - (bulk() - totals.attributeWeight());
    for (Message message : inOrder()) {
      if (left < 0) {
        break;
      }
      ItemTree items = message.items;
      boolean measurable = items.size() <= bytes / Styles.STYLE_BYTES;
      left -= measurable ? items.encodedAttributeBytes() : items.attributeWeight();
    }
    return left >= 0;
  }

  /**
   * From now on a delta or an entry that could take the {@link #bulk} past this throws {@link
   * NoRoomException}, and changes nothing.
   */
  public void limitBulk(long bytes) {
    mostBulk = bytes;
  }

  /**
   * From now on it spends about this much at most on being quick: its messages are packed whenever
   * it has gained that much, and with more attributes than that, a save does not hold them twice.
   */
  public void limitLooseBytes(long bytes) {
    mostLooseBytes = bytes;
    packedWeight = weight();
  }

  /**
   * For the host: the groups of its directory that the next author's domain says that they are in.
   * With null it may be any, which is all that a follower can check.
   */
  public void limitGroups(@Nullable Collection<String> named) {
    namedGroups = named;
  }

  /**
   * For the host: a group that its own domain has stated as unknown gives the next author nothing.
   */
  public void skipUnknownGroups(boolean skips) {
    skipsUnknownGroups = skips;
  }

  boolean isShortOfRoom() {
    return totals.attributeWeight() > mostLooseBytes;
  }

  /** About the most that the operations can add to the {@link #bulk}, whatever their base. */
  public static long growth(List<Op> ops) {
    return ops.stream().mapToLong(op -> Totals.mostAddedBy(op).bulk()).sum();
  }

  /** The {@link #growth} by the first delta of a writer. */
  public static long firstGrowth(List<Op> ops) {
    return WRITER_BULK + growth(ops);
  }

  boolean hasRoomFor(Totals grown) {
    return bulkWith(grown) <= mostBulk;
  }

  /** Of one message. */
  long mostStyles() {
    return mostBulk / Styles.STYLE_BYTES;
  }

  private long bulkWith(Totals content) {
    return content.bulk() + (long) WRITER_BULK * writers.count();
  }

  /** About how many items' worth of work applying the operations takes, besides their size. */
  public long effort(List<Op> ops) {
    return Effort.of(ops, this);
  }

  /** The {@link #effort} and the bytes of all entries since it was loaded. */
  public long work() {
    return work;
  }

  /** Has a task run whenever a read or a save changes the {@link #weight}. */
  public void watchWeight(Runnable task) {
    footprint.watch(task);
  }

  /**
   * As the host: checks a delta, rebases it and applies it as the next version. The caller checks
   * the base hash, which takes history. After a refusal nothing has changed.
   */
  public Entry order(Delta delta, long timeMillis) throws Refusal {
    long entryMillis = Math.max(timeMillis, head.keyTimeMillis);
    return order(delta, entryMillis, entryMillis);
  }

  /** As {@link #order(Delta, long)}, but only the key time is kept from going back. */
  public Entry order(Delta delta, long timeMillis, long keyTimeMillis) throws Refusal {
    Draft draft = new Draft(this, delta, timeMillis);
    Entry entry =
        Entry.of(delta, draft.rebase(), timeMillis, Math.max(keyTimeMillis, head.keyTimeMillis));
    commit(draft, entry);
    return entry;
  }

  /** As {@link #order(Delta, long)}, under the limit on writers that release 0.1.0 had. */
  public Entry orderAsFirstRelease(Delta delta, long timeMillis) throws Refusal {
    if (writers.count() >= Limits.FIRST_RELEASE_WRITERS) {
      int earlier = new Draft(this, delta, timeMillis).earlierWriters();
      Budget.check(earlier + 1L, Limits.FIRST_RELEASE_WRITERS, "writers in a conversation");
    }
    return order(delta, timeMillis);
  }

  /**
   * Whether to rebase as release 0.2.0 did, each {@link Misplacement} included. Ending that leaves
   * no trace of it but the history.
   */
  public void rebaseAsSecondRelease(boolean on) {
    if (misplaces() && !on) {
      writers.forgetViews();
      for (Message message : inOrder()) {
        if (message.items.top() instanceof Branch root) {
          root.forgetInserts();
        }
      }
    }
    asSecondRelease = on;
  }

  boolean misplaces() {
    return asSecondRelease && writers.count() >= Misplacement.LEAST_WRITERS;
  }

  /** As a follower: repeats {@link #order}, and refuses an entry that differs from the result. */
  public void replay(Entry entry) throws Refusal {
    replay(entry, () -> false);
  }

  /**
   * As {@link #replay(Entry)}, but a {@link Misplacement} is applied as it was recorded if {@code
   * excused}, which is asked only about such an entry.
   */
  public void replay(Entry entry, BooleanSupplier excused) throws Refusal {
    Draft draft = new Draft(this, entry.delta(), entry.timeMillis());
    if (entry.keyTimeMillis() < head.keyTimeMillis) {
      throw new Refusal(Refusal.BAD_ENTRY, "The entry's time is before the previous entry's.");
    }
    try {
      if (!Ops.equal(draft.rebase(), entry.ops())) {
        throw new Refusal(Refusal.BAD_ENTRY, "The entry is not what its delta rebases to.");
      }
    } catch (Refusal refusal) {
      if (writers.count() < Misplacement.LEAST_WRITERS
          || !Misplacement.isOf(entry.ops(), entry.delta())
          || !excused.getAsBoolean()) {
        throw refusal;
      }
      draft = new Draft(this, entry.delta(), entry.timeMillis());
      draft.takeAsRebased(entry.ops());
    }
    commit(draft, entry);
  }

  /** Whether a history this long can hold what {@link #replay(Entry, BooleanSupplier)} excuses. */
  public static boolean mayHoldMisplacements(long version) {
    return version >= Misplacement.LEAST_WRITERS;
  }

  private void commit(Draft draft, Entry entry) {
    work += effort(entry.ops()) + (long) WORK_PER_BYTE * entry.bytes().size();
    draft.commit();
    head = new Head(head.version + 1, entry.hashAfter(head.hash), entry.keyTimeMillis());
    content = null;
    crowdsContent = null;
    authorships = null;
    long weight = weight();
    packedWeight = Math.min(packedWeight, weight);
    // The second release's rebases depended on what the trees remembered.
    if (weight - packedWeight > mostLooseBytes && !asSecondRelease) {
      packAllBut(entry.ops());
    }
  }

  private void packAllBut(List<Op> latest) {
    long edited = latest.getLast() instanceof Op.Edit edit ? edit.message() : 0;
    for (Message message : inOrder()) {
      if (message.id != edited) {
        message.items.keep(message.items.pack(), true);
      }
    }
    packedWeight = weight();
  }

  void changed(long message, String address, long timeMillis) {
    if (get(message).changedBy(address, timeMillis)) {
      countEditor(address);
    }
  }

  private void countEditor(String address) {
    footprint.add(EDITOR_BYTES + address.length());
    editorBytes += EDITOR_BYTES + address.length();
  }

  /** What the messages' lists of {@linkplain Authorship editors} weigh together. */
  public long editorBytes() {
    return editorBytes;
  }

  /** The most that a user's delta can add to the {@link #editorBytes}. Cheap for a keystroke. */
  public long editorGrowth(Delta delta) {
    String author = delta.writer().author();
    List<Op> ops = delta.ops();
    // A message that is not here yet may be another's, unless this delta adds it.
    Set<Long> counted = ops.size() == 1 ? null : new HashSet<>();
    long messages = 0;
    for (int i = 0; i < ops.size(); i++) {
      Op op = ops.get(i);
      long changed =
          switch (op) {
            case Op.Edit edit -> edit.message();
            case Op.DeleteMessage delete -> delete.id();
            case Op.AddMessage add -> add.id();
            default -> 0;
          };
      if (changed != 0
          && (counted == null || counted.add(changed))
          && !(op instanceof Op.AddMessage)) {
        Message message = find(changed);
        messages += message == null || !message.isBy(author) ? 1 : 0;
      }
    }
    return messages * (EDITOR_BYTES + author.length());
  }

  /** Adds a new message to the footprint. */
  void count(Message message) {
    footprint.add(MESSAGE_BYTES + message.info.author().length());
    message.editors.forEach(this::countEditor);
    message.items.countIn(footprint);
  }

  @Override
  public long lastNumber(WriterId writer) {
    return writers.get(writer).number;
  }

  @Override
  public long lastVersion(WriterId writer) {
    return writers.get(writer).version;
  }

  /** The base of the writer's last delta, or 0. */
  public long lastBase(WriterId writer) {
    return writers.get(writer).base;
  }

  @Override
  public List<Integer> lastVersionsOf(String author, int most) {
    return writers.lastVersionsOf(author, most);
  }

  @Override
  public @Nullable Role role(String address) {
    return participants.role(address);
  }

  /** A person's own role, or else the highest that their domain can give them by its groups. */
  public @Nullable Role mostRole(String person) {
    Role role = role(person);
    return role != null ? role : roleAsMember(person);
  }

  @Nullable Role roleAsMember(String person) {
    if (!participants.hasGroups() || Names.isServer(person)) {
      return null;
    }
    Role most = null;
    for (var group : participants.groupsAt(Names.domainOf(person)).entrySet()) {
      if ((most == null || group.getValue().compareTo(most) > 0)
          && !(skipsUnknownGroups && absent().get(group.getKey()) == Standing.UNKNOWN)
          && (namedGroups == null
              || !Group.isNamed(group.getKey())
              || namedGroups.contains(group.getKey()))) {
        most = group.getValue();
      }
    }
    return most == null || Controls.isBanned(this, person) ? null : most;
  }

  public boolean hasGroups() {
    return participants.hasGroups();
  }

  /** The persons who are listed, and those who have written and may still be in a group. */
  public Set<String> people() {
    Set<String> listed = participants().keySet();
    return hasGroups()
        ? Stream.concat(listed.stream(), authors().stream())
            .filter(one -> !Group.is(one) && mostRole(one) != null)
            .collect(toCollection(TreeSet::new))
        : listed;
  }

  /** How many people can be taking part. */
  public int mostPeople() {
    return hasGroups() ? MOST_WITH_GROUPS : participants.count();
  }

  @Override
  public Map<String, Role> participants() {
    return participants.roles();
  }

  @Override
  public Map<String, Standing> absent() {
    return participants.absent();
  }

  @Override
  public boolean isOrphaned() {
    return participants.mayTakeOver(Role.EDITOR);
  }

  /** Everyone who has a delta in the history, servers included. */
  public Set<String> authors() {
    return writers.authors();
  }

  @Override
  public Set<String> authorDomains() {
    return authors().stream().map(Names::domainOf).collect(toSet());
  }

  /** The participants' domains, sorted. Immutable, and the same instance until they change. */
  public Set<String> domains() {
    return participants.domains();
  }

  /** How many of the participants are of this domain. */
  public int participantsAt(String domain) {
    return participants.countAt(domain);
  }

  @Override
  Attributes ownAttributes() {
    return attributes;
  }

  @Override
  public int level() {
    return level;
  }

  /** Kept until the next change. */
  @Override
  public ByteString content() {
    if (content == null) {
      content = super.content();
      footprint.reshaped();
    }
    return content;
  }

  /** Kept until the next change. */
  @Override
  public ByteString contentWithoutParticipants() {
    if (crowdsContent == null) {
      crowdsContent = super.contentWithoutParticipants();
      footprint.reshaped();
    }
    return crowdsContent;
  }

  /** The {@code Authorships} that go with {@link #content}. Kept until the next change. */
  public ByteString authorships() {
    if (authorships == null) {
      authorships = Authorship.encode(inOrder());
    }
    return authorships;
  }

  /**
   * Maps a cursor to the head, or returns -1 if it does not fit. The position counts as in the
   * writer's next delta, so all its earlier deltas must be applied.
   */
  public int locate(WriterId writer, long baseVersion, long message, int position) {
    Message found = find(message);
    if (found == null || position < 0 || baseVersion < 0 || baseVersion > version()) {
      return View.NOT_FOUND;
    }
    View view = writers.peekView(writers.get(writer), (int) baseVersion);
    return found.items.locate(view, 0, position);
  }

  /** How many items of a message were visible at a version: 0 if it did not exist. */
  public int lengthAt(long version, long message) {
    Message found = find(message);
    int length = 0;
    for (Leaf leaf : found == null ? List.<Leaf>of() : found.items.leaves()) {
      length += leaf.liveAt(Math.toIntExact(version));
    }
    return length;
  }

  /** Turns visible positions at any version into an edit for a new writer with that base. */
  public Op.Edit editAt(long version, long message, List<VisibleEdit> edits) throws Refusal {
    if (version < 0 || version > version()) {
      throw new Refusal(Refusal.BAD_BASE, "There is no version " + version + ".");
    }
    Message found = find(message);
    if (found == null) {
      throw Draft.noMessage(message);
    }
    try {
      return VisibleEdits.toEdit(
          message, edits, VisibleEdits.afterVisibleAt(found.items, (int) version));
    } catch (IndexOutOfBoundsException | IllegalArgumentException e) {
      throw new Refusal(Refusal.DOES_NOT_FIT, "The edit cannot apply: " + e.getMessage() + ".");
    }
  }
}
