/** Ways to share one thread: alarms, rounds and background work. */
package org.lattice.domain.schedule;
