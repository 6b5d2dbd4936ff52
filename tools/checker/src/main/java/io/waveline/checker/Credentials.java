package io.waveline.checker;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/** The contents of a {@code write} credentials directory. */
record Credentials(SSLContext context, String token) {
  static Credentials load(Path directory) throws IOException, GeneralSecurityException {
    String keyText = Files.readString(directory.resolve("key.pem")).replaceAll("-----.*-----", "");
    PrivateKey key =
        KeyFactory.getInstance("EC")
            .generatePrivate(new PKCS8EncodedKeySpec(Base64.getMimeDecoder().decode(keyText)));
    char[] password = new char[0];
    KeyStore identity = createKeyStore();
    identity.setKeyEntry(
        "client", key, password, readCertificates(directory.resolve("certificate.pem")));
    KeyManagerFactory keys = KeyManagerFactory.getInstance("SunX509");
    keys.init(identity, password);
    KeyStore authority = createKeyStore();
    authority.setCertificateEntry("authority", readCertificates(directory.resolve("ca.pem"))[0]);
    TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
    trust.init(authority);
    SSLContext context = SSLContext.getInstance("TLSv1.3");
    context.init(keys.getKeyManagers(), trust.getTrustManagers(), null);
    return new Credentials(context, Files.readString(directory.resolve("write.token")).strip());
  }

  private static KeyStore createKeyStore() throws IOException, GeneralSecurityException {
    KeyStore store = KeyStore.getInstance("PKCS12");
    store.load(null, null);
    return store;
  }

  private static Certificate[] readCertificates(Path file)
      throws IOException, GeneralSecurityException {
    try (InputStream in = Files.newInputStream(file)) {
      return CertificateFactory.getInstance("X.509")
          .generateCertificates(in)
          .toArray(Certificate[]::new);
    }
  }
}
