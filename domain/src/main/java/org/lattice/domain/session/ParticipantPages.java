package org.lattice.domain.session;

import static org.lattice.domain.schedule.Nanos.MILLI;

import java.util.List;
import org.lattice.document.Conversation;
import org.lattice.document.Crowd;
import org.lattice.document.proto.DocumentProto.Participant;
import org.lattice.protocol.proto.ClientProto.Participants;
import org.lattice.protocol.proto.ClientProto.ServerMessage;

/** Gives viewers the participants that their snapshots left out, between other work. */
record ParticipantPages(SessionParts parts) {
  private static final int PER_PAGE = 2000;
  private static final long PAUSE_NANOS = 100 * MILLI;

  void ask(Viewer viewer, String after) {
    parts.inSteps(
        () -> {
          send(viewer, after);
          return false;
        });
  }

  /** A live viewer holds the same version, so the page fits between its updates. */
  private void send(Viewer viewer, String after) {
    if (viewer.state == Viewer.State.GONE) {
      return;
    }
    viewer.view.load();
    Conversation document = viewer.view.document();
    if (document == null || !viewer.isLive() || viewer.session.door.isFull()) {
      parts.loop().schedule(PAUSE_NANOS, () -> ask(viewer, after));
      return;
    }
    List<Participant> page = Crowd.page(document, after, PER_PAGE);
    viewer.tell(
        ServerMessage.newBuilder()
            .setParticipants(
                Participants.newBuilder()
                    .setConversation(document.id())
                    .setAfter(after)
                    .addAllParticipants(page)
                    .setMore(page.size() == PER_PAGE)));
  }
}
