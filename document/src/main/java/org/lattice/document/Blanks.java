package org.lattice.document;

import static java.util.Objects.requireNonNullElse;

import com.google.protobuf.ByteString;
import java.util.function.LongPredicate;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;

/**
 * What stands in a history where messages were erased. A <i>blank</i> entry does all that the
 * original did, but with asterisks for the erased text, and without the hashes that would confirm a
 * guess at it. The hash after it is a <i>stand-in</i>. See journal/erasing-messages.md.
 */
public final class Blanks {
  /** No real hash begins with so many zeros, and the rest still chains the blank entries. */
  private static final int ZEROS = 12;

  /** The base hash of every blank delta, which a host therefore refuses in a new one. */
  public static final ByteString NO_HASH = ByteString.copyFrom(new byte[Sha256.BYTES]);

  /** A stand-in for any hash, on which a new delta may be based. */
  public static final ByteString UNKNOWN = standIn(ByteString.fromHex("01".repeat(Sha256.BYTES)));

  private static final String CHECKED = "checked";
  private static final String REPLY = "reply";
  private static final Pattern MESSAGE_ID = Pattern.compile("[0-9]{1,16}");
  private static final Attributes NO_FORMAT = Attributes.of("x", "");

  private Blanks() {}

  /** Whether it is the hash after a blank entry, which says nothing of the one that was there. */
  public static boolean isStandIn(ByteString hash) {
    return hash.size() == Sha256.BYTES
        && hash.byteAt(0) == 0
        && hash.startsWith(NO_HASH.substring(0, ZEROS));
  }

  /** Whether two hashes of one version may be of the same history. */
  public static boolean agree(ByteString one, ByteString other) {
    return one.equals(other) || isStandIn(one) || isStandIn(other);
  }

  /**
   * Whether two entries of one version, blank or not, are the same. A host that orders a delta
   * again after a restore gives it another time.
   */
  public static boolean agree(Entry one, Entry other) {
    return one.timeMillis() == other.timeMillis()
        && one.delta().writer().equals(other.delta().writer())
        && one.delta().number() == other.delta().number();
  }

  static ByteString standIn(ByteString hash) {
    return ByteString.copyFrom(
        NO_HASH.substring(0, ZEROS).concat(hash.substring(ZEROS)).toByteArray());
  }

  /** The same for an entry that is blank already, with some of those messages or all. */
  public static Entry of(Entry entry, LongPredicate erased) {
    Delta delta = entry.delta();
    boolean server = Names.isServer(delta.writer().author());
    UnaryOperator<Op> blank =
        op ->
            switch (op) {
              case Op.Edit edit when erased.test(edit.message()) -> of(edit);
              case Op.SetAttribute _ when server && ErasureMark.isSalt(op) -> ErasureMark.NO_SALT;
              default -> op;
            };
    try {
      return Entry.of(
          Delta.of(
              delta.writer(),
              delta.number(),
              delta.baseVersion(),
              NO_HASH,
              NO_HASH.substring(0, delta.previous().size()),
              delta.ops().stream().map(blank).toList()),
          entry.ops().stream().map(blank).toList(),
          entry.timeMillis(),
          entry.keyTimeMillis());
    } catch (Refusal e) {
      throw new AssertionError("a blank entry is never larger than its original", e);
    }
  }

  /**
   * Whether a history's delta is the one that was submitted, as far as an erasure lets one tell.
   */
  public static boolean isOf(Delta entered, Delta submitted) {
    if (entered.equals(submitted)) {
      return true;
    }
    boolean alike =
        (isStandIn(entered.baseHash()) || isStandIn(submitted.baseHash()))
            && entered.writer().equals(submitted.writer())
            && entered.number() == submitted.number()
            && entered.baseVersion() == submitted.baseVersion()
            && entered.ops().size() == submitted.ops().size();
    for (int i = 0; alike && i < entered.ops().size(); i++) {
      Op kept = entered.ops().get(i);
      Op op = submitted.ops().get(i);
      alike =
          kept.equals(op)
              || (entered.isBlank() && op instanceof Op.Edit edit && kept.equals(of(edit)));
    }
    return alike;
  }

  private static Op of(Op.Edit edit) {
    return new Op.Edit(edit.message(), edit.steps().stream().map(Blanks::of).toList());
  }

  /** Anchors and ticks stay, since the rules treat them apart. */
  private static Step of(Step step) {
    return switch (step) {
      case Step.Delete _ -> step;
      case Step.Insert(int keep, String text, Attributes attributes)
          when text.equals(Attachment.ITEM) && Attachment.of(attributes) == null -> {
        String reply = requireNonNullElse(attributes.get(REPLY), "");
        yield new Step.Insert(
            keep,
            text,
            MESSAGE_ID.matcher(reply).matches() ? Attributes.of(REPLY, reply) : Attributes.NONE);
      }
      case Step.Insert _ -> new Step.Insert(step.keep(), "*".repeat(step.count()), Attributes.NONE);
      case Step.Format(int keep, int count, Attributes attributes) -> {
        String checked = attributes.get(CHECKED);
        yield new Step.Format(
            keep,
            count,
            checked == null ? NO_FORMAT : Attributes.of(CHECKED, checked.equals("1") ? "1" : ""));
      }
    };
  }
}
