package org.lattice.node.http;

import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Splitter;
import com.google.common.primitives.Longs;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.lattice.document.ErasureMark;
import org.lattice.document.Limits;
import org.lattice.document.Names;
import org.lattice.domain.text.Spellings;
import org.lattice.protocol.proto.ErasureProto.ErasureReport;
import org.lattice.protocol.proto.ErasureProto.MessageChoice;
import org.lattice.protocol.proto.ErasureProto.MessageCounts;

/**
 * How the erasure of some messages stands.
 *
 * @param erased how many of the chosen messages are erased
 * @param erasable how many more the caller can erase
 * @param forOwners how many only an owner can
 * @param changed how many are left because they have gained text since {@code asOf}
 * @param asOf the version at which they were chosen. Absent if the host does not say
 * @param version the last that erased any of the conversation's. Absent if none has
 * @param domains each one's state, in order: what it would do while any are erasable
 * @param moreDomains how many a report had no room for. Absent if none
 */
public record MessageErasureBody(
    String conversation,
    int erased,
    int erasable,
    int forOwners,
    int changed,
    @Nullable Long asOf,
    @Nullable Long version,
    Map<String, String> domains,
    @Nullable Integer moreDomains) {
  public static MessageErasureBody of(String conversation, ErasureReport report) {
    MessageCounts counts = report.getMessages();
    ErasureBody states = ErasureBody.of(conversation, report);
    return new MessageErasureBody(
        conversation,
        counts.getErased(),
        counts.getDue(),
        counts.getBarred(),
        counts.getChanged(),
        counts.getAsOf() == 0 ? null : counts.getAsOf(),
        counts.getMark() == 0 ? null : counts.getMark(),
        states.domains(),
        states.moreDomains());
  }

  /** By the parameters {@code messages}, or {@code author} and {@code deleted}. */
  public static MessageChoice choiceIn(Request request) {
    String ids = request.optional("messages");
    return choice(
        ids == null
            ? null
            : Splitter.on(',')
                .splitToStream(ids)
                .map(id -> requireNonNullElse(Longs.tryParse(id), 0L))
                .toList(),
        request.optional("author"),
        request.number("deleted", 0, 1, 0) == 1);
  }

  /** Nothing that a script leaves empty may come to mean more messages. */
  public static MessageChoice choice(
      @Nullable List<Long> ids, @Nullable String author, boolean deleted) {
    if ((ids != null) == (author != null || deleted)) {
      throw HttpException.badRequest(
          "Choose the messages either by their ids, or by their author, as deleted, or both.");
    }
    MessageChoice.Builder choice = MessageChoice.newBuilder().setDeleted(deleted);
    if (ids != null) {
      if (ids.isEmpty()
          || ids.size() > ErasureMark.MOST_MESSAGES
          || ids.stream().anyMatch(id -> id == null || id < 1 || id > Limits.MAX_INTEGER)) {
        throw HttpException.badRequest(
            "Give from 1 to %d messages' ids, each a number from 1 to 2^53 - 1."
                .formatted(ErasureMark.MOST_MESSAGES));
      }
      choice.addAllIds(ids);
    }
    if (author != null
        && !Names.isAddress(choice.setAuthor(Spellings.address(author)).getAuthor())) {
      throw HttpException.badRequest("An author is an address, such as name@domain.");
    }
    return choice.build();
  }
}
