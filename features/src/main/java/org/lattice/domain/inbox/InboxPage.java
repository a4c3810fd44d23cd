package org.lattice.domain.inbox;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.lattice.protocol.proto.ClientProto.Status;

/**
 * A page may be short, even empty. Only one without {@code next} is the last.
 *
 * @param partial whether it may lack conversations that are yet to be indexed, or all or part of
 *     one that is too large for the node
 * @param copies how each conversation's copy stands, in the same order
 * @param recencies likewise. Any page of the inbox has the highest first
 */
public record InboxPage(
    List<Summary> conversations,
    @Nullable String next,
    boolean partial,
    List<Status> copies,
    List<Long> recencies) {

  /** The entries must be in order. */
  public static InboxPage of(List<Portion.Entry> entries, @Nullable String next, boolean partial) {
    return new InboxPage(
        entries.stream().map(Portion.Entry::summary).toList(),
        next,
        partial,
        entries.stream().map(Portion.Entry::copy).toList(),
        entries.stream().map(entry -> Place.recency(entry.rank())).toList());
  }
}
