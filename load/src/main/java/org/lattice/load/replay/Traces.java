package org.lattice.load.replay;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.lattice.load.replay.Script.Patch;
import org.lattice.load.replay.Script.Turn;

/**
 * Editing traces. A sequential one has a single writer. In a concurrent one, each transaction names
 * its agent and the transactions that the agent had seen last.
 */
final class Traces {
  /** Each writer gets a domain of three processes. */
  private static final int MAX_AGENTS = 8;

  private final List<Turn> turns = new ArrayList<>();

  /** For each transaction, how many of each agent's it includes, itself among them. */
  private final List<int[]> included = new ArrayList<>();

  /** For each transaction, how many of each agent's are listed up to and including it. */
  private final List<int[]> listed = new ArrayList<>();

  /** For each agent, the indexes of its transactions. */
  private final List<List<Integer>> indexes = new ArrayList<>();

  private Traces() {
    for (int agent = 0; agent < MAX_AGENTS; agent++) {
      indexes.add(new ArrayList<>());
    }
  }

  static Script read(Field trace) throws IOException {
    String start = trace.has("startContent") ? trace.get("startContent").text() : "";
    List<Field> transactions = trace.get("txns").list();
    Traces reader = new Traces();
    if (transactions.stream().anyMatch(t -> t.has("parents") || t.has("agent"))) {
      for (Field transaction : transactions) {
        reader.addConcurrent(transaction);
      }
    } else {
      reader.addSequential(transactions, start.codePointCount(0, start.length()));
    }
    return new Script(trace.path(), start, reader.turns, trace.get("endContent").text());
  }

  private void addSequential(List<Field> transactions, long startLength) throws IOException {
    long length = startLength;
    for (Field transaction : transactions) {
      List<Patch> patches = new ArrayList<>();
      for (Field field : transaction.get("patches").list()) {
        Patch patch = field.patch();
        field.checkFits(patch, length);
        length += patch.growth();
        patches.add(patch);
      }
      turns.add(new Turn(0, 0, patches));
    }
  }

  private void addConcurrent(Field transaction) throws IOException {
    int agent = transaction.get("agent").count();
    if (agent >= MAX_AGENTS) {
      throw transaction.get("agent").error("agents are numbered 0 to " + (MAX_AGENTS - 1));
    }
    int[] known = merge(transaction.get("parents"));
    if (known[agent] != indexes.get(agent).size()) {
      throw transaction.error("its parents leave out an earlier transaction of the same agent");
    }
    List<Patch> patches = new ArrayList<>();
    for (Field field : transaction.get("patches").list()) {
      patches.add(field.patch());
    }
    Turn turn = new Turn(agent, prefixSeen(transaction, agent, known), patches);

    known[agent]++;
    included.add(known);
    indexes.get(agent).add(turns.size());
    listed.add(indexes.stream().mapToInt(List::size).toArray());
    turns.add(turn);
  }

  private int[] merge(Field parents) throws IOException {
    int[] known = new int[MAX_AGENTS];
    for (Field parent : parents.list()) {
      if (parent.count() >= turns.size()) {
        throw parent.error("a parent must be an earlier transaction");
      }
      int[] more = included.get(parent.count());
      Arrays.setAll(known, agent -> Math.max(known[agent], more[agent]));
    }
    return known;
  }

  /** A writer sees the host's order up to some point, so its knowledge must have that shape. */
  private int prefixSeen(Field transaction, int agent, int[] known) throws IOException {
    int seen = 0;
    for (int other = 0; other < MAX_AGENTS; other++) {
      if (other != agent && known[other] > 0) {
        seen = Math.max(seen, indexes.get(other).get(known[other] - 1) + 1);
      }
    }
    for (int other = 0; seen > 0 && other < MAX_AGENTS; other++) {
      if (other != agent && known[other] != listed.get(seen - 1)[other]) {
        throw transaction.error(
            "it has seen transaction %d but not %d, which no client could if they are ordered as listed"
                .formatted(seen - 1, indexes.get(other).get(known[other])));
      }
    }
    return seen;
  }
}
