package io.waveline.detector.rounds;

/** The kinds of counters in {@link CountSummary#statistics}. Some have an index. */
public enum Statistic {
  SCORED,
  UNSCORABLE,
  REDUNDANT,
  UNKNOWN_HOST,
  UNTRACEABLE,
  AMBIGUOUS,
  OPAQUE,
  /** Records from the first exporting switch on their path. */
  FIRST_EXPORTER,
  /** Records of one header-only TCP packet, without TCP flags. */
  LONE_PACKETS,
  /** By switch and then by column of {@link ExporterCounts}. */
  EXPORTER,
  /** Records with an egress interface that was compared with the trace, by switch. */
  CHECKED,
  /** Records whose egress interface contradicts the trace, by switch. */
  CONTRADICTED,
  /** Outliers by {@link PortCheck#getIndex}. */
  PORT_CHECK,
  /** Records with known hosts in the messages of {@link CountQuery#messageStride}. */
  SAMPLED_RECORDS,
  /** The octets that they stand for. */
  SAMPLED_LOAD_BYTES,
  /** Their source and destination ports, by port. */
  SAMPLED_PORT,
  /** The KiB of flows with an unknown host, by {@link OutsideTraffic#getCounterIndex}. */
  OUTSIDE_LOAD_KIB,

  /** Scored records of a sample of the flows, by flow hash. */
  FLOW_SKETCH,

  /** The sFlow samples whose traffic the same window's flow records have, by sending device. */
  METERED_SAMPLES,
  /** The {@link #UNSCORABLE} records that maintenance excludes from the evidence. */
  EXCLUDED,
  /** The other {@link #UNSCORABLE} records that are no evidence, because a path is ambiguous. */
  AMBIGUOUS_UNSCORABLE,
  /**
   * The KiB of flows with an ambiguous or untraceable path, by twice the rack switch, plus 1 if it
   * receives them.
   */
  AMBIGUOUS_LOAD_KIB,
  /** The sum of the squares of those flows' loads in MiB, with the same index. */
  AMBIGUOUS_SQUARED_LOAD,
  /** An estimate of the {@link #SCORED} records that would be excluded if they had been traced. */
  EXCLUDED_UNTRACED,

  /** Outliers that entered their sender's switch by no host's port, by host link. */
  UNLISTED_HOST_PORT,

  /** Outliers that entered their sender's switch by another host's port, by host link. */
  FOREIGN_HOST_PORT,

  /** Outliers that a rack switch off their path exported, by the link of each possible host. */
  UNLISTED_HOST_SWITCH,
  /** By {@link UnknownLoad#getCounterIndex}. */
  UNKNOWN_LOAD_BYTES,
  /** Outliers that name a member of a bundle, by exporter. */
  REPORTED_MEMBERS,
  /** Traced records that name a cable of a bundle or of a multihomed host, by directed link. */
  NAMED_CABLE,
  /** Like {@link #AMBIGUOUS_SQUARED_LOAD}, for the flows with an unknown host. */
  OUTSIDE_SQUARED_LOAD,
  /** The KiB of those flows on host links, by {@link OutsideTraffic#getHostCounterIndex}. */
  OUTSIDE_HOST_LOAD_KIB,
  /** The senders behind ports that are no listed uplinks; see {@link PortSenders}. */
  PORT_SENDERS,
  /** Scored or stalled flows whose data crosses a link in maintenance, by directed link. */
  MAINTAINED_TESTED,
  /** The outliers among them, by directed link and then by band. */
  MAINTAINED_OUTLIERS,
  /** The KiB of {@link UnexportedLoad} that other counts give a switch, by its counter index. */
  ASSUMED_UNEXPORTED_KIB,
  /** The most KiB of that load that the switch can have, with the same index. */
  MAX_UNEXPORTED_KIB;

  @SuppressWarnings("EnumOrdinal")
  public long getKey(int index) {
    return (long) ordinal() << Integer.SIZE | Integer.toUnsignedLong(index);
  }

  public long getKey() {
    return getKey(0);
  }

  public boolean isKindOf(long key) {
    return getKey((int) key) == key;
  }
}
