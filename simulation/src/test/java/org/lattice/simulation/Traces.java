package org.lattice.simulation;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.shard.ShardMap;
import org.lattice.platform.Disk;
import org.lattice.platform.StorageException;
import org.lattice.platform.simulated.SimulatedStorage;

/** Where a simulated domain's disks still have something of a conversation. */
public final class Traces {
  private Traces() {}

  /** Rows that hold its text or its hashes, and log files with the secret as it was typed. */
  public static List<String> of(SimulatedDomain domain, String conversation, String secret) {
    List<String> found = new ArrayList<>();
    for (SimulatedNode node : domain.nodes()) {
      for (int shard : Sets.union(node.storage().shards(), Set.of(ShardMap.ROOT))) {
        try {
          SimulatedStorage storage = node.storage().shard(shard);
          Consumer<String> place = table -> found.add(node + " shard " + shard + ": " + table);
          SimulatedStorage flushed = storage.copy();
          flushed.store().open();
          search(flushed, conversation, secret, place);
          search(storage, conversation, secret, place);
        } catch (StorageException _) {
          // It is closed, or has damage that no simulated scrub would meet.
        }
      }
    }
    return found;
  }

  private static void search(
      SimulatedStorage storage, String conversation, String secret, Consumer<String> found) {
    storage
        .store()
        .scan(
            new byte[] {1},
            new byte[] {-1},
            (key, row) -> {
              Keys table = requireNonNull(Keys.tableOf(key));
              boolean named = new String(key, ISO_8859_1).contains(conversation + '\0');
              if (new String(row, ISO_8859_1).contains(secret)
                  || (named
                      && table.holds() != Keys.Holds.NOTHING_WRITTEN
                      && table != Keys.CONVERSATION)) {
                found.accept(table.name());
              }
              return true;
            });
    for (String name : storage.disk().list()) {
      Disk.File file = storage.disk().open(name);
      if (ISO_8859_1.decode(file.read(0, (int) file.size())).toString().contains(secret)) {
        found.accept("log");
      }
    }
  }
}
