/**
 * Live cursors. They are never logged or stored, and any may be lost: their clients repeat them.
 *
 * <p>A cursor goes from its node's {@code Room} to that domain's leader, whose {@code Exchange}
 * passes it to the host's, and from there to every member's leader, nodes and rooms.
 */
package org.lattice.domain.presence;
