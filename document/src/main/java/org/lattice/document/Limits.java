package org.lattice.document;

/**
 * The limits of a conversation. They are part of the protocol: a follower repeats the host's
 * checks, so every server must use the same values.
 */
public final class Limits {
  /** Ids, numbers and times are at most this, so that JavaScript holds them exactly. */
  public static final long MAX_INTEGER = (1L << 53) - 1;

  /** An encoded delta. Clients split larger pastes. */
  public static final int DELTA_BYTES = 256 << 10;

  /** An encoded entry. Rebasing splits a range around concurrent inserts, so it can grow. */
  public static final int ENTRY_BYTES = 1 << 20;

  /** The items that one delta deletes or formats, summed over its steps. */
  public static final int TOUCHED_ITEMS = 8_000_000;

  /**
   * The attributes that one delta's formats merge: for each item, the weight of its own and of the
   * format's. With {@link #TOUCHED_ITEMS}, this bounds the time that a delta can take.
   */
  public static final long MERGED_ATTRIBUTE_BYTES = 256L << 20;

  /** The items of one message, deleted ones included. */
  public static final int MESSAGE_ITEMS = 4_000_000;

  public static final int MESSAGES = 200_000;
  public static final int REPLY_DEPTH = 10_000;
  public static final int PARTICIPANTS = 50_000;

  /** Past either of these, a new writer may only tidy up. See {@link WriterLimit}. */
  public static final int WRITERS = 6_000_000;

  public static final int WRITERS_PER_AUTHOR = 4_000_000;

  /** In release 0.1.0. It still decides what that release logged. */
  static final int FIRST_RELEASE_WRITERS = 1_000_000;

  public static final int VERSIONS = 2_000_000_000;

  /** The attributes of one step, and of the conversation itself. */
  public static final int ATTRIBUTES = 64;

  /** A conversation's {@link Controls}, besides its other attributes. */
  public static final int CONTROLS = 1024;

  /**
   * The characters of an address in a ban. Release 0.6.0 cannot replay a longer one, and may follow
   * any conversation of rule level 2.
   */
  public static final int BANNED_ADDRESS = 122;

  /** In one conversation. */
  public static final int GROUPS_OF_A_DOMAIN = 32;

  public static final int ATTRIBUTE_KEY_BYTES = 64;
  public static final int ATTRIBUTE_VALUE_BYTES = 8 << 10;

  /** All messages together, counted with the three weights below. */
  public static final long CONVERSATION_BYTES = 192L << 20;

  public static final int MESSAGE_WEIGHT = 256;
  public static final int ITEM_WEIGHT = 16;

  /** For each attribute of each live item, on top of its key and value. */
  static final int ATTRIBUTE_WEIGHT = 8;

  private Limits() {}
}
