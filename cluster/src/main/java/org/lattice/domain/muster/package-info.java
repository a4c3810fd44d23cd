/**
 * A restore or an override can take one shard back and leave the others where they were. Such a
 * shard is <i>mustered</i> before it serves or leads: its keys are held against the map, and its
 * accounts against the others'. See journal/a-shard-that-goes-back.md.
 */
package org.lattice.domain.muster;
