/**
 * Takes from old data what a restored backup lacks. {@link org.lattice.domain.restore.Fates} says
 * what becomes of each table. Histories are taken whole, where they continue the domain's. For the
 * rest there is one rule: what any old data shows to have ended stays ended, unless something
 * proves that it began again later. The only proof is {@link org.lattice.domain.restore.Coverages
 * coverage}. No clock is read, and no epochs are put in order.
 */
package org.lattice.domain.restore;
