package org.lattice.cli.trust;

import com.google.common.collect.Iterables;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lattice.trust.folder.DirectoryTrust;
import org.lattice.trust.folder.JoinedDirectory;
import org.lattice.trust.folder.KeysException;
import org.lattice.trust.folder.KeysFolder;
import org.lattice.trust.folder.RevocationList;
import org.lattice.trust.folder.TrustEditor;
import org.lattice.trust.folder.TrustedRoot;
import org.lattice.trust.folder.TrustedRoot.Kind;
import org.lattice.trust.pki.Certificates;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code lattice trust}: which other domains and relays count. */
@Command(
    name = "trust",
    description = "Trust, block and list other domains and relays.",
    subcommands = {
      TrustCommand.Add.class,
      TrustCommand.Remove.class,
      TrustCommand.Import.class,
      TrustCommand.Block.class,
      TrustCommand.Unblock.class,
      TrustCommand.Show.class
    })
public final class TrustCommand {
  private TrustCommand() {}

  /** Also takes OpenSSL's form, with colons and capitals. */
  static boolean fits(String actual, @Nullable String fingerprint) {
    return fingerprint == null || actual.equalsIgnoreCase(fingerprint.replace(":", ""));
  }

  static boolean fits(TrustedRoot root, String name, @Nullable String fingerprint) {
    return root.name().equals(name)
        && fits(Certificates.fingerprint(root.certificate()), fingerprint);
  }

  /** Once the operator has spoken of a name, a directory's other roots for it need consent. */
  private static void keepOthers(FolderCommand command, KeysFolder folder, List<TrustedRoot> chosen)
      throws KeysException {
    List<TrustedRoot> kept =
        DirectoryTrust.of(folder).trusted().stream()
            .filter(root -> root.name().equals(chosen.getFirst().name()) && !chosen.contains(root))
            .toList();
    if (!kept.isEmpty()) {
      new JoinedDirectory(folder).accept(kept);
      for (TrustedRoot root : kept) {
        command.say(
            "Still trusting root %s, from the directory. Remove it if it was never theirs."
                .formatted(Certificates.fingerprint(root.certificate())));
      }
      command.sayToCopy(folder.directoryFile());
    }
  }

  @Command(name = "add", description = "Trust a root to certify one domain, or a relay.")
  static final class Add extends FolderCommand {
    @Parameters(
        index = "0",
        paramLabel = "DOMAIN",
        converter = DomainName.class,
        description = "The one name it may certify.")
    private String domain = "";

    @Parameters(index = "1", paramLabel = "FILE", description = "Their root.pem.")
    private Path file = Path.of("");

    @Option(names = "--relay", description = "Trust it as a relay, not as a domain.")
    private boolean relay;

    @Option(
        names = "--fingerprint",
        paramLabel = "SHA256",
        description = "Refuse the file unless it has this fingerprint.")
    private @Nullable String fingerprint;

    @Override
    void run(KeysFolder folder) throws KeysException {
      X509Certificate root = TrustEditor.readRoot(file, domain);
      String actual = Certificates.fingerprint(root);
      if (!fits(actual, fingerprint)) {
        throw new KeysException(file + " has another fingerprint: " + actual);
      }
      var trusted = new TrustedRoot(relay ? Kind.RELAY : Kind.DOMAIN, domain, root);
      if (new JoinedDirectory(folder).joined().filter(it -> !it.getUrl().isEmpty()).isPresent()) {
        try {
          DirectoryCommand.update(folder); // The nodes may know of more than this folder does.
        } catch (IOException e) {
          say("Going by the directory as it was last fetched: " + e.getMessage());
        }
      }
      keepOthers(this, folder, List.of(trusted));
      boolean added = new TrustEditor(folder).trust(List.of(trusted));
      say((added ? "Now trusting " : "Already trusting ") + (relay ? "relay " : "") + domain + ".");
      if (fingerprint == null) {
        say("Confirm this fingerprint with its operator: " + actual);
      }
      sayToCopy(folder.trustedFile());
    }
  }

  @Command(
      name = "remove",
      description = {
        "Stop trusting a domain's or relay's roots.",
        "What they signed no longer verifies. To stop only the traffic, use block."
      })
  static final class Remove extends FolderCommand {
    @Parameters(
        paramLabel = "DOMAIN",
        converter = DomainName.class,
        description = "The domain, or the relay's name.")
    private String domain = "";

    @Option(names = "--fingerprint", paramLabel = "SHA256", description = "Only this root.")
    private @Nullable String fingerprint;

