package org.lattice.domain.ledger;

import static com.google.common.base.Preconditions.checkState;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Conversation;
import org.lattice.document.ErasedMessages;
import org.lattice.document.Names;
import org.lattice.document.WriterId;
import org.lattice.domain.proto.RecordsProto.BlankingJob;
import org.lattice.platform.Store;
import org.lattice.protocol.Segment;
import org.lattice.protocol.Version;
import org.lattice.protocol.proto.ErasureProto.Blanking;
import org.lattice.trust.MerkleTree;
import org.lattice.trust.proto.TrustProto.Proof;

/**
 * Puts the segments of a {@link BlankingPass} in place of one node's blocks. Each node does that by
 * itself, as it packs, so no decision on a log entry may depend on whether it has.
 */
public final class BlankingSwap {
  /** A longer span is replaced in parts. Meanwhile it has a blank start, and a true rest. */
  private static final int BYTES_AT_ONCE = 16 << 20;

  private final Ledger ledger;
  private final String id;
  private final BlankingJob job;
  private final ErasedMessages erased;
  private final BlankingPass pass;

  /** The job's, with its leaves. */
  private Blanking plan;

  /** Null unless those have yet to be made. */
  private @Nullable BlankingPass survey;

  private @Nullable MerkleTree tree;
  private boolean unread = true;
  private boolean checked;
  private boolean done;

  /** Null if the conversation has no job, or has left this shard. */
  public static @Nullable BlankingSwap of(Ledger ledger, String conversation) {
    BlankingJob job = jobOf(ledger, conversation);
    return job == null ? null : new BlankingSwap(ledger, conversation, job);
  }

  private static @Nullable BlankingJob jobOf(Ledger ledger, String id) {
    byte[] row = ledger.holds(id) ? OwnScrubs.job(ledger.store(), id) : null;
    return row == null ? null : Stored.parse(BlankingJob.parser(), row);
  }

  private BlankingSwap(Ledger ledger, String id, BlankingJob job) {
    this.ledger = ledger;
    this.id = id;
    this.job = job;
    this.erased = BlankingPass.erasedBy(job.getBlanking());
    this.pass = new BlankingPass(ledger.store(), id, erased, job.getEnd()).keeping();
    this.plan = job.getBlanking();
    this.survey =
        plan.getRoot().isEmpty()
            ? null
            : new BlankingPass(ledger.store(), id, erased, job.getEnd());
  }

  /** Blocks. Returns whether it should read on before the next {@link #step}. */
  public boolean read() {
    if (survey != null) {
      if (!survey.step()) {
        plan = survey.matches(plan) ? survey.whole() : Blanking.getDefaultInstance();
        tree = plan.getLeavesCount() == 0 ? null : survey.tree();
        survey = null;
      }
      return true;
    }
    unread = pass.step();
    checked = false;
    return unread && pass.keptBytes() < BYTES_AT_ONCE;
  }

  /** Otherwise it must {@link #read} once the steps have run out. */
  public boolean isDone() {
    return done;
  }

  /** False once its job has been replaced, or its history cut or dropped. */
  public boolean isCurrent() {
    return job.equals(jobOf(ledger, id));
  }

  /** Whether it must wait. A document that is being stored may have the erased text. */
  public boolean isHeldUp() {
    ConversationCopy copy = ledger.conversation(id);
    return copy.saving || (needsDocument(copy) && !ledger.cache().hasRoomFor(copy));
  }

  /** Replaces the next of what has been read. Returns whether more may remain. */
  public boolean step() {
    ConversationCopy copy = ledger.conversation(id);
    if (!checked) {
      boolean fits = unread ? pass.begins(plan) : pass.matches(plan);
      checkState(fits && plan.getLeavesCount() > 0, "%s is not as when it was dropped", id);
      checked = true;
    }
    for (BlankingPass.Stretch next = pass.nextStretch(); next != null; next = pass.nextStretch()) {
      if (next.differs) {
        replace(copy, next);
        return true;
      }
    }
    if (!unread) {
      dropDerived(copy);
      done = true;
    }
    return false;
  }

