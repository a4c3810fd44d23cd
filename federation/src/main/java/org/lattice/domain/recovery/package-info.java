/** How a restored host gets its own history back from its followers, and chooses a branch. */
package org.lattice.domain.recovery;
