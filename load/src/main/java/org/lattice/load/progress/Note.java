package org.lattice.load.progress;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.Map;

/** All that parts and the board can say to each other. None of it tells anyone what to do. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "note")
@JsonSubTypes({
  @JsonSubTypes.Type(Note.Hello.class),
  @JsonSubTypes.Type(Note.Time.class),
  @JsonSubTypes.Type(Note.Reached.class),
  @JsonSubTypes.Type(Note.Failed.class)
})
sealed interface Note {
  /** A part's first note. The run's id keeps out the parts of any other run. */
  record Hello(String run, String part) implements Note {}

  /**
   * A part sends its own clock; the board returns that, with the run's clock and its wall clock.
   */
  record Time(long partMicros, long runMicros, long wallMillis) implements Note {}

  /** From a part: it has got this far. From the board: all have, with their counts summed. */
  record Reached(String milestone, long atMicros, Map<String, Long> counts) implements Note {}

  record Failed(String reason) implements Note {}
}
