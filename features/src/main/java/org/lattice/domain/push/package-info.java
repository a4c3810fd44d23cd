/** Web Push: browsers' subscriptions, and which mentions go to them. */
package org.lattice.domain.push;
