package org.lattice.cli;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.io.MoreFiles;
import com.google.common.math.Quantiles;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.concurrent.FutureTask;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.lattice.client.Credentials;
import org.lattice.node.ClientTls;
import org.lattice.node.admin.Admin;
import org.lattice.node.admin.AdminClient;
import org.lattice.node.launch.LocalDomain;
import org.lattice.node.launch.LocalFederation;
import org.lattice.node.launch.LocalNode;

/** Times the operator's commands on one domain. See benchmarks/README.md. */
final class OperationsBenchmark {
  private static final String SECRET = ".0123456789abcdefghij";
  private static final String GUEST = "u1@alpha.test";
  private static final String LATTICE = "target/current/bin/lattice";
  private static final int PASTE_BYTES = 100_000;
  private static final int CONVERSATIONS_AT_ONCE = 64;
  private static final int VERSIONS_AT_ONCE = 2000;

  private record Size(int accounts, int conversations, int versions, int pastedMegabytes) {}

  private interface Work {
    void run() throws Exception;
  }

  private final Path dir;
  private final LocalDomain domain;
  private final AdminClient admin;

  private OperationsBenchmark(Path dir, LocalDomain domain) {
    this.dir = dir;
    this.domain = domain;
    this.admin = domain.admin();
  }

  /**
   * Arguments: a new folder; how many accounts and conversations; the longest one's versions; and
   * how many megabytes to paste into further conversations.
   */
  public static void main(String[] arguments) throws Exception {
    Path dir = Path.of(arguments[0]);
    int[] sizes = Stream.of(arguments).skip(1).mapToInt(Integer::parseInt).toArray();
    try (var federation =
        LocalFederation.start(LocalFederation.Options.of(dir, List.of("alpha.test")))) {
      new OperationsBenchmark(dir, federation.domain("alpha.test"))
          .run(new Size(sizes[0], sizes[1], sizes[2], sizes[3]));
    }
  }

  private void run(Size size) throws Exception {
    admin.putAccounts(
        IntStream.range(0, size.accounts())
            .mapToObj(i -> new Admin.NewAccount("u" + i, null, "u" + i + SECRET))
            .toList());
    Path oldDisk = dir.resolve("old-disk");
    node(0).process().stop();
    exec("cp", "-a", node(0).dataDir().toString(), oldDisk.toString());
    start(node(0));
    try (User roaming = user(domain.urls());
        User first = user(List.of(node(1).url()));
        User second = user(List.of(node(2).url()))) {
      fill(roaming, size);
      timeShortCommands();

      List<User.Page> typists = List.of(create(first, "first"), create(second, "second"));
      whileTyping(typists, "nothing", () -> Thread.sleep(20_000));
      whileTyping(typists, "backup", () -> command("backup", dir + "/backup"));
      System.out.printf("backup: %.1f MB%n", Files.size(dir.resolve("backup")) / 1e6);

      node(0).process().kill();
      command("replace-node");
      whileTyping(typists, "start with an empty disk", () -> start(node(0)));

      node(0).process().kill();
      MoreFiles.deleteRecursively(node(0).dataDir());
      Files.move(oldDisk, node(0).dataDir());
      whileTyping(typists, "start with an old disk", () -> start(node(0)));

      whileTyping(List.of(create(roaming, "roaming")), "rolling restart", this::restartEach);
    }
    timeRestore();
  }

  private void fill(User user, Size size) {
    createMany(user, "c", size.conversations(), () -> "text");
    Random random = new Random(1);
    createMany(
        user,
        "paste",
        (int) (size.pastedMegabytes() * 1_000_000L / PASTE_BYTES),
        () -> noise(random));
    User.Page page = create(user, "long");
    for (int done = 0; done < size.versions(); done += VERSIONS_AT_ONCE) {
      page.typeOneByOne(Math.min(VERSIONS_AT_ONCE, size.versions() - done)).awaitSaved();
    }
  }

  private static void createMany(User user, String prefix, int count, Supplier<String> text) {
    ArrayDeque<User.Page> unsaved = new ArrayDeque<>();
    for (int i = 0; i < count; i++) {
      unsaved.add(user.create("alpha.test/" + prefix + i, GUEST).type(text.get()));
      if (unsaved.size() == CONVERSATIONS_AT_ONCE) {
        for (; !unsaved.isEmpty(); unsaved.remove()) {
          unsaved.element().awaitSaved().close();
        }
      }
    }
    unsaved.forEach(page -> page.awaitSaved().close());
  }

