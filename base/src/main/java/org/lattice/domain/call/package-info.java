/** Answers that take time: those that wait for a commit, or are worked out in steps. */
package org.lattice.domain.call;
