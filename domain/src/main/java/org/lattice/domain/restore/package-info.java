/**
 * Keeps a restore from giving back access. There is one rule: what any old data shows to have ended
 * stays ended, unless something proves that it began again later. The only proof is {@link
 * org.lattice.domain.restore.Coverages coverage}. No clock is read, and no epochs are put in order.
 */
package org.lattice.domain.restore;
