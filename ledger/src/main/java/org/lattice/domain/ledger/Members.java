package org.lattice.domain.ledger;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ObjLongConsumer;
import org.lattice.document.Conversation;
import org.lattice.document.Levels;
import org.lattice.domain.proto.LedgerProto.Member;
import org.lattice.domain.proto.LedgerProto.MemberList;

/**
 * The domains that have or had a participant in a hosted conversation, and how far each may read.
 */
public final class Members {
  static final Members NONE = new Members(Map.of(), 0, Set.of());

  /** Past ones too. Each change of them is written whole, and none is ever forgotten. */
  static final int MOST = 65_536;

  private static final long PRESENT = 0;
  private static final int MEMBER_BYTES = 80;

  private final ImmutableSortedMap<String, Long> removedAt;

  /** The version that raised the conversation's {@linkplain Levels level}, or 0. */
  private final long raisedAt;

  /** Those that first took part after that. */
  private final ImmutableSet<String> late;

  private final int count;
  private final ByteString bytes;

  private Members(Map<String, Long> removedAt, long raisedAt, Set<String> late) {
    this.raisedAt = raisedAt;
    this.late = ImmutableSet.copyOf(late);
    this.removedAt = ImmutableSortedMap.copyOf(removedAt);
    this.count = removedAt.size();
    MemberList.Builder list = MemberList.newBuilder().setRaisedAt(raisedAt);
    this.removedAt.forEach(
        (domain, at) ->
            list.addMembersBuilder()
                .setDomain(domain)
                .setRemovedAt(at)
                .setLate(late.contains(domain)));
    this.bytes = list.build().toByteString();
  }

  public static Members parse(ByteString bytes) {
    Map<String, Long> removedAt = new TreeMap<>();
    Set<String> late = new HashSet<>();
    MemberList list = Stored.parse(MemberList.parser(), bytes.toByteArray());
    for (Member member : list.getMembersList()) {
      removedAt.put(member.getDomain().intern(), member.getRemovedAt());
      if (member.getLate()) {
        late.add(member.getDomain().intern());
      }
    }
    return new Members(removedAt, list.getRaisedAt(), late);
  }

  /**
   * Whether the document's last version changes them. {@code before} had participants till then.
   */
  boolean lagBehind(Conversation document, Set<String> before) {
    return !document.domains().equals(before) || (raisedAt == 0 && document.level() > Levels.FIRST);
  }

  /** The members after such a version. */
  Members after(Conversation document) {
    long version = document.version();
    if (raisedAt == 0 && document.level() > Levels.FIRST) {
      return new Members(removedAt, version, late);
    }
    return with(document.domains(), version);
  }

  /** The members once exactly these domains have participants at this version. */
  Members with(Set<String> present, long version) {
    Map<String, Long> next = new TreeMap<>(removedAt);
    next.replaceAll((_, at) -> at == PRESENT ? version : at);
    present.forEach(domain -> next.put(domain.intern(), PRESENT));
    Set<String> added = raisedAt == 0 ? Set.of() : Sets.difference(present, removedAt.keySet());
    return new Members(next, raisedAt, Sets.union(late, added));
  }

  /** Past members too. */
  public Set<String> domains() {
    return removedAt.keySet();
  }

  /** Past members too. */
  public int count() {
    return count;
  }

  /** Each, with the last version that it may read. */
  public void forEach(ObjLongConsumer<String> member) {
    removedAt.forEach((domain, at) -> member.accept(domain, at == PRESENT ? Long.MAX_VALUE : at));
  }

  /** The last version that a domain may read: up to its removal, and 0 if it never took part. */
  public long readable(String domain, long head) {
    Long at = removedAt.get(domain);
    if (at == null) {
      return 0;
    }
    return at == PRESENT ? head : Math.min(at, head);
  }

  /**
   * The same for what can be sent to a domain at a rule level. One that was left behind gets the
   * raise, at which it stops and tells its people why. One that came later gets nothing.
   */
  public long readable(String domain, int level, long head) {
    if (!outrun(level)) {
      return readable(domain, head);
    }
    return late.contains(domain) ? 0 : readable(domain, Math.min(head, raisedAt));
  }

  /** Whether the conversation has rules that a domain at this level cannot follow. */
  public boolean outrun(int level) {
    return raisedAt != 0 && level < Levels.SECOND;
  }

  /** About its size in memory. */
  long weight() {
    return (long) MEMBER_BYTES * count + 2L * bytes.size();
  }

  ByteString bytes() {
    return bytes;
  }
}
