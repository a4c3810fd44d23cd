package org.lattice.domain.ledger;

import com.google.common.collect.ImmutableSortedMap;
import com.google.protobuf.ByteString;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ObjLongConsumer;
import org.lattice.domain.proto.LedgerProto.Member;
import org.lattice.domain.proto.LedgerProto.MemberList;

/**
 * The domains that have or had a participant in a hosted conversation, and how far each may read.
 */
public final class Members {
  static final Members NONE = new Members(Map.of());

  /** Past ones too. Each change of them is written whole, and none is ever forgotten. */
  static final int MOST = 65_536;

  private static final long PRESENT = 0;
  private static final int MEMBER_BYTES = 80;

  private final ImmutableSortedMap<String, Long> removedAt;
  private final int count;
  private final ByteString bytes;

  private Members(Map<String, Long> removedAt) {
    this.removedAt = ImmutableSortedMap.copyOf(removedAt);
    this.count = removedAt.size();
    MemberList.Builder list = MemberList.newBuilder();
    this.removedAt.forEach(
        (domain, at) -> list.addMembersBuilder().setDomain(domain).setRemovedAt(at));
    this.bytes = list.build().toByteString();
  }

  public static Members parse(ByteString bytes) {
    Map<String, Long> removedAt = new TreeMap<>();
    for (Member member : Stored.parse(MemberList.parser(), bytes.toByteArray()).getMembersList()) {
      removedAt.put(member.getDomain().intern(), member.getRemovedAt());
    }
    return new Members(removedAt);
  }

  /** The members once exactly these domains have participants at this version. */
  Members with(Set<String> present, long version) {
    Map<String, Long> next = new TreeMap<>(removedAt);
    next.replaceAll((_, at) -> at == PRESENT ? version : at);
    present.forEach(domain -> next.put(domain.intern(), PRESENT));
    return new Members(next);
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

  /** About its size in memory. */
  long weight() {
    return (long) MEMBER_BYTES * count + 2L * bytes.size();
  }

  ByteString bytes() {
    return bytes;
  }
}
