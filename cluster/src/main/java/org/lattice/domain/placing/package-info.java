/** Which nodes a domain has, and where its shards' copies and leaders are. It runs at the root. */
package org.lattice.domain.placing;
