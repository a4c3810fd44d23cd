package org.lattice.domain.files;

import static org.lattice.domain.schedule.Nanos.SECOND;

import com.google.protobuf.ByteString;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Attachment;
import org.lattice.document.Names;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.link.PacedSender;
import org.lattice.domain.link.PeerChannel;
import org.lattice.domain.proto.FilesProto.FileRow;
import org.lattice.domain.schedule.Allowance;
import org.lattice.platform.Alarm;
import org.lattice.platform.Loop;
import org.lattice.platform.LruMap;
import org.lattice.protocol.proto.FederationProto.FileAnswer;
import org.lattice.protocol.proto.FederationProto.FileRequest;
import org.lattice.protocol.proto.FederationProto.Packet;
import org.lattice.protocol.proto.FederationProto.Traffic;

/** Gives one peer the files that it asks for, at the link's pace. */
final class Supply {
  private static final int MOST_TRANSFERS = 32;
  private static final int REQUESTS_A_SECOND = 1000;
  private static final long IDLE_NANOS = 300 * SECOND;

  /** Looking through so much of a document takes about a millisecond. */
  private static final int WEIGHT_PER_FAVOUR = 1 << 20;

  private final Loop loop;
  private final Ledger ledger;
  private final FileStore files;
  private final Fetches fetches;
  private final PeerChannel peer;
  private final Allowance requests;
  private final Map<Long, Sending> transfers = new LruMap<>(MOST_TRANSFERS);
  private final Alarm idle;

  Supply(Loop loop, Ledger ledger, FileStore files, Fetches fetches, PeerChannel peer) {
    this.loop = loop;
    this.ledger = ledger;
    this.files = files;
    this.fetches = fetches;
    this.peer = peer;
    this.requests = new Allowance(REQUESTS_A_SECOND, REQUESTS_A_SECOND / 4.0, loop.nanos());
    this.idle = new Alarm(loop, transfers::clear);
  }

  void receive(FileRequest request) {
    FileId id = new FileId(request.getConversation(), request.getDigest());
    if (!requests.take(1, loop.nanos()) || !id.isValid() || !ledger.holds(id.conversation())) {
      return;
    }
    FileRow file = mayHave(id) ? files.find(id) : null;
    if (request.getTransfer() == 0 || (file == null && request.getAgain())) {
      answer(id, file, request.getUrgent());
    } else if (file != null && request.getFrom() >= 0) {
      transfers
          .computeIfAbsent(request.getTransfer(), _ -> new Sending(id, file, request.getFrom()))
          .extend(request);
    }
  }

  /** A domain without a participant has nobody to show a file to. */
  private boolean mayHave(FileId id) {
    String conversation = id.conversation();
    return Names.isHostedBy(conversation, peer.peer())
        || (Names.isHostedBy(conversation, ledger.domain())
            && ledger.conversation(conversation).members().readable(peer.peer(), Long.MAX_VALUE)
                == Long.MAX_VALUE);
  }

  private void answer(FileId id, @Nullable FileRow file, boolean urgent) {
    if (!peer.hasLiveRoom(0)) {
      return;
    }
    var answer = FileAnswer.newBuilder().setConversation(id.conversation()).setDigest(id.digest());
    if (file != null) {
      answer.setSize(file.getSize());
    } else if (Names.isHostedBy(id.conversation(), ledger.domain())) {
      answer.setComing(ledger.isRecovering() || (mayHave(id) && isComing(id, urgent)));
    }
    peer.out().addFileAnswers(answer);
  }

  private boolean isComing(FileId id, boolean urgent) {
    String name = "";
    if (!fetches.knows(id)) {
      // It may have been named before an upgrade, or before it was uploaded.
      ConversationCopy copy = ledger.conversation(id.conversation());
      if (!peer.grants(1 + (int) (copy.documentWeight() / WEIGHT_PER_FAVOUR))
          || !ledger.cache().hasRoomFor(copy)) {
        return true;
      }
      Attachment named = Attachment.find(ledger.documents().of(copy), id.digest());
      if (named == null) {
        return Stocktaking.isAhead(ledger, id.conversation());
      }
      name = named.name();
    }
    return !fetches.want(id, name, urgent).getLost();
  }

  /** It holds one chunk at most. */
  private final class Sending implements PacedSender.Source {
    private final FileId id;
    private final FileRow file;
    private long number;
    private long next;
    private long until;
    private ByteString read = ByteString.EMPTY;
    private boolean reading;

    Sending(FileId id, FileRow file, long from) {
      this.id = id;
      this.file = file;
      this.next = from;
    }

    void extend(FileRequest request) {
      number = request.getTransfer();
      until = Math.clamp(request.getUntil(), until, file.getSize());
      if (request.getAgain() && request.getFrom() != next) {
        next = request.getFrom();
        read = ByteString.EMPTY;
      }
      carryOn();
    }

    @Override
    public boolean sendNext(int bytes) {
      if (isWanted() && !read.isEmpty()) {
        int length = (int) Math.min(until - next, Math.min(bytes, read.size()));
        Packet.Builder packet = Packet.newBuilder();
        packet
            .addFilePiecesBuilder()
            .setConversation(id.conversation())
            .setTransfer(number)
            .setOffset(next)
            .setBytes(read.substring(0, length));
        next += length;
        read = read.substring(length);
        peer.sendPaced(packet, Traffic.BULK, false);
      }
      return hasMore();
    }

    private boolean isWanted() {
      return next < until && transfers.containsValue(this) && mayHave(id);
    }

    private void carryOn() {
      if (hasMore()) {
        peer.addSource(this, Traffic.BULK);
      }
    }

    /** If the rest has yet to be read, it carries on by itself. */
    private boolean hasMore() {
      idle.after(IDLE_NANOS);
      if (reading || !isWanted()) {
        return false;
      }
      if (!read.isEmpty()) {
        return true;
      }
      reading = true;
      long offset = next;
      var _ =
          files
              .read(id.conversation(), file, offset)
              .whenCompleteAsync(
                  (bytes, failure) -> {
                    reading = false;
                    if (failure == null) {
                      read = offset == next ? bytes : ByteString.EMPTY;
                      carryOn();
                    }
                  },
                  loop::execute);
      return false;
    }
  }
}
