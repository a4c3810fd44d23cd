package org.lattice.load.scenario;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.lattice.client.Editor;
import org.lattice.load.scenario.Fault.Blow;
import org.lattice.load.scenario.Scenario.ConversationSet;
import org.lattice.load.scenario.Scenario.Group;
import org.lattice.load.scenario.Scenario.Phase;
import org.lattice.load.support.BenchException;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Turns a scenario file into a {@link Scenario}, or says which field is wrong. */
public final class ScenarioReader {
  private static final JsonMapper JSON =
      JsonMapper.builder().enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION).build();
  private static final String HOST_PREFIX = "host:";

  private enum Verb {
    KILL,
    PAUSE,
    CUT,
    SPLIT,
    ADD,
    DRAIN,
    STOP,
    STARVE,
    HALF_SPEED,
    STEP_DOWN,
    UPGRADE,
    GO_BACK,
    FINISH_UPGRADE,
    LINK_DOWN,
    HEAL,
    RESTART,
    RELAY_RESTART,
    RELAY_DOWN
  }

  private final Overrides overrides;
  private final Scenario.Domains domains;
  private final Range allDomains;
  private final List<String> setNames = new ArrayList<>();
  private final List<String> groupNames = new ArrayList<>();
  private final List<String> phaseNames = new ArrayList<>();

  private ScenarioReader(Overrides overrides, Scenario.Domains domains) {
    this.overrides = overrides;
    this.domains = domains;
    this.allDomains = new Range(0, domains.count() - 1);
  }

  public static Scenario read(String json, Overrides overrides) {
    try {
      Scenario whole =
          Fields.read(
              JSON.readTree(json),
              "",
              top ->
                  new ScenarioReader(
                          overrides, top.object("domains", fields -> domains(fields, overrides)))
                      .scenario(top));
      return overrides.cuts().applyTo(whole);
    } catch (JacksonException e) {
      String line = e.getLocation() == null ? "" : " at line " + e.getLocation().getLineNr();
      throw new BenchException(
          "the scenario is not JSON" + line + ": " + e.getOriginalMessage(), e);
    }
  }

  private Scenario scenario(Fields top) {
    if (!domains.real().containsAll(overrides.conditions().shards().keySet())
        || !domains.real().containsAll(overrides.conditions().nodes().keySet())) {
      throw new BenchException(
          "--shards must name real domains, as must --nodes: no stand-ins, and from 0 to "
              + allDomains.high());
    }
    top.text("about");
    JsonNode seed = top.node("seed");
    top.require(seed.isInt() || seed.isLong(), "seed", "must be a whole number");
    List<ConversationSet> sets = top.list("conversations", this::set);
    var phases = new ArrayList<Phase>();
    phases.add(new Phase("warm-up", top.number("warmup_s"), List.of(), null, false));
    phases.addAll(top.list("phases", this::phase));
    return new Scenario(
        overrides.seed() != null ? overrides.seed() : seed.longValue(),
        top.number("settle_s"),
        top.number("behind_s", 5),
        withAddedNodes(phases),
        top.object("relay", ScenarioReader::relay),
        sets,
        top.list("clients", this::group),
        List.copyOf(phases));
  }

  private Scenario.Domains withAddedNodes(List<Phase> phases) {
    Map<Integer, Integer> nodes = new TreeMap<>(domains.otherNodes());
    for (int domain : domains.real()) {
      int added = Scenario.nodesAdded(phases, domain);
      if (added > 0) {
        nodes.put(domain, domains.nodesOf(domain) + added);
      }
    }
    return new Scenario.Domains(
        domains.count(),
        domains.nodes(),
        nodes,
        domains.accounts(),
        domains.skew(),
        domains.focus());
  }

  private static Scenario.Domains domains(Fields fields, Overrides overrides) {
    Focus focus = overrides.focus();
    int count = fields.integer("count", 1);
    if (focus.domains().stream().anyMatch(domain -> domain < 0 || domain >= count)) {
      throw new BenchException("--focus must name domains from 0 to " + (count - 1));
    }
    return new Scenario.Domains(
        count,
        fields.integer("nodes", 1),
        overrides.conditions().nodes(),
        fields.integer("accounts", 1),
        fields.number("skew"),
        focus);
  }

  private static Scenario.Relay relay(Fields fields) {
    fields.require(fields.number("mbit_s") > 0, "mbit_s", "must be above 0");
    return new Scenario.Relay(
        fields.range("delay_ms", new Range(0, Integer.MAX_VALUE - 1)),
        fields.number("jitter_ms"),
        fields.probability("loss"),
        fields.number("loss_burst_ms", 0),
        fields.probability("duplicate"),
        fields.has("reorder") ? fields.probability("reorder") : 0,
        fields.number("reorder_ms", 0),
        fields.number("mbit_s"));
  }

  private ConversationSet set(Fields fields) {
    Range from = domainRange(fields);
    Integer host = fields.has("host") ? domain(fields, "host").low() : null;
    int available = from.size() + (host == null || from.contains(host) ? 0 : 1);
    return new ConversationSet(
        name(fields, setNames),
        fields.integer("count", 1),
        fields.range("servers", new Range(1, available)),
        from,
        host,
        fields.number("skew", 0),
        fields.integer("chars", 0, 1000),
        fields.integer("history", 0, 0),
        fields.flag("through_groups"));
  }

  private Group group(Fields fields) {
    Typing typing = typing(fields);
    int count = fields.integer("count", 0);
    // Phase 0 is the warm-up, which a file cannot name.
    int start = fields.has("start") ? 1 + fields.indexIn("start", phaseNames) : 0;
    int stop = 1 + (fields.has("stop") ? fields.indexIn("stop", phaseNames) : phaseNames.size());
    fields.require(start <= stop, "stop", "must not come before start");
    return new Group(
        name(fields, groupNames),
        (int) Math.round(count * (typing.types() ? overrides.typists() : overrides.readers())),
        fields.indexIn("in", setNames),
        domainRange(fields),
        fields.integer("open", 1, 1),
        start,
        stop,
        typing);
  }

  private Typing typing(Fields fields) {
    List<Double> mix =
        fields.has("mix") ? fields.object("mix", ScenarioReader::mix) : Typing.DEFAULT_MIX;
    fields.require(mix.stream().anyMatch(weight -> weight > 0), "mix", "must have some weight");
    String alphabet = fields.has("alphabet") ? fields.text("alphabet") : Typing.DEFAULT_ALPHABET;
    fields.require(!alphabet.isEmpty(), "alphabet", "must not be empty");
    fields.require(fields.number("burst", 1) >= 1, "burst", "must be 1 or more");
    int span = fields.integer("span", 1, Typing.DEFAULT_SPAN);
    // The client library splits a longer paste, and the audit takes each operation for an action.
    int maxSpan =
        Editor.PIECE_CHARS / (alphabet.codePoints().allMatch(Character::isBmpCodePoint) ? 1 : 2);
    fields.require(span <= maxSpan, "span", "must be at most " + maxSpan + " with this alphabet");
    return new Typing(
        fields.number("rate", 0) * overrides.rate(),
        fields.number("burst", 1),
        fields.number("pause_s", 0),
        fields.flag("shared"),
        mix,
        span,
        alphabet);
  }

  private static List<Double> mix(Fields fields) {
    return Arrays.stream(ActionKind.values())
        .map(kind -> fields.number(Fields.key(kind), 0))
        .toList();
  }

  private Phase phase(Fields fields) {
    return new Phase(
        name(fields, phaseNames),
        fields.number("seconds"),
        fields.has("faults") ? fields.list("faults", this::fault) : List.of(),
        fields.has("fill") ? fields.object("fill", this::fill) : null,
        fields.flag("catch_up"));
  }

  private Scenario.Fill fill(Fields fields) {
    return new Scenario.Fill(fields.indexIn("in", setNames), fields.integer("versions", 0));
  }

  private Fault fault(Fields fields) {
    return switch (fields.choice("do", Verb.class)) {
      case KILL -> hit(Blow.KILL, fields);
      case PAUSE -> hit(Blow.PAUSE, fields);
      case CUT -> hit(Blow.CUT, fields);
      case ADD -> Fault.add(fields.integer("domain", 0));
      case DRAIN -> hit(Blow.DRAIN, fields);
      case STOP -> hit(Blow.STOP, fields);
      case STARVE -> hit(Blow.STARVE, fields);
      case HALF_SPEED -> hit(Blow.HALF_SPEED, fields);
      case STEP_DOWN -> hit(Blow.STEP_DOWN, fields);
      case UPGRADE -> hit(Blow.UPGRADE, fields);
      case GO_BACK -> hit(Blow.GO_BACK, fields);
      case FINISH_UPGRADE ->
          new Fault.Hit(Blow.FINISH_UPGRADE, target(fields), Fault.Victim.LEADER);
      case SPLIT -> new Fault.Hit(Blow.SPLIT, target(fields), Fault.Victim.LEADER);
      case LINK_DOWN -> new Fault.LinkDown(target(fields), fields.flag("hold"));
      case HEAL -> new Fault.Heal(target(fields));
      case RESTART -> new Fault.Restart(target(fields), fields.choice("disk", Fault.Disk.class));
      case RELAY_RESTART -> new Fault.RelayRestart();
      case RELAY_DOWN -> new Fault.RelayDown();
    };
  }

  private Fault hit(Blow blow, Fields fields) {
    return new Fault.Hit(blow, target(fields), fields.choice("node", Fault.Victim.class));
  }

  private Fault.Target target(Fields fields) {
    JsonNode node = fields.node("domain");
    if (!node.isString()) {
      return new Fault.Numbered(
          node.isArray() ? fields.range("domain", allDomains) : domain(fields, "domain"));
    }
    return new Fault.HostOf(
        fields.indexIn("domain", setNames.stream().map(set -> HOST_PREFIX + set).toList()));
  }

  private Range domain(Fields fields, String name) {
    int domain = fields.integer(name, 0);
    return fields.within(name, new Range(domain, domain), allDomains);
  }

  private Range domainRange(Fields fields) {
    return fields.has("domains") ? fields.range("domains", allDomains) : allDomains;
  }

  private static String name(Fields fields, List<String> taken) {
    String name = fields.text("name");
    fields.require(!taken.contains(name), "name", "repeats \"" + name + "\"");
    taken.add(name);
    return name;
  }
}
