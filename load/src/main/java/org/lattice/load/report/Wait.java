package org.lattice.load.report;

/** The parts of a keystroke's way, in order. Each ends where the next begins. */
public enum Wait {
  SCHEDULE("the load tool's lag, or the document loading"),
  CLIENT("in the client: throttled, or not connected"),
  RESENT("until sent again: reconnecting, or deferred"),
  TO_GATEWAY("socket, until the gateway has read it"),
  TO_SHARD("gateway to shard"),
  TO_LEADER("shard to its leader"),
  OUTBOX("waiting to be submitted"),
  SIGN_SUBMISSION("waiting for the submission's signature"),
  RELAY_TO_HOST("relay to the host, with repairs"),
  HOST_PACKETS("host: packet queue"),
  HOST_INTAKE("host: checked and lined up, through a home if any"),
  HOST_ROUND("host: waiting for a round"),
  HOST_COMMIT("host: commit and apply"),
  SIGN_HEAD("host: signing the head"),
  FEED("host: history feed"),
  INNER_LINK("host: inner link to the home"),
  HOME("host: home, until sent"),
  RELAY_TO_FOLLOWER("relay to the follower, with repairs"),
  FOLLOWER_PACKETS("follower: packet queue"),
  FOLLOWER_ROUND("follower: waiting for a gap to fill, or a round"),
  FOLLOWER_COMMIT("follower: commit and apply"),
  SHOW("checking and showing"),
  TO_VIEWERS_GATEWAY("shard to gateway"),
  WRITE("gateway: waiting to write"),
  TO_CLIENT("socket, until the client has applied it"),
  NOT_LIVE("not sent live: reconnecting, or resuming");

  final String words;

  Wait(String words) {
    this.words = words;
  }

  boolean isRelay() {
    return this == RELAY_TO_HOST || this == RELAY_TO_FOLLOWER;
  }
}
