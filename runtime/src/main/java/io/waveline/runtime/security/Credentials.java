package io.waveline.runtime.security;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.waveline.common.FileChecks;
import io.waveline.common.InvalidInputException;
import io.waveline.runtime.Endpoint;
import io.waveline.runtime.Permission;
import java.io.IOException;
import java.net.UnknownHostException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.InvalidKeyException;
import java.security.KeyStore;
import java.security.MessageDigest;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.Certificate;
import java.security.cert.CertificateNotYetValidException;
import java.security.cert.X509Certificate;
import java.util.Arrays;
import java.util.Locale;
import java.util.Optional;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;

/** One of the directories {@code node}, {@code write} and {@code read} of {@link Authority}. */
public final class Credentials {
  static final String AUTHORITY_FILE = "ca.pem";
  static final String CERTIFICATE_FILE = "certificate.pem";
  static final String KEY_FILE = "key.pem";
  static final String READ_TOKEN_FILE = "read.token";
  static final String WRITE_TOKEN_FILE = "write.token";

  private static final int MIN_TOKEN_LENGTH = 16;

  private final Path directory;
  private final Permission permission;
  private final KeyManagerFactory keyManagers;
  private final TrustManagerFactory trustManagers;
  private final SSLContext sslContext;
  private final String readToken;
  private final @Nullable String writeToken;

  private Credentials(Path directory) throws IOException, GeneralSecurityException {
    this.directory = directory;
    X509Certificate authority = PemFiles.readCertificate(directory.resolve(AUTHORITY_FILE));
    KeyStore store = KeyStore.getInstance("JKS");
    store.load(null, null);
    store.setCertificateEntry("authority", authority);
    trustManagers = TrustManagerFactory.getInstance("PKIX");
    trustManagers.init(store);
    readToken = readToken(directory.resolve(READ_TOKEN_FILE));
    if (FileChecks.exists(directory.resolve(CERTIFICATE_FILE))) {
      X509Certificate certificate = PemFiles.readCertificate(directory.resolve(CERTIFICATE_FILE));
      certificate.checkValidity();
      certificate.verify(authority.getPublicKey());
      PrivateKey key = PemFiles.readKey(directory.resolve(KEY_FILE));
      requireMatchingKey(key, certificate);
      store.setKeyEntry("identity", key, new char[0], new Certificate[] {certificate});
      permission = getPermission(certificate);
      writeToken = readToken(directory.resolve(WRITE_TOKEN_FILE));
    } else {
      permission = Permission.READ;
      writeToken = null;
    }
    keyManagers = KeyManagerFactory.getInstance("SunX509");
    keyManagers.init(store, new char[0]);
    sslContext = SSLContext.getInstance("TLSv1.3");
    sslContext.init(keyManagers.getKeyManagers(), trustManagers.getTrustManagers(), null);
  }

  /** Loads {@code directory}, and refuses it unless it grants {@code requiredPermission}. */
  public static Credentials load(Path directory, Permission requiredPermission) throws IOException {
    if (!FileChecks.exists(directory.resolve(AUTHORITY_FILE))) {
      throw new InvalidInputException(
          "%s: no %s; expected the directory '%s' that 'waveline credentials' creates"
              .formatted(directory, AUTHORITY_FILE, getName(requiredPermission)));
    }
    try {
      Credentials credentials = new Credentials(directory);
      if (!credentials.permission.includes(requiredPermission)) {
        throw new InvalidInputException(
            "%s: expected %s credentials, got %s credentials"
                .formatted(
                    directory, getName(requiredPermission), getName(credentials.permission)));
      }
      return credentials;
    } catch (CertificateNotYetValidException failure) {
      // The clock may be behind at boot, so a supervisor must try again.
      throw new IOException(
          directory
              + ": the certificate is not valid yet; check the clock: "
              + failure.getMessage(),
          failure);
    } catch (GeneralSecurityException failure) {
      throw new InvalidInputException(directory + ": invalid credentials: " + failure);
    }
  }

