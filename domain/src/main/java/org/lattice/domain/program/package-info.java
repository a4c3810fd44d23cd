/** Reading, writing and following conversations by single calls, for those who hold no document. */
package org.lattice.domain.program;
