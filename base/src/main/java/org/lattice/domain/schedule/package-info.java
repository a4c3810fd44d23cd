/** Ways to share one thread: rate limits, rounds and background work. */
package org.lattice.domain.schedule;
