/** What clients open, see and submit in one shard. */
package org.lattice.domain.session;
