package org.lattice.protocol.testing;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Attributes;
import org.lattice.document.Conversation;
import org.lattice.document.Delta;
import org.lattice.document.Entry;
import org.lattice.document.Names;
import org.lattice.document.Op;
import org.lattice.document.Refusal;
import org.lattice.document.Role;
import org.lattice.document.Step;
import org.lattice.document.WriterId;
import org.lattice.protocol.Leaves;
import org.lattice.protocol.Segment;
import org.lattice.protocol.Version;
import org.lattice.protocol.export.ExportPages;
import org.lattice.trust.Keyring;
import org.lattice.trust.proto.TrustProto.Proof;

/**
 * A history that a test writes by hand, as a host would or as none should. Each author has one
 * writer, and all text goes at the start of one message.
 */
public final class ScriptedHistory {
  public static final long MESSAGE = 1;

  private final String id;
  private final Function<String, Keyring> keys;
  private final LongSupplier wallMillis;
  private final Conversation document;
  private final List<Version> versions = new ArrayList<>();
  private final Map<String, Delta> lastDeltas = new HashMap<>();
  private final Set<ByteString> signerInfos = new LinkedHashSet<>();

  /** {@code keys} gives each domain's keyring. */
  public ScriptedHistory(String id, Function<String, Keyring> keys, LongSupplier wallMillis) {
    this.id = id;
    this.keys = keys;
    this.wallMillis = wallMillis;
    this.document = Conversation.empty(id);
  }

  public static Op insert(int position, String text) {
    return new Op.Edit(MESSAGE, List.of(new Step.Insert(position, text, Attributes.NONE)));
  }

  public String id() {
    return id;
  }

  public long version() {
    return versions.size();
  }

  public Version at(long version) {
    return versions.get(Math.toIntExact(version - 1));
  }

  public ByteString hashAt(long version) {
    return version == 0 ? Conversation.firstHash(id) : at(version).hash();
  }

  /** It stops at the last entry before any that was forged. */
  public Conversation document() {
    return document;
  }

  /** Of every key that has signed so far. */
  public List<ByteString> signerInfos() {
    return List.copyOf(signerInfos);
  }

  public ScriptedHistory create(String owner, String text, List<String> editors) {
    List<Op> ops = new ArrayList<>();
    ops.add(new Op.SetParticipant(owner, Role.OWNER));
    editors.forEach(editor -> ops.add(new Op.SetParticipant(editor, Role.EDITOR)));
    ops.add(new Op.AddMessage(MESSAGE, 0));
    ops.add(insert(0, text));
    return order(draft(owner, version(), ops));
  }

  public ScriptedHistory type(String author, String text) {
    return order(draft(author, text));
  }

  /** The author's next delta, which is not yet in the history. */
  public Delta draft(String author, String text) {
    return draft(author, version(), List.of(insert(0, text)));
  }

  public Delta draft(String author, long base, List<Op> ops) {
    Delta last = lastDeltas.get(author);
    return Delta.of(
        new WriterId(author, 1),
        last == null ? 1 : last.number() + 1,
        base,
        hashAt(base),
        last == null ? ByteString.EMPTY : last.link(),
        ops);
  }

  /** As an honest host does, with the signature of the author's domain. */
  public ScriptedHistory order(Delta delta) {
    String domain = Names.domainOf(delta.writer().author());
    return order(delta, domain.equals(Names.hostOf(id)) ? null : sign(delta, keys.apply(domain)));
  }

  /** Rebases honestly, with whatever proof. */
  public ScriptedHistory order(Delta delta, @Nullable Proof proof) {
    try {
      return append(document.order(delta, wallMillis.getAsLong()), proof);
    } catch (Refusal refusal) {
      throw new IllegalArgumentException(refusal);
    }
  }

  /** Another domain's delta, with a shown time and a key time of its own. */
  public ScriptedHistory order(Delta delta, long timeMillis, long keyTimeMillis) throws Refusal {
    Proof proof = sign(delta, keys.apply(Names.domainOf(delta.writer().author())));
    return append(document.order(delta, timeMillis, keyTimeMillis), proof);
  }

  /** Appends an entry without any check. */
  public ScriptedHistory forge(Delta delta, List<Op> rebased, @Nullable Proof proof) {
    try {
      return append(Entry.of(delta, rebased, wallMillis.getAsLong()), proof);
    } catch (Refusal refusal) {
      throw new IllegalArgumentException(refusal);
    }
  }

  /** A copy up to a version, which may then go its own way. */
  public ScriptedHistory branchAt(long version) {
    ScriptedHistory branch = new ScriptedHistory(id, keys, wallMillis);
    branch.signerInfos.addAll(signerInfos);
    for (Version shared : versions.subList(0, Math.toIntExact(version))) {
      try {
        branch.document.replay(shared.entry());
      } catch (Refusal refusal) {
        throw new IllegalArgumentException(refusal);
      }
      branch.append(shared.entry(), shared.proof());
    }
    return branch;
  }

  public Proof sign(Delta delta, Keyring signer) {
    return sign(Leaves.delta(id, delta), signer);
  }

  /** The versions after one, up to another, signed by the host. */
  public Segment segment(long after, long end) {
    return segment(after, end, keys.apply(Names.hostOf(id)));
  }

  public Segment segment(long after, long end, Keyring signer) {
    return new Segment(
        id,
        hashAt(after),
        List.copyOf(versions.subList(Math.toIntExact(after), Math.toIntExact(end))),
        sign(Leaves.head(id, end, hashAt(end)), signer));
  }

  /** The rest of the history, in segments of at most so many entries. */
  public List<Segment> segmentsAfter(long version, int entries) {
    List<Segment> segments = new ArrayList<>();
    long after = version;
    for (long end = version + 1; end <= version(); end++) {
      if (end == version() || end - after == entries || at(end).endsSegment()) {
        segments.add(segment(after, end));
        after = end;
      }
    }
    return segments;
  }

  /** One page of an export. */
  public byte[] page(List<Segment> segments, boolean last) {
    return ExportPages.encode(
        id,
        signerInfos(),
        List.of(),
        segments.stream().map(Segment::bytes).toList(),
        segments.getLast().end(),
        last);
  }

  private Proof sign(ByteString leaf, Keyring signer) {
    signerInfos.add(signer.own().info());
    return signer.sign(List.of(leaf)).getFirst();
  }

  private ScriptedHistory append(Entry entry, @Nullable Proof proof) {
    versions.add(new Version(version() + 1, entry, entry.hashAfter(hashAt(version())), proof));
    lastDeltas.put(entry.delta().writer().author(), entry.delta());
    return this;
  }
}
