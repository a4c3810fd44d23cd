package org.lattice.domain.tracing;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Delta;
import org.lattice.platform.Loop;
import org.lattice.platform.meter.Probe;
import org.lattice.platform.meter.Sampling;
import org.lattice.platform.meter.Trace;
import org.lattice.protocol.Segment;
import org.lattice.protocol.Version;
import org.lattice.protocol.proto.ClientProto.Change;
import org.lattice.protocol.proto.ClientProto.ServerFrame;
import org.lattice.protocol.proto.ClientProto.ServerMessage;
import org.lattice.protocol.proto.ClientProto.Update;
import org.lattice.protocol.proto.FederationProto.PacketOrBuilder;
import org.lattice.protocol.proto.FederationProto.SubmittedDelta;

/** Probes for deltas, history, packets and updates. While the trace is off they read nothing. */
public final class Tracing {
  /** One segment goes to many peers in a row. Any thread may replace any place. */
  private static final @Nullable Decoded[] RECENT = new Decoded[1024];

  private record Decoded(ByteString segment, List<Long> ids) {}

  /** A traced change in an update. */
  public record Followed(long id, String author) {}

  private Tracing() {}

  public static long id(Delta delta) {
    return Sampling.id(delta.writer().id(), delta.number());
  }

  public static void mark(Loop loop, Probe probe, Delta delta) {
    Trace trace = loop.meters().trace();
    if (trace.isOn()) {
      trace.mark(probe, id(delta), 0);
    }
  }

  public static void mark(Trace trace, Probe probe, List<Version> versions) {
    if (trace.isOn()) {
      versions.forEach(version -> trace.mark(probe, id(version.entry().delta()), 0));
    }
  }

  /** For a packet that this domain has made. */
  public static void mark(Loop loop, Probe probe, PacketOrBuilder packet, String peer) {
    Trace trace = loop.meters().trace();
    if (trace.isOn()) {
      LongConsumer mark = id -> trace.mark(probe, id, Sampling.subject(peer));
      forSubmitted(packet, mark);
      packet.getSegmentsList().forEach(segment -> idsIn(segment).forEach(mark::accept));
    }
  }

  /**
   * A peer's packet is taken up. {@code segments} are those of it that could be read. Nobody waits
   * for what comes in packs, and a backfill's marks would outnumber all others.
   */
  public static void taken(
      Loop loop, PacketOrBuilder packet, List<Segment> segments, String peer, long arrivedNanos) {
    Trace trace = loop.meters().trace();
    if (trace.isOn() && packet.getPacksCount() == 0) {
      LongConsumer mark =
          id -> {
            trace.markAt(Probe.ARRIVED, id, Sampling.subject(peer), arrivedNanos);
            trace.mark(Probe.TAKEN, id, Sampling.subject(peer));
          };
      forSubmitted(packet, mark);
      for (Segment segment : segments) {
        segment.entries().forEach(entry -> mark.accept(id(entry.delta())));
      }
    }
  }

  /**
   * The traced changes in the frame of an update that this domain has made. It skips their text.
   */
  public static List<Followed> followedIn(Trace trace, ByteString frame) {
    if (!trace.isOn()) {
      return List.of();
    }
    var followed = new ArrayList<Followed>(0);
    try {
      CodedInputStream in = frame.newCodedInput();
      // The frame is one message, which is one update, so neither's end needs watching.
      if (skipTo(in, ServerFrame.MESSAGES_FIELD_NUMBER) >= 0
          && skipTo(in, ServerMessage.UPDATE_FIELD_NUMBER) >= 0) {
        for (int size; (size = skipTo(in, Update.CHANGES_FIELD_NUMBER)) >= 0; ) {
          int start = in.getTotalBytesRead();
          long id = idOf(in);
          if (trace.follows(id)) {
            Change change = Change.parseFrom(frame.substring(start, start + size));
            followed.add(new Followed(id, change.getAuthor()));
          }
          in.skipRawBytes(start + size - in.getTotalBytesRead());
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException("an update of our own cannot be read", e);
    }
    return followed;
  }

  private static void forSubmitted(PacketOrBuilder packet, LongConsumer ids) {
    for (SubmittedDelta submitted : packet.getSubmission().getDeltasList()) {
      try {
        ids.accept(idOf(submitted.getDelta().newCodedInput()));
      } catch (IOException _) {
        return; // The host blames its sender.
      }
    }
  }

  private static List<Long> idsIn(ByteString segment) {
    int place = segment.size() % RECENT.length;
    Decoded known = RECENT[place];
    if (known == null || !known.segment().equals(segment)) {
      known =
          new Decoded(
              segment, Segment.entriesOf(segment).stream().map(Tracing::idOfEntry).toList());
      RECENT[place] = known;
    }
    return known.ids();
  }

  /** Goes into the next field of that number, and returns its length, or -1 if there is none. */
  private static int skipTo(CodedInputStream in, int number) throws IOException {
    for (int tag = in.readTag(); tag != 0; tag = in.readTag()) {
      if (WireFormat.getTagFieldNumber(tag) == number) {
        return in.readRawVarint32();
      }
      in.skipField(tag);
    }
    return -1;
  }

  private static long idOfEntry(ByteString entry) {
    try {
      CodedInputStream in = entry.newCodedInput();
      in.readTag(); // Its delta comes first.
      in.pushLimit(in.readRawVarint32());
      return idOf(in);
    } catch (IOException e) {
      throw new UncheckedIOException("an entry of our own cannot be read", e);
    }
  }

  /** A delta and a change both begin with the author, the writer and the number. */
  private static long idOf(CodedInputStream in) throws IOException {
    in.skipField(in.readTag());
    in.readTag();
    long writer = in.readUInt64();
    in.readTag();
    return Sampling.id(writer, in.readUInt64());
  }
}
