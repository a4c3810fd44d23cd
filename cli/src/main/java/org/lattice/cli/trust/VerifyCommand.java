package org.lattice.cli.trust;

import com.google.common.collect.ImmutableSetMultimap;
import com.google.common.collect.Range;
import com.google.protobuf.ByteString;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Conversation;
import org.lattice.document.Names;
import org.lattice.domain.text.Spellings;
import org.lattice.protocol.BadHistoryException;
import org.lattice.protocol.export.ExportAudit;
import org.lattice.trust.RootTrust;
import org.lattice.trust.folder.KeysException;
import org.lattice.trust.folder.KeysFolder;
import org.lattice.trust.folder.TrustEditor;
import org.lattice.trust.pki.Roots;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code lattice verify}. */
@Command(
    name = "verify",
    description = "Audit an exported history offline: its chain, signatures, keys and rebases.")
public final class VerifyCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Parameters(paramLabel = "FILE", description = "The export.")
  private Path file;

  @Option(
      names = "--keys",
      paramLabel = "DIR",
      description = "Trust what this keys folder trusts. Default: keys, unless --root is given.")
  private @Nullable Path keys;

  @Option(
      names = "--root",
      paramLabel = "DOMAIN=FILE",
      description = "Trust this root certificate for this domain. May be repeated.")
  private List<String> rootFiles = new ArrayList<>();

  @Option(
      names = "--includes",
      paramLabel = "HASH",
      description = "Fail unless the history passes through this history hash, in hex.")
  private @Nullable String includes;

  @Override
  public Integer call() throws IOException {
    ByteString wanted = includes == null ? null : parseHash(includes);
    RootTrust trust = new RootTrust(roots());
    try (InputStream in = new BufferedInputStream(Files.newInputStream(file))) {
      ExportAudit audit = ExportAudit.of(in, trust, System.currentTimeMillis());
      if (wanted != null && !audit.passesThrough(wanted)) {
        throw new BadHistoryException(
            "none of its " + audit.document().version() + " versions has the hash " + includes);
      }
      report(audit);
      return 0;
    } catch (BadHistoryException e) {
      spec.commandLine().getErr().println("lattice: " + file + " fails: " + e.getMessage());
      return 1;
    }
  }

  private Roots roots() throws KeysException {
    var byDomain = ImmutableSetMultimap.<String, X509Certificate>builder();
    for (String root : rootFiles) {
      int equals = root.indexOf('=');
      if (equals < 0) {
        throw new ParameterException(spec.commandLine(), "--root takes DOMAIN=FILE, not " + root);
      }
      String domain = Spellings.domain(root.substring(0, equals));
      byDomain.put(domain, TrustEditor.readRoot(Path.of(root.substring(equals + 1)), domain));
    }
    return keys != null || rootFiles.isEmpty()
        ? new KeysFolder(keys == null ? Path.of("keys") : keys).rootsWith(byDomain.build())
        : new Roots(byDomain.build(), Map.of());
  }

  private ByteString parseHash(String hex) {
    if (!hex.matches("\\p{XDigit}{64}")) {
      throw new ParameterException(spec.commandLine(), "--includes takes 64 hex digits");
    }
    return ByteString.fromHex(hex);
  }

  private void report(ExportAudit audit) {
    Conversation document = audit.document();
    PrintWriter out = spec.commandLine().getOut();
    out.printf(
        "%s is intact.%nVersion       %d%nHistory hash  %s%nContent hash  %s%nSigned by     %s%n",
        document.id(),
        document.version(),
        HexFormat.of().formatHex(document.hash().toByteArray()),
        HexFormat.of().formatHex(document.contentHash().toByteArray()),
        String.join(", ", audit.domains()));
    String host = Names.hostOf(document.id());
    audit
        .vouchedRoots()
        .forEach(
            (domain, fingerprint) ->
                out.printf("Vouched for   %s, by %s: root %s%n", domain, host, fingerprint));
    for (Range<Long> span : audit.onHostsWord().asRanges()) {
      out.printf(
          "Host's word   versions %d to %d: it says that an erasure took their authors' signatures%n",
          span.lowerEndpoint() + 1, span.upperEndpoint());
    }
    audit
        .misplaced()
        .forEach(
            version ->
                out.printf(
                    "Misplaced     version %d: the host put this edit elsewhere than its author did%n",
                    version));
    out.flush();
  }
}
