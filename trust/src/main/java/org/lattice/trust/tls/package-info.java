/** The JDK key and trust managers for mutual TLS. */
@NullMarked
package org.lattice.trust.tls;

import org.jspecify.annotations.NullMarked;
