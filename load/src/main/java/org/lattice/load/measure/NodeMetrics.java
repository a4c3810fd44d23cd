package org.lattice.load.measure;

import com.google.common.base.Strings;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A node's {@code /metrics}, by series: a name with its labels. Nothing here knows which there are,
 * so the report shows whatever a node exports. Counters that are kept by peer are summed, and
 * gauges that are kept by peer are left out. Shards' meters are summed too, so that a split does
 * not rename them.
 */
public record NodeMetrics(Map<String, Double> counters, Map<String, Double> gauges) {
  public static final String UPTIME = "lattice_uptime_seconds_total";

  private static final Pattern SAMPLE = Pattern.compile("(?m)^(\\w+)(\\{.*\\})? (\\S+)$");
  private static final Pattern COUNTER = Pattern.compile(".*_(total|bucket|sum|count)");
  private static final Pattern PEER =
      Pattern.compile("\\{peer=\"[^\"]*\"\\}|(?<=\\{)peer=\"[^\"]*\",|,peer=\"[^\"]*\"");

  private static final Pattern SHARD = Pattern.compile("\\{shard=\"\\d+\"\\}|,shard=\"\\d+\"");

  public static NodeMetrics parse(String page) {
    var metrics = new NodeMetrics(new LinkedHashMap<>(), new LinkedHashMap<>());
    for (Matcher sample = SAMPLE.matcher(page); sample.find(); ) {
      String name = sample.group(1);
      String labels = Strings.nullToEmpty(sample.group(2));
      if (!name.startsWith("lattice_shard_")) {
        labels = SHARD.matcher(labels).replaceFirst("");
      }
      Matcher peer = PEER.matcher(labels);
      double value = Double.parseDouble(sample.group(3));
      if (COUNTER.matcher(name).matches()) {
        metrics.counters.merge(name + peer.replaceFirst(""), value, Double::sum);
      } else if (!peer.find()) {
        metrics.gauges.merge(name + labels, value, Double::sum);
      }
    }
    return metrics;
  }

  /** These gauges, and how far the counters rose. Both readings are of one life of the node. */
  public NodeMetrics since(NodeMetrics earlier) {
    var rises = new LinkedHashMap<String, Double>();
    counters.forEach((series, value) -> rises.put(series, value - earlier.counter(series)));
    return new NodeMetrics(rises, gauges);
  }

  public double counter(String series) {
    return counters.getOrDefault(series, 0.0);
  }
}
