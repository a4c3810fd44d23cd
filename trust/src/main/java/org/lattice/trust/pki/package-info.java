/** X.509: issuing certificates and revocation lists, and checking chains. */
@NullMarked
package org.lattice.trust.pki;

import org.jspecify.annotations.NullMarked;
