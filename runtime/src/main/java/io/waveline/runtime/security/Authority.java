package io.waveline.runtime.security;

import io.netty.util.NetUtil;
import io.waveline.common.FileChecks;
import io.waveline.common.InvalidInputException;
import io.waveline.runtime.Permission;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/**
 * Issues a cluster's credentials into {@code authority}, {@code node}, {@code write}, {@code read}.
 */
public final class Authority {
  private static final X500Principal ISSUER = new X500Principal("CN=waveline-authority");
  private static final Duration VALIDITY = Duration.ofDays(3650);
  private static final Duration CLOCK_TOLERANCE = Duration.ofDays(1);
  private static final Pattern HOST_NAME = Pattern.compile("(\\*\\.)?[A-Za-z0-9][A-Za-z0-9.-]*");
  private static final List<String> LOOPBACK_HOSTS = List.of("localhost", "127.0.0.1", "::1");
  private static final SecureRandom RANDOM = new SecureRandom();

  private final Path root;
  private final Path authorityDirectory;

  private Authority(Path root) {
    this.root = root;
    this.authorityDirectory = root.resolve("authority");
  }

  /**
   * Creates credentials under {@code root}. If it already has an authority, this keeps its key and
   * the tokens, so that deployed credentials stay valid, and issues new certificates.
   *
   * @param hosts the names and addresses under which HTTPS clients reach the nodes
   */
  public static void issueCredentials(Path root, List<String> hosts) throws IOException {
    GeneralName[] names =
        Stream.concat(hosts.stream(), LOOPBACK_HOSTS.stream())
            .distinct()
            .map(Authority::parseHost)
            .toArray(GeneralName[]::new);
    try {
      Authority authority = new Authority(root);
      authority.createOrRenew();
      for (Permission permission : Permission.values()) {
        authority.issueDirectory(permission, new GeneralNames(names));
      }
    } catch (GeneralSecurityException | OperatorCreationException failure) {
      throw new InvalidInputException(root + ": cannot issue credentials: " + failure);
    }
  }

  private void createOrRenew()
      throws IOException, GeneralSecurityException, OperatorCreationException {
    if (FileChecks.exists(authorityDirectory.resolve(Credentials.CERTIFICATE_FILE))) {
      // Certificates of the same subject and key trust each other's signatures.
      writeAuthority(
          new KeyPair(
              PemFiles.readCertificate(authorityDirectory.resolve(Credentials.CERTIFICATE_FILE))
                  .getPublicKey(),
              PemFiles.readKey(authorityDirectory.resolve(Credentials.KEY_FILE))));
      return;
    }
    for (Permission permission : Permission.values()) {
      if (FileChecks.exists(root.resolve(Credentials.getName(permission)))) {
        throw new InvalidInputException(
            "%s has '%s' but no 'authority'; restore the authority or use an empty directory"
                .formatted(root, Credentials.getName(permission)));
      }
    }
    writeSecret(authorityDirectory.resolve(Credentials.READ_TOKEN_FILE), generateToken());
    writeSecret(authorityDirectory.resolve(Credentials.WRITE_TOKEN_FILE), generateToken());
    writeAuthority(generateKeys());
  }

  private void writeAuthority(KeyPair keys)
      throws IOException, GeneralSecurityException, OperatorCreationException {
    X509v3CertificateBuilder certificate =
        startCertificate(ISSUER, keys.getPublic(), keys.getPublic())
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
    writeIdentity(authorityDirectory, keys.getPrivate(), certificate, keys.getPrivate());
  }

