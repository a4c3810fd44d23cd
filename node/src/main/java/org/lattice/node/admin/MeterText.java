package org.lattice.node.admin;

import java.util.function.ToLongFunction;
import org.lattice.platform.meter.Meters;
import org.lattice.platform.meter.QueueMeter;
import org.lattice.platform.meter.Stage;

/** Writes a loop's meters in Prometheus's text format. */
final class MeterText {
  private final StringBuilder text = new StringBuilder();

  private MeterText() {}

  static String of(Meters meters) {
    var out = new MeterText();
    meters
        .counters()
        .forEach(
            (name, counter) -> {
              out.describe(name + "_total", "counter", counter.help());
              out.sample(name + "_total", counter.value());
            });
    out.queues(
        meters, "queue_held", "gauge", "In each queue, in the unit of its name.", QueueMeter::held);
    out.queues(
        meters, "queue_dropped_total", "counter", "Dropped by each queue.", QueueMeter::dropped);
    out.queues(
        meters,
        "queue_parked_total",
        "counter",
        "Set aside for later by each queue.",
        QueueMeter::parked);
    out.describe(
        "stage_seconds", "histogram", "How long each stage of the work took, for a sample.");
    meters.stages().forEach(out::stage);
    return out.text.toString();
  }

  private void queues(
      Meters meters, String name, String type, String help, ToLongFunction<QueueMeter> value) {
    describe(name, type, help);
    meters
        .queues()
        .forEach(
            (queue, meter) -> sample(name + "{queue=\"" + queue + "\"}", value.applyAsLong(meter)));
  }

  private void stage(String name, Stage stage) {
    String label = "stage=\"" + name + "\"";
    int bounds = Stage.BOUNDS_MICROS.length();
    long samples = 0;
    for (int bucket = 0; bucket <= bounds; bucket++) {
      samples += stage.samplesIn(bucket);
      String bound =
          bucket == bounds ? "+Inf" : Double.toString(Stage.BOUNDS_MICROS.get(bucket) / 1e6);
      sample("stage_seconds_bucket{" + label + ",le=\"" + bound + "\"}", samples);
    }
    sample("stage_seconds_sum{" + label + "}", stage.sumNanos() / 1e9);
    sample("stage_seconds_count{" + label + "}", samples);
  }

  private void describe(String name, String type, String help) {
    text.append("# HELP lattice_").append(name).append(' ').append(help).append('\n');
    text.append("# TYPE lattice_").append(name).append(' ').append(type).append('\n');
  }

  private void sample(String series, Number value) {
    text.append("lattice_").append(series).append(' ').append(value).append('\n');
  }
}
