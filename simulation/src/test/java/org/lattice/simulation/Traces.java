package org.lattice.simulation;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Conversation;
import org.lattice.document.Op;
import org.lattice.document.Step;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.StoredBlocks;
import org.lattice.domain.shard.ShardMap;
import org.lattice.platform.Disk;
import org.lattice.platform.StorageException;
import org.lattice.platform.Store;
import org.lattice.platform.simulated.SimulatedStorage;

/** Where a simulated domain's disks still have something of a conversation. */
public final class Traces {
  private Traces() {}

  /** Rows that hold its text or its hashes, and log files with the secret as it was typed. */
  public static List<String> of(SimulatedDomain domain, String conversation, String secret) {
    return of(domain, conversation, secret, true);
  }

  /**
   * The same where only messages are erased. It decodes the history, in which the secret may have
   * been typed key by key, and the stored documents.
   */
  public static List<String> ofMessages(
      SimulatedDomain domain, String conversation, String secret) {
    return of(domain, conversation, secret, false);
  }

  private static List<String> of(
      SimulatedDomain domain, String conversation, String secret, boolean whole) {
    List<String> found = new ArrayList<>();
    for (SimulatedNode node : domain.nodes()) {
      for (int shard : Sets.union(node.storage().shards(), Set.of(ShardMap.ROOT))) {
        try {
          SimulatedStorage storage = node.storage().shard(shard);
          Consumer<String> place = table -> found.add(node + " shard " + shard + ": " + table);
          SimulatedStorage flushed = storage.copy();
          flushed.store().open();
          for (SimulatedStorage one : List.of(flushed, storage)) {
            search(one, whole ? conversation : null, secret, place);
            if (!whole) {
              decode(one.store(), conversation, secret, place);
            }
          }
        } catch (StorageException _) {
          // It is closed, or has damage that no simulated scrub would meet.
        }
      }
    }
    return found;
  }

  private static void decode(
      Store store, String conversation, String secret, Consumer<String> found) {
    Map<Long, StringBuilder> typed = new HashMap<>();
    List<StoredBlocks.Block> row = StoredBlocks.read(store, conversation, 0);
    for (; !row.isEmpty(); row = StoredBlocks.read(store, conversation, row.getLast().end())) {
      row.stream()
          .flatMap(block -> block.decode().entries().stream())
          .flatMap(entry -> entry.delta().ops().stream())
          .forEach(op -> type(op, typed));
    }
    if (typed.values().stream().anyMatch(text -> text.indexOf(secret) >= 0)) {
      found.accept(Keys.BLOCK.name());
    }
    for (Keys table : List.of(Keys.DOCUMENT, Keys.CHECKPOINT)) {
      store.scan(
          table.of(conversation),
          Keys.end(table.of(conversation)),
          (_, saved) -> {
            if (Conversation.load(ByteString.copyFrom(saved))
                .content()
                .toString(ISO_8859_1)
                .contains(secret)) {
              found.accept(table.name());
            }
            return true;
          });
    }
  }

  private static void type(Op op, Map<Long, StringBuilder> typed) {
    if (op instanceof Op.Edit edit) {
      for (Step step : edit.steps()) {
        if (step instanceof Step.Insert insert) {
          typed.computeIfAbsent(edit.message(), _ -> new StringBuilder()).append(insert.text());
        }
      }
    }
  }

  /** Any row of text or hashes counts if it is of the conversation. */
  private static void search(
      SimulatedStorage storage,
      @Nullable String conversation,
      String secret,
      Consumer<String> found) {
    storage
        .store()
        .scan(
            new byte[] {1},
            new byte[] {-1},
            (key, row) -> {
              Keys table = requireNonNull(Keys.tableOf(key));
              boolean named =
                  conversation != null && new String(key, ISO_8859_1).contains(conversation + '\0');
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
