package org.lattice.domain.inbox;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A page may be short, even empty. Only one without {@code next} is the last. */
public record InboxPage(List<Summary> conversations, @Nullable String next) {}
