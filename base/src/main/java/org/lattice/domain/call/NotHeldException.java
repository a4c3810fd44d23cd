package org.lattice.domain.call;

/**
 * A shard was asked about a conversation that is another's. It must give no answer: that it holds
 * nothing of it would pass for a conversation that does not exist.
 */
public final class NotHeldException extends UnavailableException {
  public NotHeldException() {
    super("that conversation is in another shard");
  }
}
