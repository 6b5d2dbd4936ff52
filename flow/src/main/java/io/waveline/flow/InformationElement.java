package io.waveline.flow;

/** The identifiers in IANA's IPFIX registry that Waveline uses; NetFlow v9 shares them. */
public final class InformationElement {
  public static final int OCTET_DELTA_COUNT = 1;
  public static final int PACKET_DELTA_COUNT = 2;
  public static final int PROTOCOL_IDENTIFIER = 4;
  public static final int IP_CLASS_OF_SERVICE = 5;
  public static final int TCP_CONTROL_BITS = 6;
  public static final int SOURCE_TRANSPORT_PORT = 7;
  public static final int SOURCE_IPV4_ADDRESS = 8;
  public static final int INGRESS_INTERFACE = 10;
  public static final int DESTINATION_TRANSPORT_PORT = 11;
  public static final int DESTINATION_IPV4_ADDRESS = 12;
  public static final int EGRESS_INTERFACE = 14;
  public static final int FLOW_END_SYS_UP_TIME = 21;
  public static final int FLOW_START_SYS_UP_TIME = 22;
  public static final int POST_OCTET_DELTA_COUNT = 23;
  public static final int SOURCE_IPV6_ADDRESS = 27;
  public static final int DESTINATION_IPV6_ADDRESS = 28;
  public static final int SAMPLING_INTERVAL = 34;
  public static final int SAMPLING_ALGORITHM = 35;
  public static final int SAMPLER_ID = 48;
  public static final int SAMPLER_MODE = 49;
  public static final int SAMPLER_RANDOM_INTERVAL = 50;
  public static final int FLOW_DIRECTION = 61;
  public static final int INTERFACE_NAME = 82;
  public static final int OCTET_TOTAL_COUNT = 85;
  public static final int PACKET_TOTAL_COUNT = 86;
  public static final int FORWARDING_STATUS = 89;
  public static final int DROPPED_PACKET_DELTA_COUNT = 133;
  public static final int DROPPED_PACKET_TOTAL_COUNT = 135;
  public static final int LINE_CARD_ID = 141;
  public static final int TEMPLATE_ID = 145;
  public static final int OBSERVATION_DOMAIN_ID = 149;
  public static final int FLOW_START_SECONDS = 150;
  public static final int FLOW_END_SECONDS = 151;
  public static final int FLOW_START_MILLISECONDS = 152;
  public static final int FLOW_END_MILLISECONDS = 153;
  public static final int FLOW_START_MICROSECONDS = 154;
  public static final int FLOW_END_MICROSECONDS = 155;
  public static final int FLOW_START_NANOSECONDS = 156;
  public static final int FLOW_END_NANOSECONDS = 157;
  public static final int FLOW_START_DELTA_MICROSECONDS = 158;
  public static final int FLOW_END_DELTA_MICROSECONDS = 159;
  public static final int SYSTEM_INIT_TIME_MILLISECONDS = 160;
  public static final int FLOW_DURATION_MILLISECONDS = 161;
  public static final int FLOW_DURATION_MICROSECONDS = 162;
  public static final int UDP_SOURCE_PORT = 180;
  public static final int UDP_DESTINATION_PORT = 181;
  public static final int TCP_SOURCE_PORT = 182;
  public static final int TCP_DESTINATION_PORT = 183;
  public static final int RESPONDER_OCTETS = 232;
  public static final int FIREWALL_EVENT = 233;
  public static final int INGRESS_PHYSICAL_INTERFACE = 252;
  public static final int EGRESS_PHYSICAL_INTERFACE = 253;
  public static final int ETHERNET_TYPE = 256;
  public static final int SELECTOR_ID = 302;
  public static final int SELECTOR_ALGORITHM = 304;
  public static final int SAMPLING_PACKET_INTERVAL = 305;
  public static final int SAMPLING_PACKET_SPACE = 306;
  public static final int SAMPLING_TIME_INTERVAL = 307;
  public static final int SAMPLING_SIZE = 309;
  public static final int SAMPLING_POPULATION = 310;
  public static final int SAMPLING_PROBABILITY = 311;
  public static final int IP_HEADER_PACKET_SECTION = 313;
  public static final int DATA_LINK_FRAME_SECTION = 315;
  public static final int HASH_OUTPUT_RANGE_MIN = 329;
  public static final int HASH_OUTPUT_RANGE_MAX = 330;
  public static final int HASH_SELECTED_RANGE_MIN = 331;
  public static final int HASH_SELECTED_RANGE_MAX = 332;
  public static final int LAYER2_OCTET_DELTA_COUNT = 352;
  public static final int FLOW_SELECTOR_ALGORITHM = 390;
  public static final int SAMPLING_FLOW_INTERVAL = 396;
  public static final int FLOW_SAMPLING_TIME_INTERVAL = 398;
  public static final int SECTION_EXPORTED_OCTETS = 410;
  public static final int LAYER2_FRAME_DELTA_COUNT = 430;

  /** Seconds from the NTP epoch, which elements 154 to 157 use, to the Unix epoch. */
  public static final long NTP_EPOCH_OFFSET_SECONDS = 2_208_988_800L;

  private InformationElement() {}
}
