/** How a node's memory is divided among its uses, and each use among accounts. */
package org.lattice.domain.budget;