  private void issueDirectory(Permission permission, GeneralNames hosts)
      throws IOException, GeneralSecurityException, OperatorCreationException {
    Path directory = root.resolve(Credentials.getName(permission));
    copySecret(Credentials.CERTIFICATE_FILE, directory.resolve(Credentials.AUTHORITY_FILE));
    copySecret(Credentials.READ_TOKEN_FILE, directory.resolve(Credentials.READ_TOKEN_FILE));
    if (permission == Permission.READ) {
      return;
    }
    copySecret(Credentials.WRITE_TOKEN_FILE, directory.resolve(Credentials.WRITE_TOKEN_FILE));
    X509Certificate issuer =
        PemFiles.readCertificate(authorityDirectory.resolve(Credentials.CERTIFICATE_FILE));
    KeyPair keys = generateKeys();
    KeyPurposeId[] purposes =
        permission == Permission.NODE
            ? new KeyPurposeId[] {KeyPurposeId.id_kp_clientAuth, KeyPurposeId.id_kp_serverAuth}
            : new KeyPurposeId[] {KeyPurposeId.id_kp_clientAuth};
    X500Principal subject = new X500Principal(Credentials.getSubject(permission));
    X509v3CertificateBuilder certificate =
        startCertificate(subject, keys.getPublic(), issuer.getPublicKey())
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
            .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes));
    if (permission == Permission.NODE) {
      certificate.addExtension(Extension.subjectAlternativeName, false, hosts);
    }
    PrivateKey issuerKey = PemFiles.readKey(authorityDirectory.resolve(Credentials.KEY_FILE));
    writeIdentity(directory, keys.getPrivate(), certificate, issuerKey);
  }

  private void copySecret(String authorityFile, Path target) throws IOException {
    writeSecret(target, Files.readString(authorityDirectory.resolve(authorityFile)));
  }

  private static X509v3CertificateBuilder startCertificate(
      X500Principal subject, PublicKey subjectKey, PublicKey issuerKey)
      throws IOException, GeneralSecurityException {
    Instant now = Instant.now();
    JcaX509ExtensionUtils extensions = new JcaX509ExtensionUtils();
    return new JcaX509v3CertificateBuilder(
            ISSUER,
            new BigInteger(127, RANDOM),
            Date.from(now.minus(CLOCK_TOLERANCE)),
            Date.from(now.plus(VALIDITY)),
            subject,
            subjectKey)
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            extensions.createSubjectKeyIdentifier(subjectKey))
        .addExtension(
            Extension.authorityKeyIdentifier,
            false,
            extensions.createAuthorityKeyIdentifier(issuerKey));
  }

  private static void writeIdentity(
      Path directory, PrivateKey key, X509v3CertificateBuilder certificate, PrivateKey issuerKey)
      throws IOException, OperatorCreationException {
    byte[] signed =
        certificate
            .build(new JcaContentSignerBuilder("SHA256withECDSA").build(issuerKey))
            .getEncoded();
    writeSecret(
        directory.resolve(Credentials.KEY_FILE), PemFiles.format("PRIVATE KEY", key.getEncoded()));
    writeSecret(
        directory.resolve(Credentials.CERTIFICATE_FILE), PemFiles.format("CERTIFICATE", signed));
  }

  /** Replaces {@code file} atomically with one that only its owner can read. */
  private static void writeSecret(Path file, String content) throws IOException {
    Path directory = Files.createDirectories(file.resolveSibling(""));
    Path temporaryFile =
        Files.createTempFile(
            directory,
            null,
            null,
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    Files.move(Files.writeString(temporaryFile, content), file, StandardCopyOption.ATOMIC_MOVE);
  }

  private static GeneralName parseHost(String host) {
    if (NetUtil.isValidIpV4Address(host) || NetUtil.isValidIpV6Address(host)) {
      return new GeneralName(GeneralName.iPAddress, host.replaceAll("[\\[\\]]", ""));
    }
    if (!HOST_NAME.matcher(host).matches()) {
      throw new InvalidInputException(
          "expected a host name or an IP address without a port, got '" + host + "'");
    }
    return new GeneralName(GeneralName.dNSName, host);
  }

  private static KeyPair generateKeys() throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec("secp256r1"), RANDOM);
    return generator.generateKeyPair();
  }

  private static String generateToken() {
    byte[] token = new byte[32];
    RANDOM.nextBytes(token);
    return HexFormat.of().formatHex(token) + "\n";
  }
}
