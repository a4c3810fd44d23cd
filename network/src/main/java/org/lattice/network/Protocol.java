package org.lattice.network;

/**
 * What a kind of connection speaks, and its limits.
 *
 * @param name with its version, such as {@code lattice-relay/1}; both ends must give the same
 * @param maxFrameBytes a peer that announces a longer frame is disconnected
 * @param maxQueuedBytes frames are dropped while this much waits for the socket
 */
public record Protocol(String name, int maxFrameBytes, long maxQueuedBytes) {}
