package org.lattice.document;

/**
 * A message without its text.
 *
 * @param parent 0 at the top level
 * @param timeMillis the host's time, or 0 while the message is unsaved
 * @param deleted whether someone deleted it; concurrent typing and replies outlive that
 */
public record MessageInfo(long id, long parent, String author, long timeMillis, boolean deleted) {}
