package io.waveline.flow;

/** An export wire format. */
public enum ExportProtocol {
  IPFIX(1, "ipfix", 4739),
  NETFLOW5(2, "netflow5", 2055),
  NETFLOW9(3, "netflow9", 2055),
  SFLOW5(4, "sflow5", 6343),

  /**
   * Port counters that a connector has polled. They have no datagram, and their sequence number is
   * their age in milliseconds.
   */
  POLLED_COUNTERS(5, "polled_counters", 0);

  /** The domain of a host's {@link #POLLED_COUNTERS}; that of a switch's is 0. */
  public static final int POLLED_HOST_DOMAIN = 1;

  private static final ExportProtocol[] VALUES = values();

  private final int code;
  private final String label;
  private final int defaultPort;

  ExportProtocol(int code, String label, int defaultPort) {
    this.code = code;
    this.label = label;
    this.defaultPort = defaultPort;
  }

  static boolean isValidCode(int code) {
    return code >= 1 && code <= VALUES.length;
  }

  public static ExportProtocol fromCode(int code) {
    return VALUES[code - 1];
  }

  /** Returns the value of the protocol byte in a normalized message. */
  public int getCode() {
    return code;
  }

  public String getLabel() {
    return label;
  }

  public int getDefaultPort() {
    return defaultPort;
  }

  /** Returns true if sequence numbers count records, and false if they count datagrams. */
  public boolean countsRecords() {
    return this == IPFIX || this == NETFLOW5;
  }
}
