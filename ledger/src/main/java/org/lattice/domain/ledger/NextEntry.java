package org.lattice.domain.ledger;

import com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Names;
import org.lattice.domain.budget.Loads;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.domain.proto.LedgerProto.Round;

/**
 * Has a log entry wait until all its conversations are {@linkplain ReadAhead read ahead}, and the
 * node has room for the largest document that it loads. A leader puts no two heavy ones in an
 * entry.
 */
public final class NextEntry {
  private final String domain;
  private final ReadAhead readAhead;
  private final ConversationCache cache;
  private long readIndex;
  private long parsedIndex;
  private @Nullable Round parsed;

  NextEntry(String domain, ReadAhead readAhead, ConversationCache cache) {
    this.domain = domain;
    this.readAhead = readAhead;
    this.cache = cache;
  }

  public boolean isReady(long index, ByteString entry, Runnable later) {
    if (parsed == null || index != parsedIndex) {
      parsed = Stored.parse(Round.parser(), entry.toByteArray());
      parsedIndex = index;
    }
    Round round = parsed;
    return isRead(index, round, later) && hasRoom(round, later);
  }

  /** The entry as it is applied, which need not be parsed again. */
  Round take(long index, byte[] entry) {
    Round known = index == parsedIndex ? parsed : null;
    parsed = null;
    return known != null ? known : Stored.parse(Round.parser(), entry);
  }

  private boolean isRead(long index, Round round, Runnable later) {
    return index == readIndex
        || readAhead.hasAll(
            () -> round.getCommandsList().stream().map(Need::of),
            ReadAhead.Haste.LIVE,
            () -> {
              readIndex = index;
              later.run();
            });
  }

  private boolean hasRoom(Round round, Runnable later) {
    String largest = null;
    long most = Loads.LARGE_BYTES - 1;
    boolean any = false;
    for (Command command : round.getCommandsList()) {
      if (usesDocument(command)) {
        any = true;
        long weight = cache.unloadedWeight(command.getConversation());
        if (weight > most) {
          most = weight;
          largest = command.getConversation();
        }
      }
    }
    return largest != null
        ? cache.hasRoomToApply(cache.get(largest), later)
        : (!any || cache.hasRoomToGrow(later));
  }

  private boolean usesDocument(Command command) {
    return command.hasOrder()
        || ((command.hasRefusal() || command.hasAppend() || command.hasStop())
            && Names.isHostedBy(command.getConversation(), domain));
  }
}
