package io.waveline.runtime;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.UnknownHostException;

/** A host name or address literal and a port, written {@code host:port} or {@code [IPv6]:port}. */
public record Endpoint(String host, int port) {
  public Endpoint {
    if (host.isEmpty() || port < 0 || port > 0xffff) {
      throw new IllegalArgumentException(
          "expected a host and a port from 0 to 65535, got '" + host + ":" + port + "'");
    }
  }

  /** Parses {@code host:port}; throws {@link IllegalArgumentException} for anything else. */
  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public static Endpoint parse(String text) {
    String error = "expected host:port or [IPv6 address]:port, got '" + text + "'";
    try {
      URI uri = new URI(null, text, null, null, null).parseServerAuthority();
      if (uri.getHost() == null || uri.getPort() < 0 || uri.getUserInfo() != null) {
        throw new IllegalArgumentException(error);
      }
      return new Endpoint(uri.getHost().replaceAll("[\\[\\]]", ""), uri.getPort());
    } catch (URISyntaxException failure) {
      throw new IllegalArgumentException(error, failure);
    }
  }

  /** Resolves the host, which may block. */
  public InetSocketAddress toSocketAddress() {
    return new InetSocketAddress(host, port);
  }

  /** Returns whether the host resolves to a loopback address, which may block. */
  public boolean isLoopback() {
    InetAddress address = toSocketAddress().getAddress();
    return address != null && address.isLoopbackAddress();
  }

  @JsonValue
  @Override
  public String toString() {
    return (host.indexOf(':') < 0 ? host : "[" + host + "]") + ":" + port;
  }

  /** A failure is no invalid input, because name resolution may be unavailable at boot. */
  public void requireResolvable() throws UnknownHostException {
    if (toSocketAddress().isUnresolved()) {
      throw new UnknownHostException("cannot resolve the listen address " + this);
    }
  }
}
