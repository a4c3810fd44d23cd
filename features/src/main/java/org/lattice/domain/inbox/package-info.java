/** What belongs to one account: its conversations by recency, search, and read marks. */
package org.lattice.domain.inbox;
