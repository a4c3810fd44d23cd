/** Erasing conversations: between domains, by age, and from each node's disk. */
package org.lattice.domain.erasure;
