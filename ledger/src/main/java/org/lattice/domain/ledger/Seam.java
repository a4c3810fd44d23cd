package org.lattice.domain.ledger;

import com.google.common.collect.Lists;
import java.util.List;
import java.util.TreeMap;
import org.lattice.document.Names;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.domain.proto.LedgerProto.SeamProofs;
import org.lattice.protocol.BadHistoryException;
import org.lattice.protocol.Segment;
import org.lattice.protocol.Signatures;
import org.lattice.protocol.Version;
import org.lattice.trust.proto.TrustProto.Proof;

/**
 * Gives back the signatures that a cut takes. A block has only its last head and each writer's last
 * proof, and each node's blocks end elsewhere, so no cut can spare them all. The leader therefore
 * reads a peer's history from well before the cut, and logs the segment that crosses it together
 * with the proofs that it met on the way. Each node makes its own last block whole from those.
 */
public final class Seam {
  private final TreeMap<Long, Proof> authors = new TreeMap<>();
  private Proof head = Proof.getDefaultInstance();
  private long reached;

  public Seam(long after) {
    this.reached = after;
  }

  /** No block that holds the version of a cut begins before this one. */
  public static long startFor(long cut) {
    return Math.max(0, cut - Segment.MOST_ENTRIES);
  }

  public long reached() {
    return reached;
  }

  /** Takes the next segment, which has been verified and ends no later than the cut. */
  public void read(Segment segment) throws BadHistoryException {
    for (Signatures.Claim claim : Signatures.claims(segment)) {
      if (claim.head()) {
        head = claim.proof();
      } else {
        authors.put(claim.version().number(), claim.proof());
      }
    }
    reached = segment.end();
    authors.headMap(startFor(reached), true).clear();
  }

  /** What logs the next segment, which has been verified and crosses the cut. */
  public Command command(Segment crossing, String ownDomain, Timekeeper time) {
    String host = Names.hostOf(crossing.conversation());
    long recency = time.recency(host, crossing.outline().timeMillis());
    var _ = time.reserve();
    Command.Builder command =
        Appends.command(ownDomain, crossing.suffix(reached), true, recency).toBuilder();
    command.getAppendBuilder().getSeamBuilder().setHead(head).putAllAuthors(authors);
    return command.build();
  }

  /** The blocks that stand for what a cut left of one, and reach to the crossing segment's end. */
  static List<Segment> mend(Segment left, Segment crossing, SeamProofs proofs)
      throws BadHistoryException {
    if (crossing.after() <= left.after()) {
      return List.of(crossing.suffix(left.after()));
    }
    List<Version> versions =
        Lists.transform(
            left.prefix(crossing.after()).versions(),
            version ->
                new Version(
                    version.number(),
                    version.entry(),
                    version.hash(),
                    proofs.getAuthorsMap().get(version.number())));
    Segment before =
        new Segment(left.conversation(), left.outline().afterHash(), versions, proofs.getHead());
    // A dishonest peer's proofs may make it too large to be read again.
    return List.of(Segment.parse(before.bytes()), crossing);
  }
}
