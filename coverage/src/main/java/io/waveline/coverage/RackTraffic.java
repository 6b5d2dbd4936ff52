package io.waveline.coverage;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.common.IpAddress;
import io.waveline.fabric.Topology;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * Tells from {@link RemoteRecords} whether a rack that delivers no records has traffic.
 *
 * <p>Remote records also cease if their exporters are lost together with the rack's. Their absence
 * therefore counts only while a witness delivers, which is the exporter of a random one of n
 * earlier remote records. If the exporters that still deliver had a share p of those, that witness
 * is among them and no record is sampled with probability p exp(-p n), which is at most 1 / (e n).
 */
final class RackTraffic {
  private static final int MAX_WITNESS_COUNT = 4;

  /** The least n of a witness. */
  private static final int MIN_RECORD_COUNT = 20;

  /**
   * Traffic has returned above this multiple of the idle share, plus {@link #RETURN_MARGIN}
   * records.
   */
  private static final double RETURN_FACTOR = 2;

  private static final int RETURN_MARGIN = 10;

  final IpAddress address;
  final RackSurge surge = new RackSurge();

  /** One from each of the latest windows in which the rack delivered records. */
  private final List<IpAddress> witnesses = new ArrayList<>(MAX_WITNESS_COUNT);

  /** Whether it has ever had a witness. */
  boolean wasBusy;

  /** Its share of all remote records in the latest window that had any. */
  private float latestShare;

  /** That share when it was last known to have nothing to export. */
  private float idleShare = 1;

  RackTraffic(IpAddress address) {
    this.address = address;
  }

  /** Learns from a window in which the rack delivered records. */
  void learnWitness(RemoteRecords.Sample sample, Topology topology) {
    boolean hasWitness = sample.count() >= MIN_RECORD_COUNT;
    if (witnesses.size() >= (hasWitness ? MAX_WITNESS_COUNT : 1)) {
      witnesses.removeFirst();
    }
    if (hasWitness) {
      wasBusy = true;
      witnesses.add(topology.getDevice(sample.selectExporter()).address());
    }
  }

  void learnShare(RemoteRecords.Sample sample, long totalCount, boolean isIdle) {
    float share = totalCount == 0 ? latestShare : (float) ((double) sample.count() / totalCount);
    idleShare = isIdle ? Math.max(share, latestShare) : idleShare;
    latestShare = share;
  }

  void clearWitnesses() {
    witnesses.clear();
  }

  boolean hasStopped(RemoteRecords.Sample sample, Predicate<IpAddress> isDelivering) {
    return sample.count() == 0 && witnesses.stream().anyMatch(isDelivering);
  }

  boolean hasReturned(RemoteRecords.Sample sample, long totalCount) {
    return sample.count() > RETURN_FACTOR * idleShare * totalCount + RETURN_MARGIN;
  }

  void writeTo(BinaryWriter writer) {
    StreamKey.writeAddress(address, writer);
    writer
        .writeList(witnesses, StreamKey::writeAddress)
        .writeFloat(latestShare)
        .writeFloat(idleShare)
        .writeBoolean(wasBusy);
    surge.writeTo(writer);
  }

  static RackTraffic readFrom(BinaryReader reader, int version) {
    RackTraffic rack = new RackTraffic(StreamKey.readAddress(reader));
    rack.witnesses.addAll(reader.readList(StreamKey::readAddress));
    rack.latestShare = reader.readFloat();
    rack.idleShare = reader.readFloat();
    rack.wasBusy = reader.readBoolean();
    if (version > 1) {
      rack.surge.readMeans(reader);
      // Version 2 has a count of windows here, which refutes nothing.
      rack.surge.isMirrored = reader.readByte() != 0 || version == 2;
    }
    return rack;
  }
}
