package io.waveline.runtime.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.waveline.common.InvalidInputException;
import io.waveline.runtime.Endpoint;
import io.waveline.runtime.Permission;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CredentialsTest {
  @Test
  void refusesKeyOfAnotherCertificate(@TempDir Path root) throws IOException {
    Authority.issueCredentials(root, List.of());
    Files.write(root.resolve("node/key.pem"), Files.readAllBytes(root.resolve("write/key.pem")));
    assertThatThrownBy(() -> Credentials.load(root.resolve("node"), Permission.NODE))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContaining("is not the key of");
  }

  /** A name with an empty label fails without a query. */
  @Test
  void reportsUnresolvableListenAddressAsTransient() {
    assertThatThrownBy(() -> Credentials.requireForListening(new Endpoint("a..invalid", 1), null))
        .isInstanceOf(IOException.class);
  }

  @Test
  void renewalExtendsTheAuthorityAndKeepsItsKey(@TempDir Path root) throws Exception {
    Authority.issueCredentials(root, List.of());
    X509Certificate earlier = PemFiles.readCertificate(root.resolve("read/ca.pem"));
    X509Certificate earlierNode =
        PemFiles.readCertificate(root.resolve("node").resolve(Credentials.CERTIFICATE_FILE));
    // Certificates have whole seconds.
    Thread.sleep(1_100);

    Authority.issueCredentials(root, List.of());

    X509Certificate renewed = PemFiles.readCertificate(root.resolve("read/ca.pem"));
    assertThat(renewed.getNotAfter()).isAfter(earlier.getNotAfter());
    assertThat(renewed.getSubjectX500Principal()).isEqualTo(earlier.getSubjectX500Principal());
    earlierNode.verify(renewed.getPublicKey());
  }
}
