package org.lattice.load.audit;

import static org.lattice.load.audit.Observation.shorten;
import static org.lattice.load.measure.Promise.AT_MOST_ONCE;
import static org.lattice.load.measure.Promise.ONE_ORDER;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Conversation;
import org.lattice.document.Crowd;
import org.lattice.document.Delta;
import org.lattice.document.Entry;
import org.lattice.document.MalformedException;
import org.lattice.document.Refusal;
import org.lattice.load.audit.Servers.Copy;
import org.lattice.load.plan.Actions;
import org.lattice.load.plan.ConversationPlan;
import org.lattice.load.plan.Naming;
import org.lattice.platform.meter.Sampling;

/**
 * A conversation's final history, against which all else is checked. It is replayed as it arrives,
 * and only some 60 bytes a version are kept.
 */
final class History implements Download.Reader {
  private record Writer(String author, IntArrayList versions) {}

  private final ConversationPlan plan;
  private final String id;
  private final Findings findings;
  private final Map<Long, Writer> writers = new HashMap<>();
  private final Int2LongMap wantedContent = new Int2LongOpenHashMap();

  private boolean hadCrowd;

  /** The same without the participants, where a snapshot may leave them out. */
  private final Int2LongMap crowdsContent = new Int2LongOpenHashMap(0);

  private final Set<Integer> members = new TreeSet<>();

  // By version, from 0.
  private final LongArrayList hashes = new LongArrayList();
  private final LongArrayList fingerprintSums = LongArrayList.of(0);
  private final LongArrayList digests = LongArrayList.of(0);
  private final LongArrayList ids = LongArrayList.of(0);
  private final LongArrayList wallMillis = LongArrayList.of(0);
  private final IntArrayList actionCounts = IntArrayList.of(0);
  private final List<String> authors = new ArrayList<>(List.of(""));

  private ByteString hash;
  private @Nullable Conversation document;
  private int replayedVersion;

  History(ConversationPlan plan, Findings findings) {
    this.plan = plan;
    this.id = plan.id();
    this.findings = findings;
    hash = Conversation.firstHash(id);
    hashes.add(shorten(hash));
    plan.members().forEach(members::add);
  }

  /** Before the download: asks that the content hash at a version be kept. */
  void wantContentAt(int version) {
    wantedContent.put(version, 0);
  }

  @Override
  public String conversation() {
    return id;
  }

  @Override
  public void begin(Copy copy) {
    document = Conversation.empty(id);
    keepContent(document);
  }

  @Override
  public void entries(long afterVersion, List<ByteString> entries) {
    for (ByteString bytes : entries) {
      try {
        append(Entry.parse(bytes));
      } catch (MalformedException e) {
        unreplayable(version() + 1, e);
      }
    }
  }

  private void append(Entry entry) {
    Delta delta = entry.delta();
    int version = version() + 1;
    Writer writer =
        writers.computeIfAbsent(
            delta.writer().id(), _ -> new Writer(delta.writer().author(), new IntArrayList()));
    if (findings.fails(AT_MOST_ONCE, delta.number() > writer.versions().size())) {
      findings.broken(
          AT_MOST_ONCE,
          id,
          "delta %d of %s is applied again at version %d",
          delta.number(),
          delta.writer(),
          version);
    } else {
      writer.versions().add(version);
    }
    hash = entry.hashAfter(hash);
    hashes.add(shorten(hash));
    fingerprintSums.add(
        fingerprintSums.topLong()
            + Observation.fingerprint(version, delta.writer().id(), delta.number()));
    digests.add(shorten(delta.digest()));
    ids.add(Sampling.id(delta.writer().id(), delta.number()));
    wallMillis.add(entry.timeMillis());
    actionCounts.add(Actions.countIn(delta));
    authors.add(writer.author());
    replay(entry, version);
  }

  private void replay(Entry entry, int version) {
    if (document == null) {
      return;
    }
    try {
      document.replay(entry);
      replayedVersion = version;
      keepContent(document);
    } catch (Refusal e) {
      unreplayable(version, e);
    }
  }

  private void unreplayable(int version, Exception why) {
    findings.fails(ONE_ORDER, false);
    findings.broken(ONE_ORDER, id, "version %d does not replay: %s", version, why.getMessage());
    document = null;
  }

  private void keepContent(Conversation replayed) {
    hadCrowd |= replayed.participants().size() > Crowd.MOST_LISTED;
    if (wantedContent.containsKey(replayedVersion)) {
      wantedContent.put(replayedVersion, shorten(replayed.contentHash()));
      if (hadCrowd) {
        crowdsContent.put(replayedVersion, shorten(Crowd.contentHash(replayed)));
      }
    }
  }

  @Override
  public void end() {
    if (document != null) {
      wantContentAt(replayedVersion);
      keepContent(document);
      document.domains().forEach(domain -> members.add(Naming.domainNumber(domain)));
      document = null;
    }
  }

  ConversationPlan plan() {
    return plan;
  }

  int version() {
    return hashes.size() - 1;
  }

  /** The planned domains, and any that have a guest at the end. */
  Set<Integer> members() {
    return members;
  }

  boolean hasHash(long version, long shortHash) {
    return version <= version() && hashes.getLong((int) version) == shortHash;
  }

  /** For the last version and the wanted ones. True past an entry that did not replay. */
  boolean hasContent(int version, long shortHash) {
    return version > replayedVersion || wantedContent.get(version) == shortHash;
  }

  /** As {@link #hasContent}, for a client, which may lack a crowd's participants. */
  boolean mayShow(int version, long shortHash) {
    return hasContent(version, shortHash)
        || (crowdsContent.containsKey(version) && crowdsContent.get(version) == shortHash);
  }

  boolean hasChanges(int version, int count, long fingerprintSum) {
    return count <= version
        && version <= version()
        && fingerprintSums.getLong(version) - fingerprintSums.getLong(version - count)
            == fingerprintSum;
  }

  /** 0 if the delta was never applied. */
  int versionOf(long writerId, int number) {
    Writer writer = writers.get(writerId);
    return writer == null || number < 1 || number > writer.versions().size()
        ? 0
        : writer.versions().getInt(number - 1);
  }

  /** The last version that the host had ordered by a time on its wall clock. */
  int versionAt(long millis) {
    int version = version();
    while (version > 0 && wallMillis.getLong(version) > millis) {
      version--;
    }
    return version;
  }

  long wallMillisAt(int version) {
    return wallMillis.getLong(version);
  }

  long digestAt(int version) {
    return digests.getLong(version);
  }

  /** See {@link Sampling#id}. */
  long idAt(int version) {
    return ids.getLong(version);
  }

  String authorAt(int version) {
    return authors.get(version);
  }

  int actionsAt(int version) {
    return actionCounts.getInt(version);
  }
}
