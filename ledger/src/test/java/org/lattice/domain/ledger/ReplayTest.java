package org.lattice.domain.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lattice.document.Delta;
import org.lattice.document.Entry;
import org.lattice.document.Op;
import org.lattice.document.Refusal;
import org.lattice.document.Role;
import org.lattice.document.WriterId;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.domain.proto.LedgerProto.ConversationRow;
import org.lattice.domain.proto.LedgerProto.Order;
import org.lattice.domain.proto.LedgerProto.Round;
import org.lattice.domain.schedule.ScopedLoop;
import org.lattice.domain.setup.Settings;
import org.lattice.platform.Store;
import org.lattice.platform.simulated.MemoryStore;
import org.lattice.platform.simulated.Scheduler;
import org.lattice.protocol.Segment;
import org.lattice.protocol.Version;
import org.lattice.trust.Keyring;
import org.lattice.trust.testing.TestFederation;

/** A store may be left after any batch. Applying the log again must lead to the same tables. */
class ReplayTest {
  private static final String DOMAIN = "a.test";
  private static final long NOW = LedgerStory.NOW;
  private static final int ENTRIES = 60;
  private static final List<String> GUESTS = List.of("ann", "bob");
  private static final List<String> IDS = List.of("a.test/own", "b.test/one", "b.test/two");

  private final Keyring keyring = new TestFederation(1).keyring(DOMAIN);
  private final MemoryStore store = MemoryStore.opened();
  private final List<byte[]> log = new ArrayList<>();
  private final List<Written> written = new ArrayList<>();
  private long settledIndex;
  private long writers;

  private record Written(Store.Batch batch, long settledIndex) {}

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void everyTableEndsAlike(long seed) throws Refusal {
    live(new SplittableRandom(seed));
    Map<String, String> expected = tables(store);

    for (int kept = 0; kept < written.size(); kept++) {
      MemoryStore left = MemoryStore.opened();
      written.subList(0, kept).forEach(one -> left.write(one.batch()));
      Ledger restarted = ledger(left, written.get(kept).settledIndex());
      for (long index = restarted.appliedIndex(); index < log.size(); index++) {
        restarted.apply(index + 1, log.get((int) index));
      }
      restarted.cache().flushAll();

      assertThat(tables(left))
          .as("from a store with %s batches", kept)
          .containsExactlyInAnyOrderEntriesOf(expected);
    }
  }

  private void live(SplittableRandom random) throws Refusal {
    Ledger ledger = ledger(new Recorded(), 0);
    while (log.size() < ENTRIES) {
      Round.Builder round = Round.newBuilder().setFormat(Stored.FORMAT).setTimeMs(NOW);
      for (int more = random.nextInt(3); more >= 0; more--) {
        round.addCommands(draw(ledger, random));
      }
      log.add(round.build().toByteArray());
      ledger.apply(log.size(), log.getLast());
      if (random.nextInt(8) == 0) {
        ledger.cache().flushOldest();
      }
      if (random.nextInt(20) == 0) {
        settledIndex = ledger.cache().settledIndex();
      }
    }
    ledger.cache().flushAll();
  }

  private Command draw(Ledger ledger, SplittableRandom random) throws Refusal {
    ConversationCopy copy = ledger.conversation(IDS.get(random.nextInt(IDS.size())));
    String name = GUESTS.get(random.nextInt(GUESTS.size()));
    String guest = name + "@" + DOMAIN;
    if (log.isEmpty()) {
      return account("owner");
    }
    if (copy.version() == 0) {
      return edit(copy, new Op.SetParticipant(owner(copy), Role.OWNER));
    }
    return switch (random.nextInt(12)) {
      case 0 -> account(name);
      case 1 -> Stored.write(Blocks.row(guest, owner(copy), NOW));
      case 2 -> Stored.write(Stored.delete(Keys.BLOCKED.of(guest, owner(copy))));
      case 3 -> Stored.write(Stored.delete(Keys.DECLINED.of(copy.id(), guest)));
      case 4, 5, 6 -> edit(copy, new Op.SetParticipant(guest, Role.EDITOR));
      case 7, 8 -> edit(copy, new Op.RemoveParticipant(guest));
      default -> edit(copy, new Op.SetAttribute("title", "number " + writers));
    };
  }

  private static Command account(String name) {
    return Stored.write(
        List.of(Stored.put(Keys.ACCOUNT.of(name), ByteString.EMPTY), Invitations.created(name)));
  }

  private Command edit(ConversationCopy copy, Op op) throws Refusal {
    WriterId writer = new WriterId(owner(copy), ++writers);
    Delta delta = Delta.of(writer, 1, copy.version(), copy.hash(), ByteString.EMPTY, List.of(op));
    if (copy.hosted()) {
      Order.Builder order = Order.newBuilder().setDelta(delta.bytes()).setTimeMs(NOW);
      return Command.newBuilder().setConversation(copy.id()).setOrder(order).build();
    }
    Entry entry = Entry.of(delta, delta.ops(), NOW);
    Version version = new Version(copy.version() + 1, entry, entry.hashAfter(copy.hash()), null);
    Segment segment = new Segment(copy.id(), copy.hash(), List.of(version), null);
    return Appends.command(DOMAIN, segment, true, 0);
  }

  private static String owner(ConversationCopy copy) {
    return "owner@" + copy.host();
  }

  private Ledger ledger(Store on, long index) {
    Ledger ledger =
        new Ledger(
            Settings.of(DOMAIN, 0, List.of("ws://node0")),
            new ScopedLoop(new Scheduler(1).newProcess("node")),
            (_, _, _) -> {},
            on,
            keyring,
            _ -> {});
    ledger.open(index);
    return ledger;
  }

  /** Less how a node divides histories into blocks, and what it knows of their documents. */
  private static Map<String, String> tables(Store of) {
    Map<String, String> rows = new TreeMap<>();
    of.scan(
        new byte[] {1},
        new byte[] {-1},
        (key, value) -> {
          String name = ByteString.copyFrom(key).toStringUtf8() + HexFormat.of().formatHex(key);
          if (key[0] == Keys.CONVERSATION.of()[0]) {
            var row = Stored.parse(ConversationRow.parser(), value).toBuilder();
            rows.put(name, row.clearDocumentWeight().toString());
          } else if (key[0] != Keys.BLOCK.of()[0]) {
            rows.put(name, HexFormat.of().formatHex(value));
          }
          return true;
        });
    return rows;
  }

  private final class Recorded implements Store {
    @Override
    public byte @Nullable [] get(byte[] key) {
      return store.get(key);
    }

    @Override
    public void scan(byte[] from, byte[] to, Visitor visitor) {
      store.scan(from, to, visitor);
    }

    @Override
    public void write(Batch batch) {
      written.add(new Written(batch, settledIndex));
      store.write(batch);
    }
  }
}
