/** What every other part of the load tool may use. It uses none of them. */
package org.lattice.load.support;
