package org.lattice.node.api;

import org.junit.jupiter.api.BeforeAll;

/** The same, in domains of three shards. */
class SplitNewcomersTest extends NewcomersTest {
  @BeforeAll
  static void split() throws Exception {
    splitTwice(a);
    splitTwice(b);
  }
}
