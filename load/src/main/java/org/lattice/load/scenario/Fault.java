package org.lattice.load.scenario;

/** Something done to the federation as a phase begins. */
public sealed interface Fault {
  static Hit add(int domain) {
    return new Hit(Blow.ADD, new Numbered(new Range(domain, domain)), Victim.LEADER);
  }

  /** A fault of some domains. */
  sealed interface OfDomains extends Fault {
    Target target();
  }

  /** Something done to nodes, or that one of them is asked to do. */
  record Hit(Blow blow, Target target, Victim victim) implements OfDomains {}

  record LinkDown(Target target, boolean hold) implements OfDomains {}

  record Heal(Target target) implements OfDomains {}

  record Restart(Target target, Disk disk) implements OfDomains {}

  record RelayRestart() implements Fault {}

  /** Kills the first relay that is still up, for good. */
  record RelayDown() implements Fault {}

  enum Blow {
    KILL,
    PAUSE,
    CUT,
    SPLIT,
    ADD,
    DRAIN,
    STOP,
    STARVE,
    HALF_SPEED,
    STEP_DOWN,
    UPGRADE,
    GO_BACK,
    FINISH_UPGRADE
  }

  enum Victim {
    ALL,
    LEADER,
    FOLLOWER,
    FIRST,
    SECOND,
    THIRD
  }

  enum Disk {
    SAME,
    EMPTY,
    OLD
  }

  /** The domains that a fault hits. */
  sealed interface Target {}

  record Numbered(Range domains) implements Target {}

  /** The host of a set's conversation 0. */
  record HostOf(int set) implements Target {}
}
