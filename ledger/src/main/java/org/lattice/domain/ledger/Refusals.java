package org.lattice.domain.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Delta;
import org.lattice.document.TypedText;
import org.lattice.document.WriterId;
import org.lattice.domain.proto.LedgerProto.Denial;
import org.lattice.domain.proto.LedgerProto.KeptRow;
import org.lattice.platform.Store;
import org.lattice.protocol.proto.FederationProto.Refusal;

/** Hosts' refusals, and the refused text of this domain's users. */
public final class Refusals {
  public static final String HOST_IS_FULL =
      "The conversation is as large as its host's memory allows. You can still delete.";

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
    return refusal(copy, delta.writer(), delta.number(), code, reason);
  }

  /** Unsigned. */
  public static Refusal refusal(
      ConversationCopy copy, WriterId writer, long number, String code, String reason) {
    return Refusal.newBuilder()
        .setConversation(copy.id())
        .setAuthor(writer.author())
        .setWriter(writer.id())
        .setNumber(number)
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

  /** What this domain itself answered to the HTTP write that the writer stands for, if anything. */
  public @Nullable Denial denial(ConversationCopy copy, WriterId writer) {
    byte[] row = copy.hasRefusals ? store.get(Keys.DENIAL.of(copy.id(), writer)) : null;
    return row == null ? null : Stored.parse(Denial.parser(), row);
  }

  /** The link of the delta that was refused under this writer and number, if that is known. */
  public @Nullable ByteString refusedLink(ConversationCopy copy, Delta delta) {
    byte[] link = store.get(linkKey(copy, delta));
    if (link != null) {
      return Stored.wrap(link);
    }
    // Earlier releases left only the kept text.
    Delta kept = kept(copy, delta.writer(), delta.number());
    return kept == null ? null : kept.link();
  }

  /** A refused delta, unless it had no text, or that has been discarded. */
  public @Nullable Delta kept(ConversationCopy copy, WriterId writer, long number) {
    byte[] row = store.get(keptKey(copy, writer, number));
    ByteString kept =
        row == null ? ByteString.EMPTY : Stored.parse(KeptRow.parser(), row).getDelta();
    return kept.isEmpty() ? null : Stored.delta(kept);
  }

  /** Whom the writer's refused departure would have made owner. No later copy can tell. */
  public @Nullable String refusedHeir(ConversationCopy copy, WriterId writer) {
    byte[] row = copy.hasRefusals ? store.get(heirKey(copy, writer)) : null;
    return row == null ? null : new String(row, UTF_8);
  }

  /**
   * Whether all these deltas were refused here, and lack a row or outline only for lack of text.
   */
  public boolean hadNoText(ConversationCopy copy, WriterId writer, List<Long> numbers) {
    return numbers.isEmpty()
        || (isOutlined(copy.id(), writer)
            && numbers.stream()
                .allMatch(n -> store.get(Keys.REFUSED_LINK.of(copy.id(), writer, n)) != null));
  }

  /** Whether each of the writer's deltas that was discarded has left its outline. */
  public boolean isOutlined(String conversation, WriterId writer) {
    byte[] mark = store.get(discardedKey(conversation, writer));
    return mark == null || mark.length > 0;
  }

  /**
   * A row here says that some of the writer's text was discarded. No delta has number 0. Earlier
   * releases, which keep no outlines, leave it empty.
   */
  public static byte[] discardedKey(String conversation, WriterId writer) {
    return Keys.REFUSED_LINK.of(conversation, writer, 0L);
  }

  /** The row here has the {@link TypedText#outline} of a delta that was discarded. */
  public static byte[] outlineKey(String conversation, WriterId writer, long number) {
    return Keys.REFUSED_LINK.of(conversation, writer, 0L, number);
  }

  void deny(ConversationCopy copy, Denial denial) {
    if (!denial.getRequest().isEmpty()) {
      byte[] key = Keys.DENIAL.of(copy.id(), writer(denial.getRefusal()));
      store.write(new Store.Batch().put(key, denial.toByteArray()));
    }
    record(copy, denial.getRefusal());
  }

  /** Another delta of that number replaces nothing, and a repeat revives nothing discarded. */
  void keepFirst(ConversationCopy copy, Delta delta, String reason, long timeMillis) {
    ByteString first = refusedLink(copy, delta);
    if (first == null) {
      if (TypedText.isChangedBy(delta) || TypedText.isMarkedBy(delta)) {
        keep(copy, delta, reason, timeMillis);
      }
      first = delta.link();
    }
    store.write(new Store.Batch().put(linkKey(copy, delta), first.toByteArray()));
  }

  /** After {@link #keepFirst}. */
  void keepHeir(ConversationCopy copy, Delta delta) {
    String heir = Departures.heirOf(delta);
    if (heir != null && delta.link().equals(refusedLink(copy, delta))) {
      store.write(new Store.Batch().put(heirKey(copy, delta.writer()), heir.getBytes(UTF_8)));
    }
  }

  void keepText(ConversationCopy copy, Delta delta, String reason, long timeMillis) {
    if (TypedText.isChangedBy(delta)) {
      keep(copy, delta, reason, timeMillis);
    }
  }

  private void keep(ConversationCopy copy, Delta delta, String reason, long timeMillis) {
    KeptRow row =
        KeptRow.newBuilder()
            .setConversation(copy.id())
            .setWriter(delta.writer().id())
            .setReason(reason)
            .setDelta(delta.bytes())
            .setTimeMs(timeMillis)
            .build();
    store.write(
        new Store.Batch().put(keptKey(copy, delta.writer(), delta.number()), row.toByteArray()));
  }

  private static byte[] keptKey(ConversationCopy copy, WriterId writer, long number) {
    return Keys.KEPT.of(writer.author(), copy.id(), writer.id(), number);
  }

  private static byte[] heirKey(ConversationCopy copy, WriterId writer) {
    return Keys.REFUSED_LINK.of(copy.id(), writer, 1L, 0L);
  }

  private static byte[] linkKey(ConversationCopy copy, Delta delta) {
    return Keys.REFUSED_LINK.of(copy.id(), delta.writer(), delta.number());
  }
}
