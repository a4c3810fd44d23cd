/** The leader's work for conversations that other domains host. */
package org.lattice.domain.follow;
