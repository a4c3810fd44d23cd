package org.lattice.node.signon;

import java.io.IOException;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.lattice.domain.text.Spellings;
import org.lattice.network.Addresses;
import org.lattice.network.config.ConfigException;
import org.lattice.network.config.ConfigFile;

/** The {@code [sign_on]} table of a node's file. docs/people.md describes it. */
public record SignOnConfig(
    String label,
    Registration registration,
    String subjectClaim,
    Newcomers newcomers,
    Duration lifetime,
    boolean passwords) {
  private static final int HALF_A_DAY = 12 * 3600;
  private static final int A_YEAR = 366 * 24 * 3600;

  /**
   * How the provider knows this domain.
   *
   * @param otherUrls where users may have opened the app besides at a node, with no path
   */
  public record Registration(String issuer, String clientId, Path secret, List<String> otherUrls) {
    /** Read at each use, so that it can be replaced without a restart. */
    public String readSecret() throws IOException {
      String text = ConfigFile.readText(secret).strip();
      if (text.isEmpty()) {
        throw new IOException(secret + " must hold the client secret that the provider gave you");
      }
      return text;
    }
  }

  /** Whether someone with no account gets one, and from which claim it is named. */
  public record Newcomers(boolean admitted, String claim, List<String> domains) {}

  public static SignOnConfig read(ConfigFile table, String domain) throws ConfigException {
    String issuer = table.string("issuer");
    if (!isSecure(issuer) || issuer.contains("?") || issuer.contains("/.well-known/")) {
      throw table.error("issuer", "must look like \"https://login.example.org/path\"");
    }
    List<String> urls = new ArrayList<>();
    for (String url : table.has("other_urls") ? table.strings("other_urls") : List.<String>of()) {
      if (!isSecure(url) || !url.matches("\\w+://[^/?#]+/?")) {
        throw table.error("other_urls", "must list URLs such as \"https://chat.example.org\"");
      }
      urls.add(url.replaceFirst("/$", ""));
    }
    String clientId = table.string("client_id");
    if (clientId.isBlank()) {
      throw table.error("client_id", "must not be empty");
    }
    List<String> domains = table.has("domains") ? table.strings("domains") : List.of(domain);
    return new SignOnConfig(
        table.string("label", "your organisation"),
        new Registration(issuer, clientId, table.path("client_secret"), List.copyOf(urls)),
        table.string("subject_claim", "sub"),
        new Newcomers(
            table.bool("create_accounts", false),
            table.string("address_claim", "email"),
            domains.stream().map(Spellings::domain).toList()),
        Duration.ofSeconds(table.integer("lifetime_seconds", 1, A_YEAR, HALF_A_DAY)),
        table.bool("passwords", true));
  }

  /** Plain text is only for this machine. */
  static boolean isSecure(String url) {
    try {
      URI uri = new URI(url);
      return uri.getHost() != null
          && ("https".equals(uri.getScheme())
              || ("http".equals(uri.getScheme()) && Addresses.isLoopback(uri.getHost())));
    } catch (URISyntaxException e) {
      return false;
    }
  }
}
