package org.lattice.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.primitives.Longs;
import java.util.function.Supplier;
import org.lattice.domain.shard.ShardMap;
import org.lattice.network.TcpSiblings;
import org.lattice.platform.Loop;
import org.lattice.platform.Mesh;
import org.lattice.platform.Siblings;

/**
 * A node that cannot fetch the federation's directory asks its siblings for a later file than it
 * has. A question is that number, and an answer is the keeper's signed file. A sibling that has
 * fetched since its own start also sends a receipt. Only that ends a restore's wait, since a file
 * may be from before the restore.
 */
record DirectorySharing(
    Loop loop, int self, Siblings channel, NodeKeys keys, Supplier<ShardMap> maps)
    implements Siblings.Receiver {
  /** In the {@link Mesh}. */
  static final int PART = 99_980;

  private static final String RECEIPT = "fetched ";
  private static final long GAP_NANOS = SECONDS.toNanos(1);

  void start() {
    channel.listen(this);
    loop.execute(this::ask);
  }

  @Override
  public void receive(int address, byte[] message) {
    if (message.length == Long.BYTES) {
      keys.directory()
          .fileAfter(Longs.fromByteArray(message))
          .map(text -> text.getBytes(UTF_8))
          .filter(file -> file.length < TcpSiblings.MAX_MESSAGE_BYTES)
          .ifPresent(file -> channel.send(address, file));
      keys.directory()
          .receipt()
          .ifPresent(receipt -> channel.send(address, (RECEIPT + receipt).getBytes(UTF_8)));
    } else {
      take(new String(message, UTF_8));
    }
  }

  private void take(String answer) {
    if (!answer.startsWith(RECEIPT)) {
      keys.directory().offer(answer, keys::reload);
    } else if (keys.awaitsDirectory()) {
      keys.directory().confirm(answer.substring(RECEIPT.length()), keys::directoryFetched);
    }
  }

  private void ask() {
    loop.schedule(GAP_NANOS, this::ask);
    keys.directory().wanted().ifPresent(this::askAfter);
  }

  private void askAfter(long number) {
    maps.get().members().stream()
        .filter(member -> member.getNode() != self)
        .forEach(
            member ->
                channel.send(Mesh.address(member.getNode(), PART), Longs.toByteArray(number)));
  }
}
