package org.lattice.document;

/** Visible text that shares its attributes. */
public record Span(String text, Attributes attributes) {}
