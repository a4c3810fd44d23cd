/** The state that all nodes derive from the replicated log. */
package org.lattice.domain.ledger;
