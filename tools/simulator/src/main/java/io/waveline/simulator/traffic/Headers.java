package io.waveline.simulator.traffic;

/** TCP flags and header lengths. */
final class Headers {
  static final int FIN = 0x01;
  static final int SYN = 0x02;
  static final int RST = 0x04;
  static final int PSH = 0x08;
  static final int ACK = 0x10;

  /** With the timestamp option. */
  static final int TCP_HEADER_BYTES = 32;

  static final int TIMESTAMP_OPTION_BYTES = 12;
  static final int SYN_OPTION_BYTES = 8;
  static final int UDP_HEADER_BYTES = 8;

  /** The VXLAN header, and the inner Ethernet and IPv4 headers. */
  static final int TUNNEL_BYTES = 8 + 14 + 20;

  private Headers() {}
}
