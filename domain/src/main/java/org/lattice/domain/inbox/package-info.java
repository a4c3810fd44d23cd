/** What belongs to one account: its conversations by recency, search, and its refused text. */
package org.lattice.domain.inbox;
