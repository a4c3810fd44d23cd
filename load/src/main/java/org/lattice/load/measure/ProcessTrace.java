package org.lattice.load.measure;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;
import org.lattice.platform.meter.Probe;

/**
 * What one process traced, on the run's clock.
 *
 * @param timerLag for each phase, how late its loops' timers ran
 * @param lateSeconds the seconds of the run's clock in which they often ran late
 */
@SuppressWarnings("ArrayRecordComponent")
public record ProcessTrace(byte[] packedMarks, List<Latencies> timerLag, Set<Long> lateSeconds) {
  /** See {@link org.lattice.platform.meter.Trace.Mark}. */
  public record Mark(int key, Probe probe, int subject, int loop, int domain, long micros) {}

  /** In order of delta, each mark takes about seven bytes. */
  @SuppressWarnings("EnumOrdinal") // The run folder's format covers it.
  public static byte[] pack(List<Mark> marks) throws IOException {
    var bytes = new ByteArrayOutputStream();
    try (var deflated = new DeflaterOutputStream(bytes)) {
      CodedOutputStream out = CodedOutputStream.newInstance(deflated);
      int key = 0;
      long micros = 0;
      for (Mark mark :
          marks.stream()
              .sorted(Comparator.comparingInt(Mark::key).thenComparingLong(Mark::micros))
              .toList()) {
        out.writeUInt32NoTag(mark.key() - key);
        out.writeUInt32NoTag(mark.probe().ordinal());
        out.writeUInt32NoTag(mark.subject());
        out.writeUInt32NoTag(mark.loop());
        out.writeUInt32NoTag(mark.domain());
        out.writeSInt64NoTag(mark.micros() - micros);
        key = mark.key();
        micros = mark.micros();
      }
      out.flush();
    }
    return bytes.toByteArray();
  }

  public List<Mark> unpack() throws IOException {
    var marks = new ArrayList<Mark>();
    Probe[] probes = Probe.values();
    CodedInputStream in =
        CodedInputStream.newInstance(
            new InflaterInputStream(new ByteArrayInputStream(packedMarks)));
    int key = 0;
    long micros = 0;
    while (!in.isAtEnd()) {
      key += in.readUInt32();
      Probe probe = probes[in.readUInt32()];
      int subject = in.readUInt32();
      int loop = in.readUInt32();
      int domain = in.readUInt32();
      micros += in.readSInt64();
      marks.add(new Mark(key, probe, subject, loop, domain, micros));
    }
    return marks;
  }
}
