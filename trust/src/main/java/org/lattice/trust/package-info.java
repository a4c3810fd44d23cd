/** Keys, certificates, batch signatures and sealed frames. */
package org.lattice.trust;
