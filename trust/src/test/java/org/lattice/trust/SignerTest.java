package org.lattice.trust;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.interfaces.ECPublicKey;
import org.bouncycastle.crypto.signers.StandardDSAEncoding;
import org.junit.jupiter.api.Test;
import org.lattice.trust.pki.Certificates;
import org.lattice.trust.pki.Subject;
import org.lattice.trust.proto.TrustProto.SignerInfo;
import org.lattice.trust.testing.TestFederation;

class SignerTest {
  private final Forge forge = new Forge(1);

  @Test
  void aRepeatedAdmissionIsRemembered() throws Exception {
    assertThat(forge.admit(forge.info().build())).isSameAs(forge.admit(forge.info().build()));
  }

  @Test
  void nobodyElseCanAttachASealingKey() throws Exception {
    SignerInfo real = SignerInfo.parseFrom(forge.bind(forge.info().build()));
    ByteString other = ByteString.copyFromUtf8("k".repeat(32));
    ByteString swapped = real.toBuilder().setSealingKey(other).build().toByteString();
    assertThatThrownBy(() -> forge.trust.admit(swapped)).hasMessageContaining("did not sign it");
  }

  @Test
  void nobodyElseCanGiveASignerASecondId() throws Exception {
    ByteString versionAgain = ByteString.copyFrom(new byte[] {8, 1});
    ByteString padded = forge.bind(forge.info().build()).concat(versionAgain);
    assertThatThrownBy(() -> forge.trust.admit(padded)).hasMessageContaining("not canonical");
  }

  @Test
  void saysWhatIsWrong() throws Exception {
    refused(forge.info().setVersion(2), "version is unknown");
    refused(forge.info().clearCertificates(), "chain is empty");
    refused(forge.info().clearSealingKey(), "no sealing key");
    refused(forge.info().addCertificates(ByteString.copyFrom(new byte[9000])), "too large");
    refused(
        forge.info().setCertificates(0, forge.certificate(Subject.Role.NODE)), "not for signing");
  }

  @Test
  void paddingTheChainWithTheRootDoesNotHideARevocation() throws Exception {
    ByteString root = ByteString.copyFrom(forge.root.getEncoded());
    Signer padded = forge.admit(forge.info().addCertificates(root).build());
    assertThat(forge.trust.vouches(padded, 4)).isTrue();
    assertThat(forge.trust.vouches(padded, 5)).isFalse();
  }

  /** Only a signature whose last bits are zero would still verify, so this tries many. */
  @Test
  void aCertificateCannotCallItsSignaturesLastBitsUnused() throws Exception {
    for (int i = 0; i < 32; i++) {
      byte[] der = forge.certificate(Subject.Role.SIGNER).toByteArray();
      int countAt = der.length - Certificates.parse(der).getSignature().length - 1;
      for (byte unused = 1; unused < 8; unused++) {
        der[countAt] = unused;
        refused(forge.info().setCertificates(0, ByteString.copyFrom(der)), "cannot be parsed");
      }
    }
  }

  /** If (r, s) verifies, so does (r, -s), and issuers write either. */
  @Test
  void theTwinOfACertificatesSignatureDoesNotHideARevocation() throws Exception {
    Signer real = forge.admit(forge.info().build());
    BigInteger order = ((ECPublicKey) forge.root.getPublicKey()).getParams().getOrder();
    BigInteger[] rs = StandardDSAEncoding.INSTANCE.decode(order, real.certificate().getSignature());
    byte[] negated = StandardDSAEncoding.INSTANCE.encode(order, rs[0], order.subtract(rs[1]));
    ByteString certificate = Forge.withSignature(real.certificate(), negated);
    Signer twin = forge.admit(forge.info().setCertificates(0, certificate).build());
    assertThat(twin.id()).isNotEqualTo(real.id());
    assertThat(forge.trust.vouches(twin, 4)).isTrue();
    assertThat(forge.trust.vouches(twin, 5)).isFalse();
  }

  @Test
  void aSealingKeyOfSmallOrderYieldsNoSecret() throws Exception {
    Signer weak = forge.admit(forge.info().build());
    OwnKey own = new TestFederation(1).keyring("b.example").currentKey();
    assertThatThrownBy(() -> own.sharedSecret(weak)).isInstanceOf(GeneralSecurityException.class);
  }

  private void refused(SignerInfo.Builder info, String reason) {
    assertThatThrownBy(() -> forge.admit(info.build()))
        .isInstanceOf(UntrustedException.class)
        .hasMessageContaining(reason);
  }
}
