package org.lattice.cli.trust;

import com.google.protobuf.ByteString;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.lattice.document.Delta;
import org.lattice.document.Names;
import org.lattice.protocol.BadHistoryException;
import org.lattice.protocol.Leaves;
import org.lattice.protocol.Signatures;
import org.lattice.protocol.Version;
import org.lattice.protocol.export.ExportAudit;
import org.lattice.trust.RootTrust;
import org.lattice.trust.folder.Issuer;
import org.lattice.trust.folder.KeysException;
import org.lattice.trust.folder.KeysFolder;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code lattice keys acknowledge}. */
@Command(
    name = "acknowledge",
    description = "Own to your users' edits, for good, though the key that signed them had ended.")
final class AcknowledgeCommand extends IssuingCommand {
  @Parameters(paramLabel = "FILE", description = "An export of the conversation.")
  private Path file = Path.of("");

  @Option(
      names = "--from",
      required = true,
      paramLabel = "VERSION",
      description = "The first after those that \"lattice verify\" calls good.")
  private long from;

  @Option(
      names = "--through",
      required = true,
      paramLabel = "VERSION",
      description = "The last of which you are sure that no thief wrote it.")
  private long through;

  @Override
  void run(KeysFolder folder) throws KeysException {
    Issuer issuer = issuer(folder);
    String domain = folder.domain();
    List<Delta> own = new ArrayList<>();
    List<Version> heads = new ArrayList<>();
    String conversation;
    try {
      conversation =
          audit(
              folder,
              version -> isChosen(version) && own.add(version.entry().delta()),
              head ->
                  head.domain().equals(domain)
                      && isChosen(head.version())
                      && heads.add(head.version()));
    } catch (BadHistoryException e) {
      throw new KeysException(file + " would still fail: " + e.getMessage(), e);
    }
    if (own.isEmpty() && heads.isEmpty()) {
      throw new KeysException("none of those versions is by a user of " + domain);
    }
    Set<ByteString> leaves = new LinkedHashSet<>();
    Map<String, Integer> counts = new TreeMap<>();
    for (Delta delta : own) {
      leaves.add(Leaves.delta(conversation, delta));
      counts.merge(delta.writer().author(), 1, Integer::sum);
    }
    if (!heads.isEmpty()) {
      leaves.add(Leaves.head(conversation, heads.getLast().number(), heads.getLast().hash()));
    }
    issuer.acknowledge(leaves);
    // Checked afterwards, since a history may need the word of two roots.
    try {
      var _ = audit(folder, _ -> false, _ -> false);
    } catch (BadHistoryException e) {
      throw new KeysException(
          file
              + " still fails: "
              + e.getMessage()
              + ". A root can own only to what its own keys signed. Run this in the earlier"
              + " root's folder too, and import its revoked.pem here",
          e);
    }
    if (!heads.isEmpty()) {
      say("History acknowledged as its host, through version " + heads.getLast().number());
    }
    counts.forEach((author, count) -> say("Edits acknowledged of " + author + ": " + count));
    sayToCopy(folder.revokedFile());
    say("Send it to the operators of your peers, for \"lattice trust import\".");
  }

  /** Returns the conversation's id. {@code excused} is asked about this domain's versions. */
  private String audit(
      KeysFolder folder, Predicate<Version> excused, Predicate<Signatures.Claim> excusedHead)
      throws KeysException, BadHistoryException {
    String domain = folder.domain();
    RootTrust trust = new RootTrust(folder.roots());
    try (InputStream in = new BufferedInputStream(Files.newInputStream(file))) {
      return ExportAudit.of(
              in,
              trust,
              System.currentTimeMillis(),
              version -> !isOf(domain, version) || excused.test(version),
              excusedHead)
          .document()
          .id();
    } catch (IOException e) {
      throw new KeysException("cannot read " + file, e);
    }
  }

  private boolean isChosen(Version version) {
    return from <= version.number() && version.number() <= through;
  }

  /** Other domains answer for their own keys. */
  private static boolean isOf(String domain, Version version) {
    return Names.isAt(version.entry().delta().writer().author(), domain);
  }
}
