/** What only the leader does, wired together for one term. */
package org.lattice.domain.lead;
