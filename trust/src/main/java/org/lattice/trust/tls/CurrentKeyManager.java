package org.lattice.trust.tls;

import java.net.Socket;
import java.security.Principal;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedKeyManager;
import org.jspecify.annotations.Nullable;
import org.lattice.trust.pki.Certificates;
import org.lattice.trust.pki.Credential;

/** Presents whichever credential is current, so that a renewal needs no new TLS context. */
public final class CurrentKeyManager extends X509ExtendedKeyManager {
  private final Supplier<Credential> current;

  /** A handshake asks for the chain and the key apart, and a renewal may fall between. */
  private final Map<String, Credential> byAlias = new ConcurrentHashMap<>();

  public CurrentKeyManager(Supplier<Credential> current) {
    this.current = current;
  }

  private @Nullable String choose(String... keyTypes) {
    Credential credential = current.get();
    if (!Arrays.asList(keyTypes).contains(credential.key().getAlgorithm())) {
      return null;
    }
    String alias = Certificates.fingerprint(credential.certificate());
    byAlias.putIfAbsent(alias, credential);
    return alias;
  }

  @Override
  public X509Certificate @Nullable [] getCertificateChain(String alias) {
    Credential credential = byAlias.get(alias);
    return credential == null ? null : credential.chain().toArray(X509Certificate[]::new);
  }

  @Override
  public @Nullable PrivateKey getPrivateKey(String alias) {
    Credential credential = byAlias.get(alias);
    return credential == null ? null : credential.key();
  }

  @Override
  public String @Nullable [] getClientAliases(String keyType, Principal[] issuers) {
    String alias = choose(keyType);
    return alias == null ? null : new String[] {alias};
  }

  @Override
  public String @Nullable [] getServerAliases(String keyType, Principal[] issuers) {
    return getClientAliases(keyType, issuers);
  }

  @Override
  public @Nullable String chooseClientAlias(String[] keyTypes, Principal[] issuers, Socket socket) {
    return choose(keyTypes);
  }

  @Override
  public @Nullable String chooseServerAlias(String keyType, Principal[] issuers, Socket socket) {
    return choose(keyType);
  }

  @Override
  public @Nullable String chooseEngineClientAlias(
      String[] keyTypes, Principal[] issuers, SSLEngine engine) {
    return choose(keyTypes);
  }

  @Override
  public @Nullable String chooseEngineServerAlias(
      String keyType, Principal[] issuers, SSLEngine engine) {
    return choose(keyType);
  }
}
