package org.lattice.document.benchmark;

import static com.google.common.base.Preconditions.checkState;
import static org.lattice.document.benchmark.Typing.AUTHOR;
import static org.lattice.document.benchmark.Typing.MESSAGE;

import com.google.protobuf.ByteString;
import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.lattice.document.Conversation;
import org.lattice.document.Delta;
import org.lattice.document.Entry;
import org.lattice.document.LocalConversation;
import org.lattice.document.MalformedException;
import org.lattice.document.Op;
import org.lattice.document.Step;
import org.lattice.document.Transform;

/** Times the work on documents. Each time is a median of the thread's CPU time. */
public final class DocumentBenchmark {
  private static final int RUNS = 9;
  private static final List<String> PARTS =
      List.of("keystrokes", "hot", "backlogs", "pairwise", "clients", "sizes");

  /** Results go here so that the compiler cannot drop the work. */
  static volatile Object sink = "";

  private DocumentBenchmark() {}

  public static void main(String[] args) throws Exception {
    for (String part : args.length == 0 ? PARTS : List.of(args)) {
      switch (part) {
        case "keystrokes" -> keystrokes();
        case "hot" -> {
          hot(200);
          hot(2_000);
        }
        case "backlogs" -> {
          backlogs(40_000);
          backlogs(400_000);
        }
        case "pairwise" -> {
          for (int edits : new int[] {1, 100, 2_000}) {
            staleDelta(40_000, edits);
          }
        }
        case "clients" -> clients();
        case "sizes" -> {
          large();
          heap();
        }
        default -> throw new IllegalArgumentException("choose among " + PARTS);
      }
    }
  }

  /** What a node or a client does for each keystroke of everyday traffic. */
  private static void keystrokes() throws Exception {
    Everyday traffic = new Everyday();
    List<ByteString> entries = traffic.entries;
    List<ByteString> deltas = parse(entries).stream().map(entry -> entry.delta().bytes()).toList();
    time("Entry.parse", entries.size(), () -> each(entries, (_, entry) -> Entry.parse(entry)));
    time(
        "host: parse and order",
        deltas.size(),
        () -> {
          List<Conversation> all = traffic.savedBefore.stream().map(Conversation::load).toList();
          return each(deltas, (turn, delta) -> all.get(turn).order(Delta.parse(delta), 1L << 40));
        });
    time(
        "follower: parse, chain and replay",
        entries.size(),
        () -> {
          List<Conversation> all = traffic.savedBefore.stream().map(Conversation::load).toList();
          return each(
              entries,
              (turn, bytes) -> {
                Entry entry = Entry.parse(bytes);
                ByteString hash = entry.hashAfter(all.get(turn).hash());
                all.get(turn).replay(entry);
                return hash;
              });
        });
    List<Entry> parsed = parse(entries);
    time(
        "client: applyRemote",
        entries.size(),
        () -> {
          List<LocalConversation> all = new ArrayList<>();
          for (ByteString content : traffic.contentBefore) {
            all.add(unpackedClient(content));
          }
          return each(
              parsed,
              (turn, entry) -> {
                all.get(turn).applyRemote(AUTHOR, 0, entry.ops());
                return all;
              });
        });
    List<Conversation> after =
        Collections.nCopies(10, traffic.after).stream().flatMap(List::stream).toList();
    List<ByteString> saved = after.stream().map(Conversation::save).toList();
    time("save after 200 keystrokes", after.size(), () -> each(after, (_, one) -> one.save()));
    time("load", saved.size(), () -> each(saved, (_, one) -> Conversation.load(one)));
    time(
        "load and content",
        saved.size(),
        () -> each(saved, (_, one) -> Conversation.load(one).content()));
  }

  private interface Turn<T> {
    Object take(int conversation, T input) throws Exception;
  }

  private static <T> Callable<?> each(List<T> inputs, Turn<T> turn) {
    return () -> {
      Object last = inputs;
      for (int i = 0; i < inputs.size(); i++) {
        last = turn.take(i % Everyday.CONVERSATIONS, inputs.get(i));
      }
      return last;
    };
  }

  /** 300 writers, each at its own place in one message. */
  private static void hot(int behind) throws Exception {
    Typing typing = new Typing().typeAtRandom(100_000);
    ByteString saved = typing.conversation.save();
    int start = typing.version();
    List<Typing.Writer> writers = Stream.generate(() -> typing.new Writer()).limit(300).toList();
    int gap = Typing.lengthAt(start - behind) / writers.size();
    int[] turns = typing.random.ints(50_000, 0, writers.size()).toArray();
    int[] typed = new int[writers.size()];
    int[] typedAtBase = new int[writers.size()];
    for (int i = 0; i < turns.length; i++) {
      if (i > behind) {
        typedAtBase[turns[i - behind - 1]]++;
      }
      int writer = turns[i];
      int cursor = gap * writer + Arrays.stream(typedAtBase, 0, writer).sum() + typed[writer]++;
      typing.order(writers.get(writer).keystroke(typing.version() - behind, cursor));
    }
    timeReplay("replay, 300 writers " + behind + " behind", saved, typing, start);
  }

  private static void backlogs(int behind) throws Exception {
    Typing typing = new Typing().typeAtRandom(2 * behind);
    ByteString saved = typing.conversation.save();
    int start = typing.version();
    List<Typing.Writer> writers = Stream.generate(() -> typing.new Writer()).limit(20).toList();
    for (int i = 0; i < 20 * 1_400; i++) {
      int position = typing.random.nextInt(Typing.lengthAt(behind));
      typing.order(writers.get(i % 20).keystroke(behind, position));
    }
    timeReplay("replay, 20 backlogs of 1,400, " + behind + " behind", saved, typing, start);
  }

