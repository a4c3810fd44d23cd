package org.lattice.domain.passage;

/** One direction of a passage. */
public interface Outlet<T> {
  void send(T message);

  /** So much waits that whatever can be put off should be. The rest is still taken. */
  default boolean isFull() {
    return false;
  }
}