  /** Like {@link #load}, but returns null for a null {@code directory}. */
  public static @Nullable Credentials loadOptional(
      @Nullable Path directory, Permission requiredPermission) throws IOException {
    return directory == null ? null : load(directory, requiredPermission);
  }

  /** Refuses a listen address beyond loopback without credentials. */
  public static void requireForListening(Endpoint endpoint, @Nullable Credentials credentials)
      throws UnknownHostException {
    endpoint.requireResolvable();
    if (credentials == null && !endpoint.isLoopback()) {
      throw new InvalidInputException(
          "listening on %s needs credentials because it is not a loopback address;"
                  .formatted(endpoint)
              + " create them with 'waveline credentials'");
    }
  }

  /** Returns the permission in the verified certificate of the other end of {@code session}. */
  public static Permission getPeerPermission(SSLSession session) throws SSLPeerUnverifiedException {
    return getPermission((X509Certificate) session.getPeerCertificates()[0]);
  }

  public Path getDirectory() {
    return directory;
  }

  /** Returns the context for an HTTPS server or client. It trusts only the cluster's authority. */
  public SSLContext getSslContext() {
    return sslContext;
  }

  /** Returns the bearer token with the most permissions in this directory. */
  public String getToken() {
    return writeToken != null ? writeToken : readToken;
  }

  /** Returns what the bearer token {@code token} allows. The comparison takes constant time. */
  public Optional<Permission> authenticateToken(String token) {
    if (writeToken != null && isEqual(token, writeToken)) {
      return Optional.of(Permission.WRITE);
    }
    return isEqual(token, readToken) ? Optional.of(Permission.READ) : Optional.empty();
  }

  /**
   * Creates a context for mutual TLS. Certificates name a permission, so host names are not
   * checked. It runs on BoringSSL, whose handshakes are cheap even in a JVM that has just started.
   */
  public SslContext createTransportContext(boolean isClient) {
    SslContextBuilder builder =
        isClient
            ? SslContextBuilder.forClient()
                .keyManager(keyManagers)
                .endpointIdentificationAlgorithm(null)
            : SslContextBuilder.forServer(keyManagers).clientAuth(ClientAuth.REQUIRE);
    try {
      return builder.trustManager(trustManagers).protocols("TLSv1.3").build();

    } catch (SSLException failure) {
      throw new InvalidInputException(directory + ": invalid credentials: " + failure);
    }
  }

  static String getName(Permission permission) {
    return permission.name().toLowerCase(Locale.ROOT);
  }

  static String getSubject(Permission permission) {
    return "CN=waveline-" + getName(permission);
  }

  private static Permission getPermission(X509Certificate certificate) {
    return Arrays.stream(Permission.values())
        .filter(
            permission ->
                getSubject(permission).equals(certificate.getSubjectX500Principal().getName()))
        .findFirst()
        .orElse(Permission.READ);
  }

  private static void requireMatchingKey(PrivateKey key, X509Certificate certificate)
      throws GeneralSecurityException {
    Signature signer = Signature.getInstance("SHA256withECDSA");
    signer.initSign(key);
    byte[] signature = signer.sign();
    signer.initVerify(certificate.getPublicKey());
    if (!signer.verify(signature)) {
      throw new InvalidKeyException(KEY_FILE + " is not the key of " + CERTIFICATE_FILE);
    }
  }

  private static String readToken(Path file) throws IOException {
    String token = Files.readString(file).strip();
    if (token.length() < MIN_TOKEN_LENGTH) {
      throw new InvalidInputException(
          file.toString(), 1, "expected a token of at least " + MIN_TOKEN_LENGTH + " characters");
    }
    return token;
  }

  private static boolean isEqual(String presented, String expected) {
    return MessageDigest.isEqual(
        presented.getBytes(StandardCharsets.UTF_8), expected.getBytes(StandardCharsets.UTF_8));
  }
}
