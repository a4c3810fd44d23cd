package org.lattice.simulation;

import static java.util.Collections.nCopies;
import static java.util.stream.Collectors.toMap;
import static org.lattice.simulation.User.FIRST_MESSAGE;

import com.google.common.base.Utf8;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.lattice.document.Attributes;
import org.lattice.document.Controls;
import org.lattice.document.Conversation;
import org.lattice.document.Limits;
import org.lattice.document.Op;
import org.lattice.document.Ops;
import org.lattice.document.Role;
import org.lattice.document.Step;
import org.lattice.document.proto.DocumentProto;

/**
 * Each takes a new conversation, of two owners and the text ">", to one of the limits that
 * docs/documents.md states, and tries to take it one step further. The limits on writers and
 * versions take millions of deltas, and have tests in the document module.
 */
enum Edge {
  DELTA_BYTES {
    @Override
    void play(Player player) {
      player.saves(List.of(insert("x".repeat(player.longestText()), Attributes.NONE)));
      player.isMalformed(insert("x".repeat(player.longestText() + 1), Attributes.NONE));
    }
  },
  KEY_AND_VALUE_BYTES {
    @Override
    void play(Player player) {
      String key = "k".repeat(Limits.ATTRIBUTE_KEY_BYTES);
      String letter = List.of("x", "é", "😀", "\0").get(player.random().nextInt(4));
      String value = letter.repeat(Limits.ATTRIBUTE_VALUE_BYTES / Player.bytes(letter));
      player.saves(
          List.of(new Op.SetAttribute(key, value), insert("x", Attributes.of(key, value))));
      player.isMalformed(setting(key + "k", "1"));
      player.isMalformed(setting(key, value + "x"));
    }
  },
  ATTRIBUTES_OF_A_STEP {
    @Override
    void play(Player player) {
      Op most = insert("x", numbered("a", Limits.ATTRIBUTES, "1"));
      player.saves(List.of(most, format(1, numbered("b", Limits.ATTRIBUTES, "1"))));
      DocumentProto.Op.Builder more = Ops.encode(most).toBuilder();
      more.getEditBuilder()
          .getStepsBuilder(0)
          .getInsertBuilder()
          .addAttributesBuilder()
          .setKey("z")
          .setValue("1");
      player.isMalformed(more.build());
    }
  },
  ATTRIBUTES_OF_A_CONVERSATION {
    @Override
    void play(Player player) {
      int room = Limits.ATTRIBUTES - player.read(it -> it.attributes().size());
      String value = "v".repeat(player.random().nextInt(1, Limits.ATTRIBUTE_VALUE_BYTES));
      player.savesAll(each(room, n -> new Op.SetAttribute("k" + n, value)), 16);
      player.isTooLarge(List.of(new Op.SetAttribute("more", "1")));
    }
  },
  CONTROLS {
    @Override
    void play(Player player) {
      player.savesAll(
          each(
              Limits.CONTROLS,
              n ->
                  player.random().nextBoolean()
                      ? Controls.lock(Limits.MAX_INTEGER - n, true)
                      : Controls.ban(address(n, Limits.BANNED_ADDRESS), true)),
          512);
      player.isTooLarge(List.of(Controls.lock(FIRST_MESSAGE, true)));
    }
  },
  ADDRESSES {
    @Override
    void play(Player player) {
      int longest = 318;
      player.saves(
          List.of(
              Controls.ban(address(0, Limits.BANNED_ADDRESS), true),
              new Op.SetParticipant(address(1, longest), Role.OWNER)));
      int other = player.random().nextInt(Limits.BANNED_ADDRESS + 1, longest);
      for (int length : List.of(Limits.BANNED_ADDRESS + 1, other, longest)) {
        player.isTooLarge(List.of(Controls.ban(address(2, length), player.random().nextBoolean())));
      }
      player.isMalformed(setting("!ban." + address(3, longest + 1), "1"));
    }
  },
  GROUPS {
    @Override
    void play(Player player) {
      IntFunction<Op> group = n -> new Op.SetParticipant("_g." + address(n, 100), Role.READER);
      player.saves(each(Limits.GROUPS_OF_A_DOMAIN, group));
      player.isTooLarge(List.of(group.apply(Limits.GROUPS_OF_A_DOMAIN)));
    }
  },
  PARTICIPANTS {
    @Override
    void play(Player player) {
      IntFunction<Op> reader = n -> new Op.SetParticipant("p" + n + "@z.test", Role.READER);
      player.savesAll(each(Limits.PARTICIPANTS - 2, reader), 10_000);
      player.isTooLarge(List.of(reader.apply(Limits.PARTICIPANTS)));
    }
  },
  REPLY_DEPTH {
    @Override
    void play(Player player) {
      IntFunction<Op> reply = n -> new Op.AddMessage(FIRST_MESSAGE + n + 1, FIRST_MESSAGE + n);
      player.savesAll(each(Limits.REPLY_DEPTH - 1, reply), player.random().nextInt(2000, 10_000));
      player.isTooLarge(List.of(reply.apply(Limits.REPLY_DEPTH - 1)));
    }
  },
  MESSAGES {
    @Override
    void play(Player player) {
      IntFunction<Op> message = n -> new Op.AddMessage(FIRST_MESSAGE + n + 1, 0);
      player.savesAll(each(Limits.MESSAGES - 1, message), 25_000);
      player.isTooLarge(List.of(message.apply(Limits.MESSAGES)));
    }
  },
  MESSAGE_ITEMS_AND_TOUCHED_ITEMS {
    @Override
    void play(Player player) {
      fill(player, Limits.MESSAGE_ITEMS);
      player.isTooLarge(List.of(insert("x", Attributes.NONE)));
      List<Op> most =
          nCopies(Limits.TOUCHED_ITEMS / Limits.MESSAGE_ITEMS, delete(Limits.MESSAGE_ITEMS));
      List<Op> more = new ArrayList<>(most);
      more.add(delete(1));
      player.isTooLarge(more);
      player.saves(most);
    }
  },
  MERGED_ATTRIBUTE_BYTES {
    @Override
    void play(Player player) {
      // Each removal of an attribute that no item has merges 64 bytes.
      int items = 1 << 16;
      Op removal = format(items, Attributes.of("k".repeat(56), ""));
      int most = (int) (Limits.MERGED_ATTRIBUTE_BYTES / 64 / items);
      fill(player, items);
      player.saves(nCopies(most, removal));
      player.saves(List.of(format(1, Attributes.of("b", "1"))));
      player.isTooLarge(nCopies(most, removal));
    }
  },
  ENTRY_BYTES {
    @Override
    void play(Player player) {
      // Rebasing repeats a format's attributes between each two letters that it had not seen.
      int gaps = Limits.ENTRY_BYTES / 8000;
      fill(player, 2 * gaps);
      long before = player.read(Conversation::version);
      Step between = new Step.Insert(1, "y", Attributes.NONE);
      player.saves(List.of(new Op.Edit(FIRST_MESSAGE, nCopies(2 * gaps - 1, between))));
      Attributes link = Attributes.of("link", "x".repeat(7980));
      player.isTooLargeOn(before, List.of(format(gaps, link)));
      player.savesOn(before, List.of(format(gaps - 1, link)));
    }
  },
  CONVERSATION_BYTES {
    @Override
    void play(Player player) {
      long room = Limits.CONVERSATION_BYTES - Limits.MESSAGE_WEIGHT - Limits.ITEM_WEIGHT;
      int heavy = 4096;
      Attributes link = Attributes.of("link", "x".repeat(heavy - Limits.ITEM_WEIGHT - 12));
      player.saves(
          List.of(
              insert("x".repeat((int) (room / heavy)), link),
              insert("x".repeat((int) (room % heavy) / Limits.ITEM_WEIGHT), Attributes.NONE)));
      player.isTooLarge(List.of(insert("x", Attributes.NONE)));
    }
  };

