package org.lattice.protocol.export;

import static java.util.Objects.requireNonNull;
import static org.lattice.protocol.testing.ScriptedHistory.insert;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.lattice.protocol.Segment;
import org.lattice.protocol.testing.ScriptedHistory;
import org.lattice.trust.Keyring;
import org.lattice.trust.folder.FederationFolders;
import org.lattice.trust.folder.FileKeyring;

/**
 * Writes DIR/export with so many versions, and keys folders, for timing {@code lattice verify}. Ten
 * domains' users insert single letters at random places, each up to 20 versions behind.
 */
public final class LongExport {
  private LongExport() {}

  public static void main(String[] args) throws IOException {
    Path dir = Path.of(args[0]);
    long versions = Long.parseLong(args[1]);
    List<String> domains = IntStream.range(0, 10).mapToObj(i -> "d" + i + ".test").toList();
    FederationFolders.generate(dir, domains, List.of());
    Map<String, Keyring> keys = new HashMap<>();
    for (String domain : domains) {
      keys.put(domain, FileKeyring.open(FederationFolders.domain(dir, domain)));
    }
    List<String> users = domains.stream().map(domain -> "user@" + domain).toList();
    ScriptedHistory history =
        new ScriptedHistory(
            "d0.test/long", domain -> requireNonNull(keys.get(domain)), System::currentTimeMillis);
    history.create(users.getFirst(), ">", users.subList(1, users.size()));
    SplittableRandom random = new SplittableRandom(1);
    while (history.version() < versions) {
      long base = Math.max(1, history.version() - 20);
      var edit = insert(random.nextInt((int) base), Character.toString(random.nextInt('a', 'z')));
      history.order(history.draft(users.get(random.nextInt(users.size())), base, List.of(edit)));
    }
    try (OutputStream out = Files.newOutputStream(dir.resolve("export"))) {
      for (List<Segment> page : Lists.partition(history.segmentsAfter(0, 512), 64)) {
        out.write(history.page(page, page.getLast().end() == versions));
      }
    }
  }
}