  private static void timeReplay(String name, ByteString saved, Typing typing, int start)
      throws Exception {
    List<ByteString> bytes = typing.history.stream().skip(start).map(Entry::bytes).toList();
    time(
        name,
        bytes.size(),
        () -> {
          Conversation conversation = unpacked(saved);
          List<Entry> entries = parse(bytes);
          return () -> replay(conversation, entries);
        });
  }

  private static void staleDelta(int behind, int edits) throws Exception {
    Typing typing = new Typing().typeAtRandom(2 * behind);
    List<Step> steps =
        Collections.nCopies(edits, Typing.insert(Typing.lengthAt(behind) / edits, "k"));
    Delta delta = typing.new Writer().delta(behind, new Op.Edit(MESSAGE, steps));
    ByteString saved = typing.conversation.save();
    List<Entry> missed = typing.history.subList(behind, typing.version());
    Callable<List<Op>> pairwise =
        () -> {
          List<Op> ops = delta.ops();
          for (Entry entry : missed) {
            ops = Transform.transform(entry.ops(), ops).later();
          }
          return ops;
        };
    checkState(pairwise.call().equals(Conversation.load(saved).order(delta, 0).ops()));
    String name = edits + " edits " + behind + " behind: ";
    time(name + "pairwise rebase", 1, () -> pairwise);
    time(
        name + "order",
        1,
        () -> {
          Conversation conversation = unpacked(saved);
          return () -> conversation.order(delta, 0);
        });
  }

  private static void clients() throws Exception {
    Typing typing = new Typing().typeAtRandom(200_000);
    ByteString content = typing.conversation.content();
    int start = typing.version();
    List<Entry> later = typing.typeAtRandom(40_000).history.subList(start, typing.version());
    for (int[] shape : new int[][] {{1, 0}, {1, 5}, {1, 1_400}, {30, 5}}) {
      time(
          "applyRemote, " + shape[0] + " clients with " + shape[1] + " unsaved",
          shape[0] * later.size(),
          () -> {
            List<LocalConversation> clients = new ArrayList<>();
            while (clients.size() < shape[0]) {
              clients.add(unpackedClient(content));
              for (int i = 0; i < shape[1]; i++) {
                clients.getLast().insert(MESSAGE, typing.random.nextInt(200_000), "k");
              }
            }
            return () -> {
              for (Entry entry : later) {
                clients.forEach(client -> client.applyRemote(AUTHOR, 0, entry.ops()));
              }
              return clients;
            };
          });
    }
  }

  private static void large() throws Exception {
    Conversation conversation = new Typing().typeAtRandom(1_000_000).conversation;
    ByteString saved = conversation.save();
    time("1,000,000 versions: save " + saved.size() + " bytes", 1, () -> conversation::save);
    time("1,000,000 versions: load and unpack", 1, () -> () -> unpacked(saved));
    time("1,000,000 versions: content", 1, () -> unpacked(saved)::content);
    heapOf("1,000,000 versions", 5, () -> unpacked(saved), conversation.weight());
  }

  private static void heap() throws Exception {
    for (int keystrokes : new int[] {0, 100}) {
      Conversation conversation = new Typing().typeAtRandom(keystrokes).conversation;
      ByteString saved = conversation.save();
      String name = "1,000 characters and " + keystrokes + " scattered keystrokes";
      heapOf(name, 20_000, () -> unpacked(saved), conversation.weight());
      ByteString content = conversation.content();
      heapOf(name + ", client", 20_000, () -> unpackedClient(content), 0);
    }
  }

  private static LocalConversation unpackedClient(ByteString content) throws MalformedException {
    LocalConversation client = LocalConversation.load(AUTHOR, content);
    client.messages().forEach(message -> client.text(message.id()));
    return client;
  }

  /** Reading an item makes the message's tree. */
  private static Conversation unpacked(ByteString saved) {
    Conversation conversation = Conversation.load(saved);
    sink = conversation.attributesAt(MESSAGE, 0);
    return conversation;
  }

  private static List<Entry> parse(List<ByteString> bytes) throws Exception {
    List<Entry> entries = new ArrayList<>(bytes.size());
    for (ByteString entry : bytes) {
      entries.add(Entry.parse(entry));
    }
    return entries;
  }

  private static Conversation replay(Conversation conversation, List<Entry> entries)
      throws Exception {
    for (Entry entry : entries) {
      conversation.replay(entry);
    }
    return conversation;
  }

  /** Times the work that {@code prepare} returns, and counts what its last run allocates. */
  private static void time(String name, int operations, Callable<Callable<?>> prepare)
      throws Exception {
    ThreadMXBean thread = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    long[] nanos = new long[RUNS];
    long bytes = 0;
    for (int run = 0; run < RUNS; run++) {
      Callable<?> work = prepare.call();
      long startBytes = thread.getCurrentThreadAllocatedBytes();
      long start = thread.getCurrentThreadCpuTime();
      sink = work.call();
      nanos[run] = thread.getCurrentThreadCpuTime() - start;
      bytes = thread.getCurrentThreadAllocatedBytes() - startBytes;
    }
    Arrays.sort(nanos);
    System.out.printf(
        "%-62s %,14.2f us %,12d B allocated%n",
        name, nanos[RUNS / 2] / 1e3 / operations, bytes / operations);
  }

  private static void heapOf(String name, int copies, Callable<?> create, long weight)
      throws Exception {
    sink = "";
    List<Object> kept = new ArrayList<>(copies);
    long before = usedHeap();
    while (kept.size() < copies) {
      kept.add(create.call());
    }
    long each = (usedHeap() - before) / copies;
    sink = kept;
    System.out.printf("%-62s %,14d B%s%n", name, each, weight > 0 ? ", weight " + weight : "");
  }

  private static long usedHeap() {
    System.gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }
}
