package io.waveline.server.http;

import io.javalin.http.Context;
import io.javalin.http.ForbiddenResponse;
import io.javalin.http.Handler;
import io.javalin.http.HandlerType;
import io.javalin.http.UnauthorizedResponse;
import io.waveline.consensus.Member;
import io.waveline.runtime.Permission;
import io.waveline.runtime.security.Credentials;
import java.net.InetAddress;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a request may proceed.
 *
 * <p>With credentials, everything but the two probes needs a token: the read token for GET and
 * HEAD, the write token otherwise. Without them the node is on loopback, where a web page in the
 * operator's browser can still send requests: one under a foreign host name (DNS rebinding) is
 * refused. In both cases, so is a write from another origin.
 */
final class AccessControl implements Handler {
  private static final Set<String> PUBLIC_PATHS = Set.of("/healthz", "/readyz");
  private static final String CONTENT_SECURITY_POLICY =
      "default-src 'self'; img-src 'self' data:; base-uri 'none'; frame-ancestors 'none'";

  private final @Nullable Credentials credentials;
  private final String advertisedHost;

  AccessControl(@Nullable Credentials credentials, Member localMember) {
    this.credentials = credentials;
    this.advertisedHost = localMember.httpAddress().host();
  }

  @Override
  public void handle(Context context) {
    context
        .header("Content-Security-Policy", CONTENT_SECURITY_POLICY)
        .header("X-Content-Type-Options", "nosniff")
        .header("Cache-Control", "no-store");
    boolean isWrite =
        !context.method().equals(HandlerType.GET) && !context.method().equals(HandlerType.HEAD);
    if (credentials == null) {
      requireLoopbackName(context.req().getServerName());
    } else if (isWrite || !PUBLIC_PATHS.contains(context.path())) {
      requirePermission(context, credentials, isWrite ? Permission.WRITE : Permission.READ);
    }
    String origin = context.header("Origin");
    if (isWrite
        && origin != null
        && !origin.equalsIgnoreCase(context.scheme() + "://" + context.host())) {
      throw new ForbiddenResponse("refused a write from the foreign origin " + origin);
    }
  }

  private void requireLoopbackName(String host) {
    if (!host.equalsIgnoreCase("localhost")
        && !host.equalsIgnoreCase(advertisedHost)
        && !isLoopbackLiteral(host)) {
      throw new ForbiddenResponse(
          "a node without credentials answers only to loopback host names, got Host " + host);
    }
  }

  private static boolean isLoopbackLiteral(String host) {
    try {
      return InetAddress.ofLiteral(host).isLoopbackAddress();
    } catch (IllegalArgumentException notLiteral) {
      return false;
    }
  }

  private static void requirePermission(
      Context context, Credentials credentials, Permission required) {
    Optional<Permission> granted =
        parseToken(context.header("Authorization")).flatMap(credentials::authenticateToken);
    if (granted.isEmpty()) {
      context.header("WWW-Authenticate", "Basic realm=\"waveline\"");
      throw new UnauthorizedResponse(
          "expected a valid token, as a bearer token or as the password");
    }
    if (!granted.get().includes(required)) {
      throw new ForbiddenResponse("this request needs the write token");
    }
  }

  /** Browsers can only prompt for basic authentication, whose password is then the token. */
  private static Optional<String> parseToken(@Nullable String authorization) {
    String[] parts = authorization == null ? new String[0] : authorization.strip().split(" +", 2);
    if (parts.length < 2) {
      return Optional.empty();
    }
    return switch (parts[0].toLowerCase(Locale.ROOT)) {
      case "bearer" -> Optional.of(parts[1]);
      case "basic" -> parseBasicPassword(parts[1]);
      default -> Optional.empty();
    };
  }

  private static Optional<String> parseBasicPassword(String encoded) {
    try {
      String userAndPassword =
          new String(Base64.getDecoder().decode(encoded), StandardCharsets.UTF_8);
      return Optional.of(userAndPassword.substring(userAndPassword.indexOf(':') + 1));
    } catch (IllegalArgumentException notBase64) {
      return Optional.empty();
    }
  }
}