    @Override
    void run(KeysFolder folder) throws KeysException {
      DirectoryTrust directory = DirectoryTrust.of(folder);
      List<TrustedRoot> chosen =
          Stream.concat(folder.trusted().stream(), directory.waiting().stream())
              .filter(root -> fits(root, domain, fingerprint))
              .toList();
      if (chosen.isEmpty()) {
        boolean joined = Files.exists(folder.directoryFile());
        throw new KeysException(
            "no such root is trusted for "
                + domain
                + (joined ? "; for a new member, run \"lattice directory fetch\" first" : ""));
      }
      keepOthers(this, folder, chosen);
      new TrustEditor(folder).distrust(chosen);
      for (TrustedRoot root : chosen) {
        say("Removed root " + Certificates.fingerprint(root.certificate()) + ".");
      }
      sayToCopy(folder.trustedFile());
    }
  }

  @Command(name = "import", description = "Import another operator's revocation list.")
  static final class Import extends FolderCommand {
    @Parameters(paramLabel = "FILE", description = "Their revoked.pem.")
    private Path file = Path.of("");

    @Option(
        names = "--root",
        paramLabel = "FILE",
        description = "Their root.pem, if it is not trusted here and hosts vouch for it.")
    private @Nullable Path root;

    @Override
    void run(KeysFolder folder) throws KeysException {
      List<X509Certificate> others = root == null ? List.of() : List.of(TrustEditor.readRoot(root));
      List<RevocationList> taken = new TrustEditor(folder).importRevocations(file, others);
      if (taken.isEmpty()) {
        say("Nothing in " + file + " is new.");
        return;
      }
      for (RevocationList list : taken) {
        say(
            "Imported the list of %s: %s revoked."
                .formatted(list.root().getSubjectX500Principal(), list.entries().size()));
      }
      sayToCopy(folder.revokedFile());
    }
  }

  @Command(name = "block", description = "Stop direct traffic with a domain. History is kept.")
  static final class Block extends FolderCommand {
    @Parameters(
        paramLabel = "DOMAIN",
        converter = DomainName.class,
        description = "The domain to block.")
    private String domain = "";

    @Override
    void run(KeysFolder folder) throws KeysException {
      boolean changed = new TrustEditor(folder).setBlocked(domain, true);
      say(domain + (changed ? " is now blocked." : " was already blocked."));
      say("This stops direct traffic only. In a conversation that a third domain hosts,");
      say("its people and yours still read what each other write, until one side leaves.");
      sayToCopy(folder.blockedFile());
    }
  }

  @Command(name = "unblock", description = "Resume traffic with a blocked domain.")
  static final class Unblock extends FolderCommand {
    @Parameters(
        paramLabel = "DOMAIN",
        converter = DomainName.class,
        description = "The domain to unblock.")
    private String domain = "";

    @Override
    void run(KeysFolder folder) throws KeysException {
      boolean changed = new TrustEditor(folder).setBlocked(domain, false);
      say(domain + (changed ? " is no longer blocked." : " was not blocked."));
      sayToCopy(folder.blockedFile());
    }
  }

  @Command(name = "list", description = "List trusted roots and blocked domains.")
  static final class Show extends FolderCommand {
    @Override
    void run(KeysFolder folder) throws KeysException {
      List<RevocationList> lists = folder.revocationLists();
      List<List<String>> rows = new ArrayList<>();
      rows.add(List.of("NAME", "AS", "EXPIRES", "REVOKED", "FINGERPRINT", "FROM"));
      DirectoryTrust directory = DirectoryTrust.of(folder);
      for (TrustedRoot root : Iterables.concat(folder.trusted(), directory.unaccepted())) {
        long revoked =
            lists.stream()
                .filter(list -> list.root().equals(root.certificate()))
                .flatMap(list -> list.entries().keySet().stream())
                .distinct()
                .count();
        rows.add(
            List.of(
                root.name(),
                root.kind().name().toLowerCase(Locale.ROOT),
                expiry(root.certificate()),
                String.valueOf(revoked),
                Certificates.fingerprint(root.certificate()),
                source(root, directory)));
      }
      sayTable(rows);
      Set<String> blocked = folder.blocked();
      say("Blocked: " + (blocked.isEmpty() ? "none" : String.join(", ", blocked)));
    }

    private static String source(TrustedRoot root, DirectoryTrust directory) {
      if (directory.unaccepted().contains(root)) {
        return "directory, not accepted";
      } else if (!directory.trusted().contains(root)) {
        return "you";
      }
      boolean retired =
          root.kind() == Kind.DOMAIN && directory.retires(root.name(), root.certificate());
      return retired ? "directory, retired" : "directory";
    }
  }
}
