package org.lattice.domain.ledger;

import java.util.List;
import org.lattice.document.Entry;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.domain.proto.LedgerProto.Round;
import org.lattice.domain.schedule.ScopedLoop;
import org.lattice.domain.setup.Settings;
import org.lattice.platform.simulated.MemoryStore;
import org.lattice.platform.simulated.Scheduler;
import org.lattice.protocol.Segment;
import org.lattice.protocol.Version;
import org.lattice.trust.testing.TestFederation;

/** A ledger alone, which a test gives log entries of any format. */
abstract class LedgerStory {
  static final long NOW = 1_800_000_000_000L;

  final MemoryStore store = MemoryStore.opened();
  private final TestFederation trust = new TestFederation(1);

  Ledger ledger(String domain) {
    return new Ledger(
        Settings.of(domain, 0, List.of("ws://node0")),
        new ScopedLoop(new Scheduler(1).newProcess("node")),
        (_, _, _) -> {},
        store,
        trust.keyring(domain),
        _ -> {});
  }

  static void append(Ledger ledger, int format, ConversationCopy copy, Entry entry) {
    Version version = new Version(copy.version() + 1, entry, entry.hashAfter(copy.hash()), null);
    Segment segment = new Segment(copy.id(), copy.hash(), List.of(version), null);
    apply(ledger, format, Appends.command(ledger.domain(), segment, true, 0).toBuilder());
  }

  static void apply(Ledger ledger, int format, Command.Builder command) {
    Round round = Round.newBuilder().setFormat(format).setTimeMs(NOW).addCommands(command).build();
    ledger.apply(ledger.appliedIndex() + 1, round.toByteArray());
  }
}
