package org.lattice.domain;

import org.lattice.platform.RelayPort;

/** A relay that carries nothing. */
public final class NoRelay implements RelayPort {
  @Override
  public void send(String domain, byte[] frame) {}

  @Override
  public void claim(long term, Receiver receiver) {}

  @Override
  public void release() {}
}
