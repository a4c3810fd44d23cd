package org.lattice.domain.erasure;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.lattice.document.Controls;
import org.lattice.document.Conversation;
import org.lattice.document.Copied;
import org.lattice.document.MessageInfo;
import org.lattice.document.MessagePast;
import org.lattice.document.Names;
import org.lattice.document.Role;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.ledger.Erasures;
import org.lattice.domain.ledger.FirstAuthors;
import org.lattice.protocol.proto.ErasureProto.ErasureReport.Refusal;
import org.lattice.protocol.proto.ErasureProto.MessageChoice;
import org.lattice.protocol.proto.ErasureProto.MessageCounts;

/** Which messages a request would erase from one state of a document, or why it is refused. */
final class Verdict {
  /** An erasure takes the signatures off all that was written since, which is for an owner. */
  private static final long AUTHORS_MILLIS = TimeUnit.DAYS.toMillis(1);

  final Conversation document;
  final Refusal refusal;
  final List<Long> due = new ArrayList<>();
  final MessageCounts.Builder counts = MessageCounts.newBuilder();

  private final ErasureTerm term;
  private final String by;
  private final long version;

  /** Messages are chosen as they were at that version. Who may erase them is judged now. */
  Verdict(
      ErasureTerm term,
      ConversationCopy copy,
      Conversation document,
      String by,
      MessageChoice choice,
      long version) {
    this.term = term;
    this.document = document;
    this.by = by;
    this.version = version;
    Refusal atOnce = admit(copy, choice);
    if (atOnce == Refusal.NONE) {
      chosen(choice).forEach(this::sort);
      counts.setMark(document.erased().mark()).setAsOf(version).setDue(due.size());
    }
    this.refusal = counts.getBarred() > 0 && choice.getIdsCount() > 0 ? Refusal.NOT_OWNER : atOnce;
  }

  /** Others than owners learn only about their own messages. */
  private Refusal admit(ConversationCopy copy, MessageChoice choice) {
    boolean known =
        by.equals(Erasures.OPERATOR)
            || document.mostRole(by) != null
            || (Names.isServer(by) && copy.members().domains().contains(Names.domainOf(by)));
    if (copy.isErased() || copy.version() == 0 || !known) {
      return Refusal.NOT_FOUND;
    }
    if (Long.compareUnsigned(version, document.version()) > 0) {
      return Refusal.CHANGED;
    }
    List<String> authors = new ArrayList<>();
    for (long id : choice.getIdsList()) {
      MessageInfo message = document.message(id);
      if (message == null) {
        return Refusal.NO_MESSAGE;
      }
      authors.add(message.author());
    }
    if (authors.isEmpty()) {
      authors.add(choice.getAuthor());
    }
    return ownsAll() || authors.stream().allMatch(this::speaksFor)
        ? Refusal.NONE
        : Refusal.NOT_OWNER;
  }

  private List<Long> chosen(MessageChoice choice) {
    if (choice.getIdsCount() > 0) {
      return choice.getIdsList().stream().distinct().toList();
    }
    String author = choice.getAuthor();
    Map<Long, Copied> copies =
        author.isEmpty() ? Map.of() : FirstAuthors.of(term.ledger(), document);
    return document.messages().stream()
        .filter(
            message ->
                author.isEmpty()
                    ? choice.getDeleted()
                    : author.equals(firstAuthor(message, copies)))
        .filter(message -> !choice.getDeleted() || wasDeleted(message))
        .map(MessageInfo::id)
        .filter(id -> MessagePast.hadText(document, id, version))
        .toList();
  }

  private static String firstAuthor(MessageInfo message, Map<Long, Copied> copies) {
    Copied copied = copies.get(message.id());
    return copied == null ? message.author() : copied.author();
  }

  private boolean wasDeleted(MessageInfo message) {
    return message.deleted()
        && (version == document.version()
                ? document.length(message.id())
                : document.lengthAt(version, message.id()))
            == 0;
  }

  private void sort(long id) {
    if (MessagePast.isErased(document, id, version)) {
      counts.setErased(counts.getErased() + 1);
    } else if (!mayErase(id)) {
      counts.setBarred(counts.getBarred() + 1);
    } else if (MessagePast.gainedText(document, id, version)) {
      counts.setChanged(counts.getChanged() + 1);
    } else {
      due.add(id);
    }
  }

  /** Only an owner destroys what others wrote. A copy may hold anyone's words. */
  private boolean mayErase(long id) {
    MessageInfo message = requireNonNull(document.message(id));
    return ownsAll()
        || (speaksFor(message.author())
            && !MessagePast.hasEditorsText(document, id)
            && !Controls.isLocked(document, id)
            && (Names.isServer(by)
                || (document.mostRole(by) != Role.READER
                    && term.provenMillis()
                        < term.latestAt(message.timeMillis()) + AUTHORS_MILLIS)));
  }

  private boolean ownsAll() {
    return by.equals(Erasures.OPERATOR) || document.role(by) == Role.OWNER;
  }

  private boolean speaksFor(String author) {
    return by.equals(author)
        || (Names.isServer(by)
            && Names.isAddress(author)
            && Names.isAt(author, Names.domainOf(by)));
  }
}