  /** Text that hardly compresses. */
  private static String noise(Random random) {
    byte[] bytes = new byte[PASTE_BYTES * 3 / 4];
    random.nextBytes(bytes);
    return Base64.getEncoder().encodeToString(bytes);
  }

  private void timeShortCommands() throws Exception {
    command("status");
    command("accounts", "add", "dana");
    command("accounts", "password", "dana");
    command("accounts", "token", "dana");
    command("accounts", "tokens", "dana");
    command("accounts", "revoke", "dana", admin.tokens("dana").getFirst().id());
    command("accounts", "disable", "dana");
    command("accounts", "list");
    command("export", "alpha.test/long", dir + "/export");
    time(
        "lattice verify",
        () ->
            exec(LATTICE, "verify", dir + "/export", "--keys=" + node(0).config().paths().keys()));
  }

  private void timeRestore() throws Exception {
    domain.nodes().forEach(node -> node.process().kill());
    time("start all three after a crash", this::startAll);
    domain.nodes().forEach(node -> node.process().kill());
    for (LocalNode node : domain.nodes()) {
      MoreFiles.deleteRecursively(node.dataDir());
      time(
          "lattice restore",
          () -> exec(LATTICE, "restore", dir + "/backup", "--config=" + node.process().config()));
    }
    time("start all three after a restore", this::startAll);
    command("end-recovery", "--yes");
  }

  private void startAll() throws Exception {
    for (LocalNode node : domain.nodes()) {
      node.process().start();
    }
    for (LocalNode node : domain.nodes()) {
      node.awaitReady();
    }
  }

  private void restartEach() throws Exception {
    for (LocalNode node : domain.nodes()) {
      time("stop", node.process()::stop);
      time("start", () -> start(node));
    }
  }

  private static void start(LocalNode node) throws Exception {
    node.process().start();
    while (!node.admin().ready()) {
      node.process().checkRunning();
      Thread.sleep(50);
    }
  }

  private User user(List<URI> nodes) throws IOException {
    var credentials = new Credentials("u0@alpha.test", "u0" + SECRET);
    return new User(credentials, nodes, ClientTls.forNetty(node(0).config()));
  }

  private static User.Page create(User user, String name) {
    return user.create("alpha.test/" + name, GUEST).awaitSaved();
  }

  private LocalNode node(int index) {
    return domain.nodes().get(index);
  }

  private void command(String... words) throws Exception {
    List<String> line = new ArrayList<>(List.of(words));
    line.addFirst(LATTICE);
    line.add("--config=" + node(0).process().config());
    time("lattice " + String.join(" ", words), () -> exec(line.toArray(String[]::new)));
  }

  private static void exec(String... line) throws Exception {
    var builder = new ProcessBuilder(line).inheritIO().redirectOutput(Redirect.DISCARD);
    checkState(builder.start().waitFor() == 0, "%s failed", List.of(line));
  }

  /** The typists take turns, so that a stall of either's node is seen. */
  private static void whileTyping(List<User.Page> typists, String name, Work work)
      throws Exception {
    FutureTask<Boolean> task =
        new FutureTask<>(
            () -> {
              time(name, work);
              return true;
            });
    new Thread(task).start();
    List<Double> millis = new ArrayList<>();
    do {
      long start = System.nanoTime();
      typists.get(millis.size() % typists.size()).typeOneByOne(1).awaitSaved();
      millis.add((System.nanoTime() - start) / 1e6);
      Thread.sleep(5);
    } while (!task.isDone());
    task.get();
    var at = Quantiles.percentiles().indexes(50, 99, 100).compute(millis);
    System.out.printf(
        "  %d saves meanwhile: p50 %.0f, p99 %.0f, slowest %.0f ms%n",
        millis.size(), at.get(50), at.get(99), at.get(100));
  }

  private static void time(String name, Work work) throws Exception {
    long start = System.nanoTime();
    work.run();
    System.out.printf("%s: %.2f s%n", name, (System.nanoTime() - start) / 1e9);
  }
}
