package org.lattice.cli.trust;

import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import org.lattice.trust.folder.Inventory;
import org.lattice.trust.folder.Issuer;
import org.lattice.trust.folder.KeysException;
import org.lattice.trust.folder.KeysFolder;
import org.lattice.trust.pki.Certificates;
import org.lattice.trust.pki.NameLimits;
import org.lattice.trust.pki.Subject.Role;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code lattice keys}: a domain's or a relay's own keys. */
@Command(
    name = "keys",
    description = "Create, renew and revoke your own keys.",
    subcommands = {
      KeysCommand.Init.class,
      KeysCommand.Issue.class,
      KeysCommand.Export.class,
      KeysCommand.Rotate.class,
      RevokeCommand.class,
      AcknowledgeCommand.class,
      KeysCommand.Show.class
    })
public final class KeysCommand {
  private static final String DAYS = "How long it lasts. Default: ${DEFAULT-VALUE}.";

  private KeysCommand() {}

  @Command(name = "init", description = "Create a keys folder with a root and a signing key.")
  static final class Init extends FolderCommand {
    @Parameters(
        paramLabel = "DOMAIN",
        converter = DomainName.class,
        description = "Your domain, or the relay's name.")
    private String domain = "";

    @Option(names = "--relay", description = "For a relay, which needs no signing key.")
    private boolean relay;

    @Option(
        names = "--host",
        paramLabel = "HOST",
        description =
            "A name outside DOMAIN, or an IP address, that the root may certify. Repeatable.")
    private String[] hosts = {};

    @Override
    void run(KeysFolder folder) throws KeysException {
      Issuer issuer =
          relay
              ? Issuer.createRoot(folder, domain, InstantSource.system(), hosts)
              : Issuer.createDomain(folder, domain, InstantSource.system(), hosts);
      say("Created the keys of " + domain + " in " + folder.path() + ".");
      say("Root fingerprint: " + Certificates.fingerprint(issuer.root()));
      say("Send " + folder.rootFile() + " to those who should trust you.");
      say("Keep " + folder.rootKeyFile() + " secret and backed up. No server needs it.");
    }
  }

  @Command(name = "issue", description = "Issue or renew a node's or relay's TLS certificate.")
  static final class Issue extends IssuingCommand {
    @Parameters(paramLabel = "NAME", description = "The node or shard, such as node0.")
    private String name = "";

    @Option(
        names = "--host",
        paramLabel = "HOST",
        description = "A host name or IP address that clients use. Repeatable.")
    private List<String> hosts = new ArrayList<>();

    @Option(names = "--relay", description = "For a relay shard, not a node.")
    private boolean relay;

    @Option(names = "--days", paramLabel = "N", description = DAYS)
    private int days = (int) Issuer.DEFAULT_LIFETIME.toDays();

    @Override
    void run(KeysFolder folder) throws KeysException {
      Role role = relay ? Role.RELAY : Role.NODE;
      X509Certificate issued = issuer(folder).issueTls(role, name, hosts, Duration.ofDays(days));
      say(
          "Wrote %s: %s certificate %s, valid until %s."
              .formatted(
                  folder.tlsFile(name), role.label(), Certificates.serial(issued), expiry(issued)));
      if (!NameLimits.permit(folder.root(), issued)) {
        say("A --host is outside the names that keys init gave the root. Lattice's own programs");
        say(
            "accept this certificate, but browsers and other clients that trust root.pem will not.");
      }
    }
  }

  @Command(
      name = "export",
      description = "Copy what one node or shard needs, without the root's private key.")
  static final class Export extends FolderCommand {
    @Parameters(index = "0", paramLabel = "NAME", description = "The node or shard.")
    private String name = "";

    @Parameters(index = "1", paramLabel = "TARGET", description = "The folder to make or update.")
    private Path target = Path.of("");

    @Override
    void run(KeysFolder folder) throws KeysException {
      folder.export(name, new KeysFolder(target));
      say("Wrote the keys folder of " + name + " to " + target + ". It holds private keys.");
    }
  }

  @Command(name = "rotate", description = "Replace the domain's signing key.")
  static final class Rotate extends IssuingCommand {
    @Option(
        names = "--in-minutes",
        paramLabel = "N",
        description = "Your time to copy it to every node. Default: ${DEFAULT-VALUE}.")
    private int minutes = 60;

    @Option(names = "--days", paramLabel = "N", description = DAYS)
    private int days = (int) Issuer.DEFAULT_LIFETIME.toDays();

    @Override
    void run(KeysFolder folder) throws KeysException {
      if (minutes < 0) {
        throw new KeysException("--in-minutes cannot be negative");
      }
      X509Certificate key =
          issuer(folder).rotate(Duration.ofMinutes(minutes), Duration.ofDays(days));
      boolean inUse =
          Inventory.of(folder, Instant.now()).stream()
              .anyMatch(
                  item -> item.certificate().equals(key) && item.state() == Inventory.State.IN_USE);
      say(
          "Signing key %s takes over %s and is valid until %s."
              .formatted(
                  Certificates.serial(key),
                  inUse ? "now" : "at " + key.getNotBefore().toInstant(),
                  expiry(key)));
      sayToCopy(folder.signingFile());
    }
  }

  @Command(name = "list", description = "List your certificates, with their expiry dates.")
  static final class Show extends FolderCommand {
    private static final Duration WARNING = Duration.ofDays(30);

    @Override
    void run(KeysFolder folder) throws KeysException {
      X509Certificate root = folder.root();
      Instant now = Instant.now();
      List<List<String>> rows = new ArrayList<>();
      rows.add(List.of("SERIAL", "ROLE", "NAME", "EXPIRES", "STATE"));
      for (Inventory.Item item : Inventory.of(folder, now)) {
        X509Certificate certificate = item.certificate();
        rows.add(
            List.of(
                Certificates.serial(certificate),
                item.role().label(),
                item.name(),
                expiry(certificate),
                state(item, now)));
      }
      say("Root of " + folder.domain() + ", valid until " + expiry(root) + ".");
      say("Root fingerprint: " + Certificates.fingerprint(root));
      sayTable(rows);
    }

    private static String state(Inventory.Item item, Instant now) {
      X509Certificate certificate = item.certificate();
      boolean soon = certificate.getNotAfter().toInstant().isBefore(now.plus(WARNING));
      return switch (item.state()) {
        case IN_USE -> soon ? "in use, EXPIRES SOON" : "in use";
        case WAITING -> "starts at " + certificate.getNotBefore().toInstant();
        case REPLACED -> "replaced, still valid";
        case EXPIRED -> "expired";
        case REVOKED -> "revoked since " + item.revokedSince();
      };
    }
  }
}
