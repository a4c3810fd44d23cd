package org.lattice.node.admin;

import com.google.common.collect.Table;
import com.google.common.collect.Tables;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import org.lattice.platform.meter.Counter;
import org.lattice.platform.meter.Meters;
import org.lattice.platform.meter.QueueMeter;
import org.lattice.platform.meter.Stage;

/** Writes the meters of a node's shards in Prometheus's text format. */
final class MeterText {
  private final StringBuilder text = new StringBuilder();
  private final Map<Integer, Meters> shards;

  private MeterText(Map<Integer, Meters> shards) {
    this.shards = shards;
  }

  /** The only shard of a domain gets no label. */
  static String of(Map<Integer, Meters> shards) {
    var out = new MeterText(shards);
    out.counters();
    out.queues("queue_held", "gauge", "In each queue, in the unit of its name.", QueueMeter::held);
    out.queues("queue_dropped_total", "counter", "Dropped by each queue.", QueueMeter::dropped);
    out.queues(
        "queue_parked_total", "counter", "Set aside for later by each queue.", QueueMeter::parked);
    out.describe(
        "stage_seconds", "histogram", "How long each stage of the work took, for a sample.");
    shards.forEach(
        (shard, meters) -> meters.stages().forEach((name, stage) -> out.stage(shard, name, stage)));
    return out.text.toString();
  }

  private void counters() {
    Table<String, Integer, Counter> all =
        Tables.newCustomTable(new LinkedHashMap<>(), LinkedHashMap::new);
    shards.forEach(
        (shard, meters) ->
            meters.counters().forEach((name, counter) -> all.put(name + "_total", shard, counter)));
    all.rowMap()
        .forEach(
            (name, counters) -> {
              describe(name, "counter", counters.values().iterator().next().help());
              counters.forEach((shard, counter) -> sample(name, shard, counter.value()));
            });
  }

  private void queues(String name, String type, String help, ToLongFunction<QueueMeter> value) {
    describe(name, type, help);
    shards.forEach(
        (shard, meters) ->
            meters
                .queues()
                .forEach(
                    (queue, meter) ->
                        sample(name, shard, value.applyAsLong(meter), label("queue", queue))));
  }

  private void stage(int shard, String name, Stage stage) {
    String label = label("stage", name);
    int bounds = Stage.BOUNDS_MICROS.length();
    long samples = 0;
    for (int bucket = 0; bucket <= bounds; bucket++) {
      samples += stage.samplesIn(bucket);
      String bound =
          bucket == bounds ? "+Inf" : Double.toString(Stage.BOUNDS_MICROS.get(bucket) / 1e6);
      sample("stage_seconds_bucket", shard, samples, label, label("le", bound));
    }
    sample("stage_seconds_sum", shard, stage.sumNanos() / 1e9, label);
    sample("stage_seconds_count", shard, samples, label);
  }

  private void describe(String name, String type, String help) {
    text.append("# HELP lattice_").append(name).append(' ').append(help).append('\n');
    text.append("# TYPE lattice_").append(name).append(' ').append(type).append('\n');
  }

  private void sample(String name, int shard, Number value, String... labels) {
    List<String> all = new ArrayList<>(List.of(labels));
    if (shards.size() > 1) {
      all.add(label("shard", shard));
    }
    text.append("lattice_").append(name);
    if (!all.isEmpty()) {
      text.append('{').append(String.join(",", all)).append('}');
    }
    text.append(' ').append(value).append('\n');
  }

  private static String label(String name, Object value) {
    return name + "=\"" + value + "\"";
  }
}
