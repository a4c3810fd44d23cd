package org.lattice.document;

/** One open editor of an author. It numbers its deltas 1, 2, 3. */
public record WriterId(String author, long id) {}
