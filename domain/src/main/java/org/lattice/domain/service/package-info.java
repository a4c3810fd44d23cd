/** Everything that a node builds on its store, wired together. */
package org.lattice.domain.service;
