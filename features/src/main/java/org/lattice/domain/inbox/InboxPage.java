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
 */
public record InboxPage(
    List<Summary> conversations, @Nullable String next, boolean partial, List<Status> copies) {}
