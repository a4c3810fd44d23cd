/**
 * The rows of accounts and tokens. {@link org.lattice.domain.account.AccountRows} reads them, and
 * {@link org.lattice.domain.account.AccountChange} makes every write.
 */
package org.lattice.domain.account;
