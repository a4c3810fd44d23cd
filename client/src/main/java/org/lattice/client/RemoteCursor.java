package org.lattice.client;

import org.lattice.document.WriterId;

/**
 * Another writer's selection, in visible positions.
 *
 * @param message 0 if the writer is present but in no message
 * @param head the end with the caret
 */
public record RemoteCursor(WriterId writer, long message, int anchor, int head) {}
