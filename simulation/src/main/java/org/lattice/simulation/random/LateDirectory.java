package org.lattice.simulation.random;

import org.lattice.trust.testing.TestFederation;

/** A domain that is restored on new machines learns only after its start whom it trusts. */
record LateDirectory(World world, Dice dice) {
  void begin() {
    world.domains().forEach(domain -> domain.beforeEachRestore(() -> forget(domain.name())));
  }

  private void forget(String domain) {
    TestFederation trust = world.federation().trust();
    world.tally().add("restores before the directory is read", 1);
    trust.forgetDirectory(domain);
    world.after(
        dice.millis(1000, 30_000),
        () -> {
          world.trace().add(() -> domain + " reads the directory");
          trust.readDirectory(domain);
        });
  }
}
