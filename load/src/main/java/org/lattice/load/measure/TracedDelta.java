package org.lattice.load.measure;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonFormat.Shape;
import java.util.List;

/**
 * What one worker's clients saw of a traced delta. Times are on the run's clock.
 *
 * @param group its typist's, as are {@code domain} and {@code author}
 * @param scheduledMicros for each of its actions
 * @param sentMicros each time that its typist sent it; empty in other workers
 * @param savedMicros when its typist first heard that; empty in other workers
 */
@JsonFormat(shape = Shape.ARRAY)
public record TracedDelta(
    int key,
    int host,
    int domain,
    int group,
    int author,
    List<Long> scheduledMicros,
    List<Long> sentMicros,
    List<Long> savedMicros,
    List<Arrival> arrivals) {

  /**
   * A followed viewer's document holds the delta.
   *
   * @param viewer its address, as the subject of a mark
   * @param firstAction the earlier ones were scheduled before it opened the conversation
   * @param weight how many viewers it stands for
   */
  @JsonFormat(shape = Shape.ARRAY)
  public record Arrival(
      int domain, int group, int viewer, int firstAction, float weight, long micros) {}
}
