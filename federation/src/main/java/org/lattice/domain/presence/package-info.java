/**
 * Who is present in a conversation, and their cursors. They are never logged or stored.
 *
 * <p>Each node's {@code Room} reports its own viewers to the leader's {@code Circle}, which
 * exchanges lists with the host or the members, and gives the nodes the sum. Every list is whole,
 * and has at most 32 cursors and a count of the rest. It is sent when it changes, and renewed
 * rarely.
 *
 * <p>Release 0.5.0 knows only single cursors, which last for 12 s. Whoever has not shown that it
 * knows lists gets them every 4 s, and can read them as such cursors.
 */
package org.lattice.domain.presence;
