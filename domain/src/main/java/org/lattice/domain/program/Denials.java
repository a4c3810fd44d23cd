package org.lattice.domain.program;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import org.lattice.document.Attributes;
import org.lattice.document.Ops;
import org.lattice.document.VisibleEdit;
import org.lattice.document.WriterId;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.ledger.Refusals;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.domain.proto.LedgerProto.Denial;

/**
 * A node's own "no" to a write. It is logged before it is given, since it uses up the key, and an
 * earlier try of the same write may still be on its way through another node.
 */
final class Denials {
  private static final String NO_VERSION = "bad_request";

  private Denials() {}

  static boolean isDenial(Throwable cause) {
    return cause instanceof NoSuchVersionException
        || (cause instanceof DeniedException denied
            && !denied.code().equals(DeniedException.KEY_REUSED));
  }

  /** The history has no delta of the writer up to {@code seen}. */
  static Command command(
      ConversationCopy copy, long seen, WriterId writer, Change change, Throwable cause) {
    String code = cause instanceof DeniedException denied ? denied.code() : NO_VERSION;
    Denial.Builder denial =
        Denial.newBuilder()
            .setRefusal(Refusals.refusal(copy, writer, 1, code, String.valueOf(cause.getMessage())))
            .setSeenVersion(seen)
            .setRequest(digest(change));
    return Command.newBuilder().setConversation(copy.id()).setDenial(denial).build();
  }

  static boolean isOf(Denial denial, Change change) {
    return denial.getRequest().equals(digest(change));
  }

  static RuntimeException answer(Denial denial) {
    String code = denial.getRefusal().getCode();
    String reason = denial.getRefusal().getReason();
    return code.equals(NO_VERSION)
        ? new IllegalArgumentException(reason)
        : new DeniedException(code, reason);
  }

  /** It is stored, so it must not change. */
  private static ByteString digest(Change change) {
    Hasher hasher = Hashing.sha256().newHasher().putLong(change.base());
    switch (change) {
      case Change.Plain plain ->
          plain.ops().forEach(op -> hasher.putBytes(Ops.encode(op).toByteArray()));
      case Change.Edit edit -> {
        hasher.putChar('e').putLong(edit.message());
        for (VisibleEdit one : edit.edits()) {
          switch (one) {
            case VisibleEdit.Splice splice ->
                put(
                    hasher.putInt(splice.position()).putInt(splice.count()),
                    splice.text(),
                    splice.attributes());
            case VisibleEdit.Format format ->
                put(
                    hasher.putInt(~format.position()).putInt(format.count()),
                    "",
                    format.attributes());
          }
        }
      }
      case Change.Replace replace -> {
        hasher.putChar('r').putLong(replace.message());
        replace.spans().forEach(span -> put(hasher, span.text(), span.attributes()));
      }
      case Change.Delete delete -> hasher.putChar('d').putLong(delete.message());
    }
    return ByteString.copyFrom(hasher.hash().asBytes());
  }

  private static void put(Hasher hasher, String text, Attributes attributes) {
    hasher.putInt(text.length()).putUnencodedChars(text);
    attributes.asMap().forEach((key, value) -> hasher.putUnencodedChars(key + '\0' + value + '\0'));
  }
}
