/** Tells conversations which of their participants have nobody behind them. */
package org.lattice.domain.standing;
