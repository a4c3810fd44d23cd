package org.lattice.node.api;

import org.junit.jupiter.api.BeforeAll;

/** The same calls, in domains of three shards. */
class SplitTokenApiTest extends TokenApiTest {
  @BeforeAll
  static void split() throws Exception {
    splitTwice(a);
    splitTwice(b);
  }
}