  /** Submits deltas to one conversation, and asserts their answers. */
  interface Player {
    static int bytes(String text) {
      return Utf8.encodedLength(text);
    }

    RandomGenerator random();

    <T> T read(Function<Conversation, T> reader);

    /** The most ASCII that the next delta can insert. */
    int longestText();

    void savesOn(long base, List<Op> ops);

    void isTooLargeOn(long base, List<Op> ops);

    void isMalformed(DocumentProto.Op op);

    default void isMalformed(Op op) {
      isMalformed(Ops.encode(op));
    }

    default void saves(List<Op> ops) {
      savesOn(read(Conversation::version), ops);
    }

    default void savesAll(List<Op> ops, int atOnce) {
      Lists.partition(ops, atOnce).forEach(this::saves);
    }

    default void isTooLarge(List<Op> ops) {
      isTooLargeOn(read(Conversation::version), ops);
    }
  }

  abstract void play(Player player);

  static Op insert(String text, Attributes attributes) {
    return new Op.Edit(FIRST_MESSAGE, List.of(new Step.Insert(0, text, attributes)));
  }

  private static void fill(Player player, int items) {
    for (int left = items - 1, next; left > 0; left -= next) {
      next = Math.min(left, player.random().nextInt(200_000, 260_000));
      player.saves(List.of(insert("x".repeat(next), Attributes.NONE)));
    }
  }

  private static Op format(int items, Attributes attributes) {
    return new Op.Edit(FIRST_MESSAGE, List.of(new Step.Format(0, items, attributes)));
  }

  private static Op delete(int items) {
    return new Op.Edit(FIRST_MESSAGE, List.of(new Step.Delete(0, items)));
  }

  private static DocumentProto.Op setting(String key, String value) {
    DocumentProto.Op.Builder op = DocumentProto.Op.newBuilder();
    op.getSetAttributeBuilder().setKey(key).setValue(value);
    return op.build();
  }

  private static Attributes numbered(String prefix, int count, String value) {
    return Attributes.of(
        IntStream.range(0, count).boxed().collect(toMap(n -> prefix + n, _ -> value)));
  }

  private static List<Op> each(int count, IntFunction<Op> op) {
    return IntStream.range(0, count).mapToObj(op).toList();
  }

  private static String address(int number, int length) {
    String domain = ("d".repeat(49) + ".").repeat(6).substring(0, length - 66) + "x";
    return "%064d@%s".formatted(number, domain);
  }
}
