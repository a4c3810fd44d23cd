/** Histories, honest or not, for the tests of every module. */
package org.lattice.protocol.testing;
