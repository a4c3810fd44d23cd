/** Sealed packets to and from one peer: measuring, redundancy, probing and pacing. */
package org.lattice.domain.link;
