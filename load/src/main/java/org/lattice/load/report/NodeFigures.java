package org.lattice.load.report;

import static java.util.Objects.requireNonNullElse;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.lattice.load.measure.NodeMetrics;

/**
 * What one node says of one phase.
 *
 * @param loopBusy the share of the time in which its busiest loop had work
 * @param shardsBusy that share for each shard's loop; 0 for one that shares the root's
 * @param stages each histogram that gained samples, by its label
 * @param counters how far each rose, if it did
 * @param gauges as the phase ended
 */
public record NodeFigures(
    double loopBusy,
    Map<Integer, Double> shardsBusy,
    Map<String, Stage> stages,
    Map<String, Double> counters,
    Map<String, Double> gauges) {
  private static final Pattern BUCKET =
      Pattern.compile("(\\w+)_bucket\\{(?:(\\w+=\"([^\"]*)\".*),)?le=\"([^\"]*)\"\\}");
  private static final Pattern SHARD_BUSY =
      Pattern.compile("lattice_shard_busy_seconds_total\\{shard=\"(\\d+)\"\\}");

  /** Percentiles are interpolated within a histogram's buckets. */
  public record Stage(long samples, double meanMs, double p50Ms, double p99Ms) {}

  private record Bucket(double boundSeconds, double samplesUpTo) {}

  private record Histogram(String label, String sumSeries, String countSeries) {}

  static NodeFigures of(NodeMetrics metrics) {
    var counters = new LinkedHashMap<String, Double>();
    var buckets = new LinkedHashMap<Histogram, List<Bucket>>();
    metrics
        .counters()
        .forEach(
            (series, value) -> {
              Matcher bucket = BUCKET.matcher(series);
              if (bucket.matches()) {
                String name = bucket.group(1);
                String labels = bucket.group(2) == null ? "" : "{" + bucket.group(2) + "}";
                var histogram =
                    new Histogram(
                        requireNonNullElse(bucket.group(3), name),
                        name + "_sum" + labels,
                        name + "_count" + labels);
                double bound = Double.parseDouble(bucket.group(4).replace("Inf", "Infinity"));
                buckets
                    .computeIfAbsent(histogram, _ -> new ArrayList<>())
                    .add(new Bucket(bound, value));
              } else if (value != 0) {
                counters.put(series, round(value));
              }
            });
    var stages = new LinkedHashMap<String, Stage>();
    buckets.forEach(
        (histogram, steps) -> {
          counters.remove(histogram.sumSeries());
          counters.remove(histogram.countSeries());
          double samples = steps.getLast().samplesUpTo();
          if (samples > 0) {
            double meanMs = round(1000 * metrics.counter(histogram.sumSeries()) / samples);
            stages.put(
                histogram.label(),
                new Stage((long) samples, meanMs, quantileMs(steps, 0.5), quantileMs(steps, 0.99)));
          }
        });
    double busy =
        metrics.counter("lattice_loop_busy_seconds_total") / metrics.counter(NodeMetrics.UPTIME);
    Map<Integer, Double> shards = shardsBusy(metrics);
    return new NodeFigures(
        shards.values().stream().reduce(round(busy), Math::max),
        shards,
        stages,
        counters,
        metrics.gauges());
  }

  boolean leads(int shard) {
    return gauges.getOrDefault("lattice_shard_leading{shard=\"" + shard + "\"}", 0.0) > 0;
  }

  private static Map<Integer, Double> shardsBusy(NodeMetrics metrics) {
    var shares = new TreeMap<Integer, Double>();
    for (String series : metrics.counters().keySet()) {
      Matcher shard = SHARD_BUSY.matcher(series);
      if (shard.matches()) {
        shares.put(
            Integer.valueOf(shard.group(1)),
            round(metrics.counter(series) / metrics.counter(NodeMetrics.UPTIME)));
      }
    }
    return shares;
  }

  /** Past the last finite bound, that bound. */
  private static double quantileMs(List<Bucket> buckets, double quantile) {
    double rank = quantile * buckets.getLast().samplesUpTo();
    var below = new Bucket(0, 0);
    for (Bucket bucket : buckets.subList(0, buckets.size() - 1)) {
      if (bucket.samplesUpTo() >= rank) {
        double part = (rank - below.samplesUpTo()) / (bucket.samplesUpTo() - below.samplesUpTo());
        return round(
            1000 * (below.boundSeconds() + part * (bucket.boundSeconds() - below.boundSeconds())));
      }
      below = bucket;
    }
    return round(1000 * below.boundSeconds());
  }

  private static double round(double value) {
    return Math.round(value * 1000) / 1000.0;
  }
}
