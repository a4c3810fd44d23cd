/** Whether this domain's copy of a conversation is current, and waiting until it is. */
package org.lattice.domain.current;
