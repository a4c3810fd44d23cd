/**
 * Clients' connections. They outlive any shard, and pass each message to the one that it is for.
 */
package org.lattice.domain.gateway;
