package org.lattice.cli.trust;

import static java.util.Objects.requireNonNullElse;

import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.lattice.trust.folder.Inventory;
import org.lattice.trust.folder.Inventory.Item;
import org.lattice.trust.folder.Issuer;
import org.lattice.trust.folder.KeysException;
import org.lattice.trust.folder.KeysFolder;
import org.lattice.trust.pki.Certificates;
import org.lattice.trust.pki.Subject.Role;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code lattice keys revoke}. */
@Command(
    name = "revoke",
    description = "Revoke certificates, for good. A signing key in use is replaced at once.")
final class RevokeCommand extends IssuingCommand {
  @Parameters(paramLabel = "SERIAL", description = "As \"lattice keys list\" shows it.")
  private List<String> serials = new ArrayList<>();

  @Option(
      names = "--all-signing",
      description = "Every signing key issued so far: for when signing.pem may have leaked.")
  private boolean allSigning;

  @Option(
      names = "--unused",
      description = "Every certificate that is not in use now: for after new ones have taken over.")
  private boolean unused;

  @Option(
      names = "--since",
      paramLabel = "TIME",
      description = {
        "Such as 2030-01-31T08:00:00Z. Default: now.",
        "Honest history signed from then on stops verifying too."
      })
  private @Nullable Instant since;

  @Override
  void run(KeysFolder folder) throws KeysException {
    Instant now = Instant.now();
    Instant from = requireNonNullElse(since, now);
    if (from.isAfter(now) || from.isBefore(Instant.EPOCH)) {
      throw new KeysException("--since must lie between 1970 and now");
    }
    Issuer issuer = issuer(folder);
    List<Item> items = Inventory.of(folder, now);
    List<Item> chosen = choose(items);
    issuer.revoke(chosen.stream().map(Item::certificate).toList(), from);
    for (Item item : chosen) {
      say("Revoked %s certificate %s.".formatted(item.role().label(), serial(item)));
    }
    // None is in use if an earlier run ended between revoking a key and replacing it.
    if (chosen.stream().anyMatch(item -> item.role() == Role.SIGNER)
        && items.stream().noneMatch(item -> isSigning(item) && !chosen.contains(item))) {
      X509Certificate key = issuer.rotate(Duration.ZERO, Issuer.DEFAULT_LIFETIME);
      say("Signing key " + Certificates.serial(key) + " takes over now.");
      sayToCopy(folder.signingFile());
    }
    for (Item item : chosen) {
      if (item.role() != Role.SIGNER && item.state() == Inventory.State.IN_USE) {
        say(item.name() + " cannot connect until \"lattice keys issue\" gives it a new one.");
      }
    }
    sayToCopy(folder.revokedFile());
    say("Send it to the operators of your relay and your peers, for \"lattice trust import\".");
  }

  private List<Item> choose(List<Item> items) throws KeysException {
    for (String wanted : serials) {
      if (items.stream().noneMatch(item -> serial(item).equals(wanted))) {
        throw new KeysException(
            "no certificate has the serial " + wanted + "; \"lattice keys list\" shows them");
      }
    }
    List<Item> chosen = items.stream().filter(this::isChosen).toList();
    if (chosen.isEmpty()) {
      throw new KeysException(
          unused
              ? "nothing to revoke: every valid certificate is in use"
              : "nothing to revoke: give a serial number, --all-signing or --unused");
    }
    return chosen;
  }

  private boolean isChosen(Item item) {
    return serials.contains(serial(item))
        || (allSigning && item.role() == Role.SIGNER)
        || (unused
            && (item.state() == Inventory.State.REPLACED
                || item.state() == Inventory.State.WAITING));
  }

  private static boolean isSigning(Item item) {
    return item.role() == Role.SIGNER && item.state() == Inventory.State.IN_USE;
  }

  private static String serial(Item item) {
    return Certificates.serial(item.certificate());
  }
}
