package org.lattice.domain.inbox;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.lattice.protocol.proto.ClientProto.Status;

/**
 * A page may be short, even empty. Only one without {@code next} is the last.
 *
 * @param partial whether the inbox is too large, so that no page has its least recent conversations
 * @param copies how each conversation's copy stands, in the same order
 */
public record InboxPage(
    List<Summary> conversations, @Nullable String next, boolean partial, List<Status> copies) {}
