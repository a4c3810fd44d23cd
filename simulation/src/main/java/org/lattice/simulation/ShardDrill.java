package org.lattice.simulation;

import static com.google.common.base.Preconditions.checkState;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.lattice.simulation.User.FIRST_MESSAGE;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.lattice.client.ConversationListener;
import org.lattice.client.OpenConversation;
import org.lattice.document.Attributes;
import org.lattice.domain.shard.ShardMap;
import org.lattice.replication.ReplicaSettings;

/**
 * A made-up domain in shards, which types with its peers while its leaders keep handing over. A
 * node plays this once its own domain is large. A busy shard's new leader cannot keep up until its
 * code is optimised, so this runs far longer than the {@link FailoverDrill}, which only loads it.
 * It is the same every time, and nothing is kept. See journal/handing-over-warm.md.
 */
public final class ShardDrill {
  private static final String LARGE = "a.invalid";
  private static final List<String> DOMAINS = List.of(LARGE, "b.invalid", "c.invalid", "d.invalid");
  private static final List<String> PEOPLE =
      List.of(
          "ann@a.invalid",
          "bo@b.invalid",
          "cy@a.invalid",
          "di@c.invalid",
          "ed@a.invalid",
          "flo@d.invalid");

  private static final int PADS = 24;

  /** Each begins afresh, since all that is typed stays in memory. */
  private static final int PLAYS = 4;

  private static final int ACTS = 9;
  private static final int TICKS_PER_ACT = 60;
  private static final int KEYS_PER_TICK = 4;
  private static final int TICK_MILLIS = 6;

  private final Federation federation =
      Federation.of(
          0,
          new Federation.Options(
              settings -> settings, node -> ReplicaSettings.rehearsed(node, SimulatedDomain.NODES)),
          DOMAINS);
  private final SimulatedDomain large = federation.domain(LARGE);
  private final Random random = new Random(0);

  /** Each conversation, as those see it who have it open. */
  private final List<List<OpenConversation>> pads = new ArrayList<>();

  private ShardDrill() {}

  /** Takes about ten CPU-seconds. Returns whether everyone ended with the same text. */
  public static boolean play() {
    return IntStream.range(0, PLAYS).allMatch(_ -> new ShardDrill().playOnce());
  }

  private boolean playOnce() {
    prepare();
    for (int act = 0; act < ACTS; act++) {
      type();
      stepDown(act);
    }
    return loseANode();
  }

  private void prepare() {
    List<User> users = PEOPLE.stream().map(federation::user).toList();
    halve(ShardMap.ROOT);
    halve(1);
    halve(ShardMap.ROOT);
    for (int pad = 0; pad < PADS; pad++) {
      User creator = users.get(pad % users.size());
      // The others are members who do not look, and get its history later.
      List<User> viewers =
          Stream.of(pad + 1, pad + 2 + pad / users.size())
              .map(turn -> users.get(turn % users.size()))
              .toList();
      List<String> others = PEOPLE.stream().filter(who -> !who.equals(creator.address())).toList();
      List<OpenConversation> opened = new ArrayList<>();
      opened.add(creator.create("pad" + pad, "", others));
      viewers.forEach(
          viewer ->
              opened.add(
                  viewer.client().open(opened.getFirst().id(), new ConversationListener() {})));
      pads.add(opened);
    }
    federation.await(
        "all are open",
        () -> pads.stream().flatMap(List::stream).allMatch(OpenConversation::isEditable));
  }

  private void halve(int shard) {
    checkState(large.call(root -> root.operator().halve(shard)));
    federation.await("it is split", () -> large.leader().shards().map().pending() == null);
    federation.runFor(ofSeconds(1));
  }

  private void type() {
    for (int tick = 0; tick < TICKS_PER_ACT; tick++) {
      for (int left = random.nextInt(2 * KEYS_PER_TICK + 1); left > 0; left--) {
        // A few conversations get most.
        List<OpenConversation> pad = pads.get(random.nextInt(1 + random.nextInt(PADS)));
        edit(pad.get(random.nextInt(pad.size())));
      }
      federation.runFor(ofMillis(TICK_MILLIS));
    }
  }

  private void edit(OpenConversation pad) {
    int length = pad.document().length(FIRST_MESSAGE);
    int at = random.nextInt(length + 1);
    int kind = at < length ? random.nextInt(40) : Integer.MAX_VALUE;
    pad.edit(
        edit -> {
          switch (kind) {
            case 0 -> edit.format(FIRST_MESSAGE, at, 1, Attributes.of("bold", "1"));
            case 1 -> edit.insert(FIRST_MESSAGE, at, "pasted ".repeat(20));
            case 2, 3, 4, 5 -> edit.delete(FIRST_MESSAGE, at, 1);
            default -> edit.insert(FIRST_MESSAGE, at, "x");
          }
        });
    pad.endDelta();
  }

  /** Homes and hosted shards take turns, since each carries on while the other changes. */
  private void stepDown(int act) {
    for (SimulatedNode node : large.nodes()) {
      for (ShardMap.Shard shard : node.shards().map().shards()) {
        var copy = node.shards().copy(shard.number());
        if (copy != null && shard.keys().hasFollowed() == (act % 3 != 0)) {
          node.process().execute(copy.log()::stepDown);
        }
      }
    }
  }

  private boolean loseANode() {
    type();
    large.leader().kill();
    type();
    federation.runFor(ofSeconds(6)); // Until the stores have been written.
    return pads.stream().allMatch(pad -> pad.stream().map(User::text).distinct().count() == 1);
  }
}
