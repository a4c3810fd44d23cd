package org.lattice.client;

import static com.google.common.base.Preconditions.checkArgument;

import org.lattice.document.Names;

/** An account's {@code name@domain} and a token that its server issued. */
public record Credentials(String address, String token) {
  public Credentials {
    checkArgument(Names.isAddress(address), "not a lower-case name@domain: %s", address);
  }

  /** Leaves out the token, so that it cannot reach a log. */
  @Override
  public String toString() {
    return address;
  }
}
