/**
 * How a domain's nodes learn the map and hear of each other, with or without a copy of the root.
 */
package org.lattice.domain.members;
