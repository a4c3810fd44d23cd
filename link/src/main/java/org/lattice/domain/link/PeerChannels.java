package org.lattice.domain.link;

/** A host's ways to all of its peers, which share this domain's one link to the relay. */
public interface PeerChannels {
  PeerChannel to(String peer);

  /** See {@link PacedSender#isThin}. */
  boolean isThin();

  /** See {@link PacedSender#hasRoom}. */
  boolean hasPacedRoom();
}
