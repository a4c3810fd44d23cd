package org.lattice.platform.simulated;

import org.lattice.platform.RelayPort;
import org.lattice.platform.Senders;

/** A relay that carries nothing. */
public final class NoRelay implements RelayPort {
  @Override
  public void send(String domain, byte[] frame) {}

  @Override
  public void claim(Senders senders, long term, Receiver receiver) {}

  @Override
  public void release(Receiver receiver) {}
}
