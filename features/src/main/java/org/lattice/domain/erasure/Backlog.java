package org.lattice.domain.erasure;

import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Names;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.ledger.Restores;
import org.lattice.domain.ledger.Veils;
import org.lattice.domain.proto.RecordsProto.BlankingRow;
import org.lattice.domain.proto.RecordsProto.ErasureRow;
import org.lattice.domain.proto.RecordsProto.ScrubBacklog;
import org.lattice.platform.LruMap;
import org.lattice.protocol.proto.ErasureProto.ErasureState;

/** What a shard has erased and no scrub can take yet, and why. At its leader. */
final class Backlog {
  private static final int MOST_NAMED = 20;

  private final Ledger ledger;
  private final Set<String> pending = new LinkedHashSet<>();
  private final Set<String> kept = new HashSet<>();

  /** By conversation, what the last look at it has found. */
  private final Map<String, String> waits = new LruMap<>(1 << 16);

  private boolean complete;
  private boolean sweeping;

  Backlog(Ledger ledger) {
    this.ledger = ledger;
  }

  /** Whether every unfinished erasure has been {@linkplain #note noted} since a hold changed. */
  void setComplete(boolean now) {
    complete = now;
  }

  /** Whether {@link OldErasures} may have work left. */
  void setSweeping(boolean now) {
    sweeping = now;
  }

  /** Its erasure has come a step further. */
  void changed(String conversation) {
    pending.add(conversation);
    waits.remove(conversation);
  }

  /** Says what it is that the drop waits for. */
  void waits(String conversation, String forWhat) {
    waits.put(conversation, forWhat);
  }

  /** The same, unless more is known. */
  void expects(String conversation, String what) {
    waits.putIfAbsent(conversation, what);
  }

  void note(String conversation) {
    ErasureState state = state(conversation);
    if (state == ErasureState.PENDING) {
      pending.add(conversation);
    } else {
      pending.remove(conversation);
      waits.remove(conversation);
    }
    if (state == ErasureState.KEPT) {
      kept.add(conversation);
    } else {
      kept.remove(conversation);
    }
  }

  ScrubBacklog describe() {
    pending.stream().limit(MOST_NAMED).toList().forEach(this::note);
    ScrubBacklog.Builder backlog =
        ScrubBacklog.newBuilder().setWanted(ledger.erasures().wantedScrub()).setKept(kept.size());
    List<String> named = pending.stream().limit(MOST_NAMED).toList();
    named.forEach(id -> backlog.addObstacles(id + ": " + reason(id)));
    for (String id : ledger.erasures().after(Keys.VEIL, "", MOST_NAMED)) {
      if (Veils.hides(ledger, id)) {
        backlog.addObstacles(
            id + ": its copy is stopped or behind, and has yet to get the erasure");
      }
    }
    String shard = "shard " + ledger.shard();
    if (pending.size() > named.size()) {
      backlog.addObstacles(shard + ": it has more erasures pending");
    }
    if (!complete || sweeping || ledger.erasures().areBeingRepeated()) {
      backlog.addObstacles(shard + ": it is going through its erasures");
    }
    return backlog.build();
  }

  private String reason(String conversation) {
    boolean hosted = Names.isHostedBy(conversation, ledger.domain());
    return (hosted && ledger.isRecovering()) || Restores.areWithdrawing(ledger)
        ? "it is dropped once the domain has recovered from its restore"
        : waits.getOrDefault(conversation, "it is about to be dropped");
  }

  private @Nullable ErasureState state(String conversation) {
    if (!ledger.holds(conversation)) {
      return null;
    }
    long now = ledger.keyClock().provenMillis();
    ErasureRow whole = ledger.erasures().of(conversation);
    if (whole != null) {
      return ledger.erasures().state(conversation, whole, now);
    }
    BlankingRow messages = ledger.erasures().ofMessages(conversation);
    return messages == null ? null : ledger.erasures().state(conversation, messages, now);
  }
}
