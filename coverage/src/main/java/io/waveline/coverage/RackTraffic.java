package io.waveline.coverage;

import static io.waveline.coverage.StreamTally.WINDOW_SECONDS;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.common.IpAddress;
import io.waveline.coverage.CoverageSums.Total;
import io.waveline.fabric.Topology;
import java.util.ArrayList;
import java.util.List;

/**
 * Tells from {@link RemoteRecords} whether a rack that delivers no records is idle, or is the
 * target of a surge.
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

  /** A busy rack has at least this many records in a representative sample. */
  private static final int MIN_BUSY_RECORD_COUNT = 3;

  /** Traffic has returned above twice the idle share and this many records. */
  private static final int RETURN_MARGIN = 10;

  private static final double MIN_SURGE_SCORE = 3;

  final IpAddress address;

  /** One from each of the latest windows in which the rack delivered records. */
  private final List<IpAddress> witnesses = new ArrayList<>(MAX_WITNESS_COUNT);

  /** Whether it has ever had a witness. */
  private boolean wasBusy;

  /** Its share of all remote records in the latest window that had any. */
  private float latestShare;

  /** That share when it was last known to have nothing to export. */
  private float idleShare = 1;

  // Its remote volume and its share of all, in the windows with deliveries and without a surge.
  private float baseRecords;
  private float baseShare;

  /** Whether it was the target of a surge when it last delivered records. */
  private boolean hadSurge;

  /** {@link FabricModel#mirrorsSurges} at that time. The targets of later surges may differ. */
  private boolean isMirrored = true;

  RackTraffic(IpAddress address) {
    this.address = address;
  }

  /** Adds a rack that has delivered records, {@code excessRate} a second more than its base. */
  void addToSums(RemoteRecords remote, int device, double excessRate, CoverageSums sums) {
    if (wasBusy) {
      sums.add(Total.BUSY_RACKS, 1);
      sums.add(
          Total.MISSED_RACKS, remote.getSample(device).count() < MIN_BUSY_RECORD_COUNT ? 1 : 0);
    }
    double surgeRecords = measureSurgeRecords(remote, device);
    if (surgeRecords > 0) {
      sums.add(Total.OWN_SURGE_RECORDS, WINDOW_SECONDS * excessRate);
      sums.add(Total.REMOTE_SURGE_RECORDS, surgeRecords);
    }
  }

  /** Learns from a window in which the rack delivered records. */
  void learnDelivery(RemoteRecords remote, int device, Topology topology, FabricModel fabric) {
    isMirrored = fabric.mirrorsSurges();
    RemoteRecords.Sample sample = remote.getSample(device);
    boolean hasWitness = sample.count() >= MIN_RECORD_COUNT;
    if (witnesses.size() >= (hasWitness ? MAX_WITNESS_COUNT : 1)) {
      witnesses.removeFirst();
    }
    if (hasWitness) {
      wasBusy = true;
      witnesses.add(topology.getDevice(sample.selectExporter()).address());
    }
    hadSurge = measureSurgeRecords(remote, device) > 0;
    long totalCount = remote.getTotalVolume();
    if (totalCount > 0 && !hadSurge) {
      double weight = baseRecords == 0 ? 1 : SourceModel.BASE_WEIGHT;
      double count = (double) remote.getVolume(device).recordCount();
      baseRecords += (float) (weight * (count - baseRecords));
      baseShare += (float) (weight * (count / (double) totalCount - baseShare));
    }
    learnShare(sample, remote.getTotalCount(), false);
  }

  /** Begins or ends the idle periods of the {@code models} of a rack without records. */
  void updateIdlePeriods(
      RemoteRecords remote,
      int device,
      Topology topology,
      CoverageSums sums,
      List<SourceModel> models) {
    RemoteRecords.Sample sample = remote.getSample(device);
    boolean isIdle = true;
    boolean isReporting = false;
    boolean isLongSilent = false;
    for (SourceModel model : models) {
      isIdle &= model.isIdle();
      isReporting |= model.observation.isReporting;
      isLongSilent |= model.isSilent && model.silentSeconds >= ExportTimer.DEFAULT_PERIOD_SECONDS;
    }
    if (sample.count() == 0
        && (isIdle || sums.isSampleRepresentative())
        && hasDeliveringWitness(remote, topology)) {
      models.forEach(model -> model.markIdle(0));
      isIdle = true;
    } else if (!isReporting) {
      if (sample.count() > 2.0 * idleShare * (double) remote.getTotalCount() + RETURN_MARGIN) {
        models.forEach(model -> model.idleTimeoutSeconds = 0);
      }
      isIdle = false;
    }
    if (sample.count() >= MIN_BUSY_RECORD_COUNT && !isIdle && isLongSilent) {
      // Its traffic has outlasted its export, so the end of some flows proves nothing later.
      witnesses.clear();
    }
    learnShare(sample, remote.getTotalCount(), isIdle);
  }

  /**
   * Returns the records a second that a surge adds to the rack's {@code baseRate}.
   *
   * @param ownRate that surge as of its last records
   */
  double predictSurgeRate(RemoteRecords remote, int device, double baseRate, double ownRate) {
    double records = measureSurgeRecords(remote, device);
    // A rack with a longer sampling interval has far fewer records than the other ends.
    double slope = Math.min(1, SourceModel.SURGE_FACTOR * WINDOW_SECONDS * baseRate / baseRecords);
    double remoteRate = records > 0 && isMirrored ? slope * records / WINDOW_SECONDS : 0;
    return hadSurge && records == 0 ? 0 : Math.max(ownRate, remoteRate);
  }

  /**
   * Returns the remote records above the base, or 0 without a surge. They must exceed both the base
   * volume and the base share, since the loss of other exporters changes only the share, and a
   * surge of the fabric only the volume.
   */
  private double measureSurgeRecords(RemoteRecords remote, int device) {
    RemoteRecords.Volume volume = remote.getVolume(device);
    double count = (double) volume.recordCount();
    double base = Math.max(baseRecords, baseShare * (double) remote.getTotalVolume());
    double margin = MIN_SURGE_SCORE * Math.sqrt((double) volume.variance());
    return baseRecords > 0 && count - margin > SourceModel.SURGE_FACTOR * base ? count - base : 0;
  }

  private boolean hasDeliveringWitness(RemoteRecords remote, Topology topology) {
    for (int index = 0; remote.getTotalCount() > 0 && index < witnesses.size(); index++) {
      if (remote.hasExporter(topology.findSwitch(witnesses.get(index)))) {
        return true;
      }
    }
    return false;
  }

  private void learnShare(RemoteRecords.Sample sample, long totalCount, boolean isIdle) {
    float share = totalCount == 0 ? latestShare : (float) ((double) sample.count() / totalCount);
    idleShare = isIdle ? Math.max(share, latestShare) : idleShare;
    latestShare = share;
  }

  void writeTo(BinaryWriter writer) {
    StreamKey.writeAddress(address, writer);
    writer.writeList(witnesses, StreamKey::writeAddress);
    writer.writeFloat(latestShare).writeFloat(idleShare).writeBoolean(wasBusy);
    writer
        .writeFloat(baseRecords)
        .writeFloat(baseShare)
        .writeBoolean(isMirrored)
        .writeBoolean(hadSurge);
  }

  /** Version 1 has no volumes. Versions 2 and 3 have three further means. */
  static RackTraffic readFrom(BinaryReader reader, int version) {
    RackTraffic rack = new RackTraffic(StreamKey.readAddress(reader));
    rack.witnesses.addAll(reader.readList(StreamKey::readAddress));
    rack.latestShare = reader.readFloat();
    rack.idleShare = reader.readFloat();
    rack.wasBusy = reader.readBoolean();
    if (version > 1) {
      reader.skipBytes(version > 3 ? 0 : 3 * Float.BYTES);
      rack.baseRecords = reader.readFloat();
      rack.baseShare = reader.readFloat();
      // Version 2 has a count of windows here, which refutes nothing.
      rack.isMirrored = reader.readByte() != 0 || version == 2;
      rack.hadSurge = version > 3 && reader.readBoolean();
    }
    return rack;
  }
}
