package org.lattice.simulation.check;

import com.google.common.base.Ascii;
import com.google.protobuf.MessageOrBuilder;
import com.google.protobuf.TextFormat;
import java.util.function.Supplier;

/** The story of a run, for whoever debugs it. A line costs nothing unless it is wanted. */
public interface Trace {
  Trace NONE = _ -> {};

  void add(Supplier<String> line);

  static String describe(MessageOrBuilder message) {
    String text = TextFormat.printer().emittingSingleLine(true).printToString(message);
    return Ascii.truncate(text, 160, "...");
  }
}