  /** Of the version before it, and then of each of its segments. */
  private List<Proof> heads(ConversationCopy copy, BlankingPass.Stretch stretch) {
    int end = stretch.firstLeaf + stretch.segments.size() + 1;
    if (copy.hosted()) {
      return ledger.histories().signHeads(plan.getLeavesList().subList(stretch.firstLeaf, end));
    }
    MerkleTree signed = tree == null ? new MerkleTree(plan.getLeavesList()) : tree;
    tree = signed;
    return IntStream.range(stretch.firstLeaf, end)
        .mapToObj(leaf -> signed.proof(leaf, job.getStem()))
        .toList();
  }

  private void replace(ConversationCopy copy, BlankingPass.Stretch stretch) {
    List<Proof> heads = heads(copy, stretch);
    long after = stretch.segments.getFirst().after();
    long through = stretch.segments.getLast().end();
    List<Segment> blocks = new ArrayList<>();
    for (StoredBlocks.Block stored : StoredBlocks.row(ledger.store(), id, after)) {
      Segment block = Stored.segment(stored.bytes());
      if (block.after() < after) {
        blocks.add(block.end() <= after ? block : before(block, after, heads.getFirst()));
      }
    }
    int leaf = 0;
    for (Segment segment : stretch.segments) {
      blocks.add(segment.signed(heads.get(++leaf)));
    }
    for (StoredBlocks.Block stored : StoredBlocks.read(ledger.store(), id, through - 1)) {
      if (stored.end() > through) {
        blocks.add(Stored.segment(stored.bytes()).suffix(through));
      }
    }
    Store.Batch batch = new Store.Batch();
    ledger.histories().rewrite(copy, blocks, batch);
    ledger.cache().rewritten(copy, batch);
  }

  /** A block has only each writer's last proof, which may be in the span. */
  private Segment before(Segment block, long end, Proof head) {
    List<Version> versions = new ArrayList<>();
    Set<WriterId> seen = new HashSet<>();
    for (Version version : block.prefix(end).versions().reversed()) {
      boolean lost =
          seen.add(version.writer())
              && version.proof() == null
              && !Names.isAt(version.writer().author(), Names.hostOf(id));
      versions.add(
          lost
              ? new Version(version.number(), version.entry(), version.hash(), Version.LOST_PROOF)
              : version);
    }
    return new Segment(id, block.outline().afterHash(), List.copyOf(versions.reversed()), head);
  }

  /** Without a stored document, a host would play the whole history as the log is applied. */
  private boolean needsDocument(ConversationCopy copy) {
    return copy.hosted()
        && erased.covers(copy.storedDocumentVersion)
        && ledger.documents().canLoad(copy);
  }

  private void dropDerived(ConversationCopy copy) {
    Store.Batch batch = new Store.Batch();
    delete(Keys.CHECKPOINT, key -> erased.covers(Checkpoints.versionOf(id, key)), batch);
    delete(
        Keys.PATCH,
        key -> {
          long after = Keys.number(key, key.length - Long.BYTES);
          long end = Keys.number(key, key.length - 2 * Long.BYTES);
          return erased.covers(after) || !erased.spans().subMap(after, end).isEmpty();
        },
        batch);
    if (erased.covers(copy.version)) {
      batch.delete(Keys.RENEWED_HEAD.of(id));
    }
    Conversation document = needsDocument(copy) ? ledger.documents().of(copy) : copy.document;
    boolean dropped = document != null && erased.covers(document.version());
    if (dropped) {
      copy.document = null;
    } else if (document != null && erased.covers(copy.storedDocumentVersion)) {
      ledger.cache().keepNow(copy);
    }
    if (erased.covers(copy.storedDocumentVersion)) {
      copy.storedDocumentVersion = 0;
      batch.delete(Keys.DOCUMENT.of(id));
    }
    ledger.cache().rewritten(copy, batch);
    ConversationCopy.Reader reader = copy.reader();
    if (dropped && reader != null) {
      reader.refresh();
    }
  }

  private void delete(Keys table, Predicate<byte[]> which, Store.Batch batch) {
    byte[] prefix = table.of(id);
    ledger
        .store()
        .scanSizes(
            prefix, Keys.end(prefix), (key, _) -> !which.test(key) || batch.delete(key).size() > 0);
  }
}
