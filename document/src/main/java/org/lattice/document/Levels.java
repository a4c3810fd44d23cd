package org.lattice.document;

import com.google.protobuf.ByteString;
import java.util.List;

/**
 * Rule levels. Followers repeat their host's checks, so a conversation can move to new rules only
 * once its members' releases know them. The rules of a released level never change.
 *
 * <p>{@link Document#level} says which rules hold. It only rises: an editor makes a {@link
 * LevelWish}, and the host grants that with a <i>raise</i>, in the name of its server.
 */
public final class Levels {
  /** That of every conversation at first, and of releases up to 0.5.0. */
  public static final int FIRST = 1;

  /** Came with release 0.6.0. */
  public static final int SECOND = 2;

  /** The highest that this release can follow. */
  public static final int NEWEST = SECOND;

  /** The attribute that a raise sets. */
  public static final String RULES = "rules";

  private Levels() {}

  /** The host's delta that takes a conversation to its next level. */
  public static Delta raise(Conversation conversation) {
    String id = conversation.id();
    int level = conversation.level() + 1;
    WriterId writer = new WriterId(Names.serverOf(Names.hostOf(id)), level);
    return Delta.of(writer, 1, 0, Conversation.firstHash(id), ByteString.EMPTY, raiseOps(level));
  }

  /** Refuses what the conversation would refuse after a raise too, and changes nothing. */
  public static void checkBeforeRaising(Conversation conversation, Delta delta) throws Refusal {
    new Draft(conversation, delta, 0).checkAllButLevel();
  }

  /** Release 0.5.0 can read these, and refuses them. So they stop only their own conversation. */
  static List<Op> raiseOps(int level) {
    return List.of(
        new Op.SetAttribute(LevelWish.KEY, ""),
        new Op.SetAttribute(RULES, Integer.toString(level)));
  }

  /** Whether a version is a raise, if it is valid. The attribute alone proves nothing. */
  public static boolean isRaise(String author, List<Op> ops) {
    return !ops.isEmpty()
        && ops.getLast() instanceof Op.SetAttribute set
        && set.key().equals(RULES)
        && Names.isServer(author);
  }

  public static boolean isRaise(Delta delta) {
    return isRaise(delta.writer().author(), delta.ops());
  }

  /**
   * The lowest level whose releases can parse these. An older one drops a whole packet that has
   * them, and stops at a log entry that has.
   */
  public static int toRead(List<Op> ops) {
    for (int i = 0; i < ops.size(); i++) {
      Op op = ops.get(i);
      if (isOutdatedStanding(op)
          || (op instanceof Op.SetAttribute set && Controls.isKey(set.key()))
          || (op instanceof Op.SetParticipant given && given.role() == Role.CONTRIBUTOR)
          || isOfGroup(op)) {
        return SECOND;
      }
    }
    return FIRST;
  }

  private static boolean isOfGroup(Op op) {
    return (op instanceof Op.SetParticipant given && Group.is(given.address()))
        || (op instanceof Op.RemoveParticipant removal && Group.is(removal.address()))
        || (op instanceof Op.SetStanding stated && Group.is(stated.address()));
  }

  static boolean isOutdatedStanding(Op op) {
    return op instanceof Op.SetStanding set && set.standing() == Standing.OUTDATED;
  }

  /** On the wire and in rows, the first level is left out. */
  public static int toField(int level) {
    return level == FIRST ? 0 : level;
  }

  public static int ofField(int field) {
    return Math.max(FIRST, field);
  }
}
