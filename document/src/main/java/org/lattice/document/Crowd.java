package org.lattice.document;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import java.util.List;
import org.lattice.document.proto.DocumentProto;

/** The participants of a conversation that has too many to send to everyone who opens it. */
public final class Crowd {
  /** A snapshot lists so many in any case. */
  public static final int MOST_LISTED = 1000;

  private Crowd() {}

  /** The next participants after an address, in order. */
  public static List<DocumentProto.Participant> page(
      Conversation document, String after, int most) {
    return document.participants.after(after).entrySet().stream()
        .limit(most)
        .map(one -> Ops.encode(one.getKey(), one.getValue()))
        .toList();
  }

  /** As {@link Document#contentHash}, without the participants. */
  public static ByteString contentHash(Document document) {
    return Sha256.of(document.contentWithoutParticipants());
  }

  public static DocumentProto.Role roleOf(Conversation document, String participant) {
    return Ops.encode(participant, requireNonNull(document.role(participant))).getRole();
  }
}
