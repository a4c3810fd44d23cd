/** Finds the traced deltas in what a server passes on. */
package org.lattice.domain.tracing;
