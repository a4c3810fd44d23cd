package org.lattice.load.report;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.lattice.load.measure.ClockError;
import org.lattice.load.measure.MachineResult.AppliedFault;
import org.lattice.load.measure.MachineResult.Role;
import org.lattice.load.measure.Verdict;
import tools.jackson.databind.EnumNamingStrategies;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.SerializationFeature;
import tools.jackson.databind.json.JsonMapper;

/** The report of scenarios/REPORT.md. */
public record Report(
    int format,
    boolean passed,
    List<String> problems,
    List<String> departures,
    long seed,
    Map<String, Verdict> promises,
    double copiesRead,
    boolean converged,
    long maxNodeRssMib,
    double actionsPerCpuS,
    Map<String, Long> disconnects,
    ClockError clock,
    Times firstOpens,
    Phase warmup,
    List<Phase> phases,
    List<AppliedFault> faults,
    List<Second> timeline) {
  static final int FORMAT = 1;

  /** One phase. {@code processes} is sorted by CPU, the busiest first. */
  public record Phase(
      String name,
      long beginUs,
      double seconds,
      @Nullable Boolean caughtUp,
      @Nullable Double caughtUpS,
      long actions,
      long deltas,
      double serverCpuS,
      long relayBytes,
      long relayFrames,
      Map<String, Long> relayDropped,
      long leaderChanges,
      Times scheduleLag,
      Times saved,
      Times open,
      Times openCurrent,
      Times deliveredLocally,
      Times delivered,
      Times neverLeft,
      Times drawn,
      List<Groups> groups,
      @JsonProperty("cpu_s_by_role") Map<Role, Double> cpuSByRole,
      List<Use> processes,
      Explanation time) {}

  public record Groups(String typists, String viewers, Times delivered) {}

  public record Use(
      String name,
      Role role,
      double cpuS,
      double pausedMs,
      double longestPauseMs,
      long peakRssMib,
      @Nullable NodeFigures node) {}

  /** The delivery samples scheduled in one second, counted from the warm-up's beginning. */
  public record Second(int second, String phase, Times delivered) {}

  public void write(Path file) throws IOException {
    JsonMapper mapper =
        JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .enumNamingStrategy(EnumNamingStrategies.SNAKE_CASE)
            .enable(SerializationFeature.INDENT_OUTPUT)
            .build();
    Files.writeString(file, mapper.writeValueAsString(this) + "\n");
  }
}
