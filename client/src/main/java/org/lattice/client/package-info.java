/** The Java client library. */
package org.lattice.client;
