package org.lattice.document;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;

/**
 * The two deltas by which a host erases messages, from {@linkplain Levels#SECOND rule level 2}. The
 * <i>salt</i> is random and is erased with them, so that no later hash confirms a guess at their
 * text. The <i>mark</i> deletes them, and ends a span of {@link ErasedMessages}.
 */
public final class ErasureMark {
  /** In one mark. */
  public static final int MOST_MESSAGES = 2000;

  /** Begins a salt's key. A blank salt clears this very attribute, so nobody may set it. */
  public static final String SALT = "erase.";

  static final Op NO_SALT = new Op.SetAttribute(SALT, "");
  private static final Op END = new Op.SetAttribute("erased", "");

  private ErasureMark() {}

  /** The writer must be new, and {@code random} have at most 29 bytes. */
  public static Delta salt(Conversation conversation, long writer, ByteString random) {
    String key = SALT + HexFormat.of().formatHex(random.toByteArray());
    return delta(conversation, writer, List.of(new Op.SetAttribute(key, "")));
  }

  /** Comes before the salt where an earlier release has let someone set {@link #SALT}. */
  public static Delta clearing(Conversation conversation) {
    return delta(conversation, Limits.MAX_INTEGER - conversation.version(), List.of(NO_SALT));
  }

  /** The messages must exist. */
  public static Delta mark(Conversation conversation, List<Long> messages) {
    long writer = Limits.MAX_INTEGER - conversation.version();
    return delta(conversation, writer, ops(conversation, messages));
  }

  /** Whether a delta is a mark, if it is valid. Cheap for a keystroke. */
  public static boolean is(Delta delta) {
    return END.equals(delta.ops().getLast()) && Names.isServer(delta.writer().author());
  }

  /** Whether it has been erased, and nothing typed into it since. */
  public static boolean isErased(Conversation conversation, long message) {
    long through = conversation.erased().through(message);
    return through > 0 && through >= conversation.get(message).items.newest();
  }

  /** As many of the first of these messages as one mark can delete. */
  public static List<Long> fitting(Conversation conversation, List<Long> messages) {
    int count = 0;
    long items = 0;
    for (; count < Math.min(messages.size(), MOST_MESSAGES); count++) {
      items += conversation.get(messages.get(count)).items.size();
      if (items > Limits.TOUCHED_ITEMS) {
        break;
      }
    }
    return messages.subList(0, count);
  }

  /** What would be erased after a mark of these messages that follows a version. */
  public static ErasedMessages after(Conversation conversation, List<Long> messages, long version)
      throws Refusal {
    return after(conversation, conversation.erased(), messages, version);
  }

  static ErasedMessages after(
      Conversation conversation, ErasedMessages before, List<Long> messages, long version)
      throws Refusal {
    long first = version;
    for (long id : messages) {
      long erased = before.through(id);
      for (Leaf leaf : conversation.get(id).items.leaves()) {
        for (int i = 0; i < leaf.size; i++) {
          first = leaf.version(i) > erased ? Math.min(first, leaf.version(i)) : first;
        }
      }
    }
    ErasedMessages erased = before.with(first - 1, version, messages);
    if (!erased.isSound()) {
      throw new Refusal(
          Refusal.TOO_LARGE,
          "A conversation can have at most %d messages erased, from %d versions in %d spans."
              .formatted(
                  ErasedMessages.MOST_MESSAGES,
                  ErasedMessages.MOST_VERSIONS,
                  ErasedMessages.MOST_SPANS));
    }
    return erased;
  }

  static boolean isSalt(Op op) {
    return op instanceof Op.SetAttribute set && set.key().startsWith(SALT) && set.value().isEmpty();
  }

  /** What is erased once the host's mark is applied. It must leave nothing of its messages. */
  static ErasedMessages check(Conversation conversation, Delta mark) throws Refusal {
    List<Long> messages = new ArrayList<>();
    for (Op op : mark.ops()) {
      if (op instanceof Op.DeleteMessage(long id) && conversation.find(id) != null) {
        messages.add(id);
      }
    }
    if (messages.size() > MOST_MESSAGES
        || mark.baseVersion() != conversation.version()
        || !mark.ops().equals(ops(conversation, messages))) {
      throw new Refusal(Refusal.FORBIDDEN, "An erasure must delete all of its messages.");
    }
    return after(conversation, messages, conversation.version());
  }

  private static List<Op> ops(Conversation conversation, List<Long> messages) {
    List<Op> ops = new ArrayList<>();
    for (long id : messages) {
      ItemTree items = conversation.get(id).items;
      if (items.live() > 0) {
        ops.add(new Op.Edit(id, List.of(new Step.Delete(0, items.size()))));
      }
      ops.add(new Op.DeleteMessage(id));
    }
    ops.add(END);
    return ops;
  }

  /** Each has a writer of its own, so that no link leads from the mark to the salt. */
  private static Delta delta(Conversation conversation, long id, List<Op> ops) {
    long version = conversation.version();
    String server = Names.serverOf(Names.hostOf(conversation.id()));
    WriterId writer = new WriterId(server, id);
    return Delta.of(writer, 1, version, conversation.hash(), ByteString.EMPTY, ops);
  }
}
