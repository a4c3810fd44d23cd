/** Lucene: its files, and the form in which it holds text. */
package org.lattice.domain.index;
