package org.lattice.domain.ledger;

import org.jspecify.annotations.Nullable;
import org.lattice.document.Delta;
import org.lattice.document.TypedText;
import org.lattice.document.WriterId;
import org.lattice.domain.proto.LedgerProto.KeptRow;
import org.lattice.platform.Store;
import org.lattice.protocol.proto.FederationProto.Refusal;

/**
 * Hosts' refusals, and the refused text of this domain's users.
 *
 * <p>These rows are written at once, so after a restart they may be ahead of the log. That is
 * harmless: a refusal covers only deltas that no earlier command could have applied.
 */
public final class Refusals {
  private final Store store;

  Refusals(Store store) {
    this.store = store;
  }

  public @Nullable Refusal of(ConversationCopy copy, WriterId writer) {
    byte[] row = copy.hasRefusals ? store.get(Keys.REFUSAL.of(copy.id(), writer)) : null;
    return row == null ? null : Stored.parse(Refusal.parser(), row);
  }

  /** The refusal that covers a delta, if any. */
  public @Nullable Refusal covering(ConversationCopy copy, Delta delta) {
    Refusal refusal = of(copy, delta.writer());
    return refusal != null && delta.number() >= refusal.getNumber() ? refusal : null;
  }

  /** Unsigned. */
  public static Refusal refusal(ConversationCopy copy, Delta delta, String code, String reason) {
    return Refusal.newBuilder()
        .setConversation(copy.id())
        .setAuthor(delta.writer().author())
        .setWriter(delta.writer().id())
        .setNumber(delta.number())
        .setCode(code)
        .setReason(reason)
        .build();
  }

  public static WriterId writer(Refusal refusal) {
    return new WriterId(refusal.getAuthor(), refusal.getWriter());
  }

  void record(ConversationCopy copy, Refusal refusal) {
    copy.hasRefusals = true;
    store.write(
        new Store.Batch().put(Keys.REFUSAL.of(copy.id(), writer(refusal)), refusal.toByteArray()));
  }

  void keepText(ConversationCopy copy, Delta delta, String reason, long timeMillis) {
    if (!TypedText.isChangedBy(delta)) {
      return;
    }
    KeptRow row =
        KeptRow.newBuilder()
            .setConversation(copy.id())
            .setWriter(delta.writer().id())
            .setReason(reason)
            .setDelta(delta.bytes())
            .setTimeMs(timeMillis)
            .build();
    byte[] key =
        Keys.KEPT.of(delta.writer().author(), copy.id(), delta.writer().id(), delta.number());
    store.write(new Store.Batch().put(key, row.toByteArray()));
  }
}
