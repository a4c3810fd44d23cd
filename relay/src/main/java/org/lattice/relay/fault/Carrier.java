package org.lattice.relay.fault;

/** Takes one copy of a parcel to the receiver's link, where it is due at the given time. */
public interface Carrier {
  void carry(Parcel parcel, long arrivalNanos);
}
