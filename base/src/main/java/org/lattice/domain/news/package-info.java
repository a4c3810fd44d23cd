/** What a shard tells a gateway about inboxes. */
package org.lattice.domain.news;
