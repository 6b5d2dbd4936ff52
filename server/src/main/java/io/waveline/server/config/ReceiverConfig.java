package io.waveline.server.config;

import io.waveline.common.InvalidInputException;
import java.net.URI;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A destination of alarms and advisories.
 *
 * @param name identifies the receiver's cursor in the control log
 * @param authorizationFile holds the value of the Authorization header
 * @param consoleUrl where operators reach the console; by default the sending node's own address
 * @param advisories whether advisories are sent too; true by default
 * @param unconfirmedAdvisories whether those include the unconfirmed ones; true by default
 * @param monitoring whether changes of the monitoring status are sent too; true by default
 * @param drains whether a webhook gets the changes of drains; false by default
 */
public record ReceiverConfig(
    String name,
    Type type,
    URI url,
    @Nullable String authorizationFile,
    @Nullable URI consoleUrl,
    @Nullable Boolean advisories,
    @Nullable Boolean unconfirmedAdvisories,
    @Nullable Boolean monitoring,
    @Nullable Boolean drains) {
  /** The protocol that the receiver speaks. */
  public enum Type {
    ALERTMANAGER,
    WEBHOOK
  }

  public ReceiverConfig {
    ConfigChecks.requireIdentifier("name", ConfigChecks.requireKey("name", name));
    ConfigChecks.requireKey("type", type);
    requireHttpUrl("url", ConfigChecks.requireKey("url", url));
    if (url.getUserInfo() != null) {
      throw new InvalidInputException("url must not contain credentials; use authorization_file");
    }
    if (Boolean.TRUE.equals(drains) && type != Type.WEBHOOK) {
      throw new InvalidInputException("drains needs a receiver of type webhook");
    }
    if (consoleUrl != null) {
      requireHttpUrl("console_url", consoleUrl);
      if (!consoleUrl.toString().matches("https?://[^/@?#]+/?")) {
        throw new InvalidInputException("console_url must have only a scheme, a host and a port");
      }
    }
  }

  private static void requireHttpUrl(String key, URI url) {
    // The JDK's HTTP client refuses such a name, although a resolver may know it.
    String address = String.valueOf(url.getRawAuthority()).replaceFirst(".*@", "");
    if (url.getHost() == null && address.contains("_")) {
      throw new InvalidInputException(
          "%s must not have an underscore in its host name, got '%s'; use an alias without one, or the IP address"
              .formatted(key, address));
    }
    if (url.getHost() == null
        || !Set.of("http", "https").contains(String.valueOf(url.getScheme()))) {
      throw new InvalidInputException(key + " must start with http://HOST or https://HOST");
    }
  }
}
