/** The bytes of files: into the log in chunks, out of the store, and between domains. */
package org.lattice.domain.files;
