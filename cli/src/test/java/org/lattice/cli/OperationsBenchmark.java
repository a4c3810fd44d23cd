package org.lattice.cli;

import static com.google.common.base.Preconditions.checkState;

import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.lattice.client.Credentials;
import org.lattice.node.ClientTls;
import org.lattice.node.admin.Admin;
import org.lattice.node.admin.AdminClient;
import org.lattice.node.launch.LocalDomain;
import org.lattice.node.launch.LocalFederation;
import org.lattice.node.launch.LocalNode;

/** Times the operator's commands on one domain, for docs/operations.md. */
final class OperationsBenchmark {
  private static final String SECRET = ".0123456789abcdefghij";
  private static final String LONG = "alpha.test/long";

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

  /** Arguments: a new folder; how many accounts and conversations; the longest one's versions. */
  public static void main(String[] arguments) throws Exception {
    Path dir = Path.of(arguments[0]);
    try (var federation =
        LocalFederation.start(LocalFederation.Options.of(dir, List.of("alpha.test")))) {
      new OperationsBenchmark(dir, federation.domain("alpha.test"))
          .run(
              Integer.parseInt(arguments[1]),
              Integer.parseInt(arguments[2]),
              Integer.parseInt(arguments[3]));
    }
  }

  private void run(int accounts, int conversations, int versions) throws Exception {
    var users =
        IntStream.range(0, accounts)
            .mapToObj(i -> new Admin.NewAccount("u" + i, null, "u" + i + SECRET))
            .toList();
    time("POST /admin/accounts", () -> admin.putAccounts(users));
    var credentials = new Credentials("u0@alpha.test", "u0" + SECRET);
    try (User user = new User(credentials, domain.urls(), ClientTls.forNetty(node(0).config()))) {
      List<String> ids =
          IntStream.range(0, conversations).mapToObj(i -> "alpha.test/c" + i).toList();
      ids.forEach(id -> user.create(id, "u1@alpha.test").type("text").awaitSaved().close());
      User.Page page = user.create(LONG, "u1@alpha.test");
      for (int done = 0; done < versions; done += 100) {
        page.typeOneByOne(100).awaitSaved();
      }
      time("POST /admin/heads", () -> admin.heads(ids));
      time("POST /admin/inspect", () -> admin.inspect(ids));
      var ranges = ids.stream().map(id -> new Admin.Range(id, 0, 100)).toList();
      time("POST /admin/history", () -> admin.history(ranges));
      command("status");
      command("accounts", "add", "dana");
      command("accounts", "list");
      command("export", LONG, dir.resolve("export").toString());

      User.Page typing = user.create("alpha.test/typing", "u1@alpha.test").awaitSaved();
      Path backup = dir.resolve("backup");
      whileTyping(typing, "backup", () -> command("backup", backup.toString()));
      System.out.printf("backup: %.1f MB%n", Files.size(backup) / 1e6);
      whileTyping(typing, "rolling restart", this::restartEach);
      node(0).process().kill();
      command("replace-node");
      whileTyping(typing, "rebuild", () -> time("start empty", () -> start(node(0))));
      domain.nodes().forEach(node -> node.process().kill());
      command("restore", backup.toString());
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
    node.awaitReady();
  }

  private LocalNode node(int index) {
    return domain.nodes().get(index);
  }

  private void command(String... words) throws Exception {
    List<String> line = new ArrayList<>(List.of("target/current/bin/lattice"));
    line.addAll(List.of(words));
    line.add("--config=" + node(0).process().config());
    var builder = new ProcessBuilder(line).inheritIO().redirectOutput(Redirect.DISCARD);
    time("lattice " + String.join(" ", words), () -> checkState(builder.start().waitFor() == 0));
  }

  private static void whileTyping(User.Page page, String name, Work work) throws Exception {
    FutureTask<Boolean> task =
        new FutureTask<>(
            () -> {
              work.run();
              return true;
            });
    new Thread(task).start();
    long slowestNanos = 0;
    while (!task.isDone()) {
      long start = System.nanoTime();
      page.typeOneByOne(1).awaitSaved();
      slowestNanos = Math.max(slowestNanos, System.nanoTime() - start);
      Thread.sleep(10);
    }
    task.get();
    System.out.printf("slowest save during %s: %.0f ms%n", name, slowestNanos / 1e6);
  }

  private static void time(String name, Work work) throws Exception {
    long start = System.nanoTime();
    work.run();
    System.out.printf("%s: %.2f s%n", name, (System.nanoTime() - start) / 1e9);
  }
}
