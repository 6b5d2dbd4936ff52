package io.waveline.simulator;

import io.waveline.flow.Datagram;
import io.waveline.flow.ExportProtocol;
import io.waveline.flow.FlowRecord;
import io.waveline.flow.encoding.ExportEncoder;
import io.waveline.flow.encoding.ExportFormat;
import io.waveline.simulator.scenario.ExportSpec;
import io.waveline.simulator.scenario.SeededRandom;
import io.waveline.simulator.traffic.MeteringLoss;
import io.waveline.simulator.traffic.TimestampBatches;
import java.util.List;

/** One switch's export process: its clock, its encoder and the fate of its datagrams. */
final class Exporter {
  private static final int FIRST_SOURCE_PORT = 49_152;
  private static final int MAX_DELAY_US = 1_500_000;

  /** The exporter's clock minus the true time; 0 for sFlow, which exports no time. */
  final long clockOffsetUs;

  private final ExportSpec spec;
  final SwitchExport export;
  private final ExportEncoder encoder;
  private final DatagramQueue queue;
  private final RecordObserver observer;
  private final List<Timeline.Outage> outages;
  private final List<MeteringLoss> meteringLosses;
  private final List<TimestampBatches> timestampBatches;
  private final SeededRandom random;
  private long nowUs;
  private long nextTemplateUs = Long.MIN_VALUE;
  private long lastFlushUs = Long.MAX_VALUE;
  private int openRecordCount;
  private boolean isFateDrawn;
  private boolean isLost;

  Exporter(
      Simulation simulation,
      int switchIndex,
      ExportFormat format,
      DatagramQueue queue,
      RecordObserver observer) {
    this.observer = observer;
    this.queue = queue;
    spec = simulation.getScenario().export();
    long seed = SeededRandom.deriveSeed(simulation.getScenario().seed(), "exporters");
    random = new SeededRandom(SeededRandom.deriveSeed(seed, switchIndex));
    double clockErrorMs = spec.protocol() == ExportProtocol.SFLOW5 ? 0 : spec.clockErrorMs();
    clockOffsetUs = Math.round(1000 * clockErrorMs * (2 * random.nextDouble() - 1));
    outages =
        simulation.timeline.outages.stream()
            .filter(outage -> outage.exporters().get(switchIndex))
            .toList();
    meteringLosses =
        simulation.timeline.disturbances.meteringLosses.stream()
            .filter(loss -> loss.switchIndex() == switchIndex)
            .toList();
    timestampBatches =
        simulation.timeline.disturbances.timestampBatches.stream()
            .filter(batches -> batches.switchIndex() == switchIndex)
            .toList();
    export = new SwitchExport(spec.drawVariants(simulation.getScenario().seed(), switchIndex));
    encoder =
        ExportEncoder.create(
            export.adaptFormat(format),
            simulation.getNetwork().getSwitchAddress(switchIndex),
            FIRST_SOURCE_PORT + random.nextIndex(16_384),
            random.nextIndex(4),
            this::sendDatagram);
    encoder.setSequence(random.nextLong());
    encoder.setBootTimeMs(
        simulation.getStartMs() - 3_600_000 - random.nextIndex(Integer.MAX_VALUE));
  }

  /** Returns this switch's timestamp for a packet; both arguments are true times. */
  long getTimestampUs(long timeUs, long exportUs) {
    long timestampUs = timeUs;
    for (int index = 0; index < timestampBatches.size(); index++) {
      timestampUs = timestampBatches.get(index).getTimestampUs(timestampUs, exportUs);
    }
    return timestampUs + clockOffsetUs;
  }

  /** Applies the metering losses to {@code record}, and returns whether any packet was counted. */
  boolean meterRecord(FlowRecord record, long flowId) {
    for (int index = 0; index < meteringLosses.size(); index++) {
      MeteringLoss loss = meteringLosses.get(index);
      if (loss.interval().isActive(record.startUs - clockOffsetUs)
          && !loss.thinRecord(record, flowId)) {
        return false;
      }
    }
    return true;
  }

  /** Adds {@code record} at true time {@code timeUs}, and returns whether it will be delivered. */
  boolean addRecord(FlowRecord record, long connectionStartUs, boolean isRepetition, long timeUs) {
    nowUs = timeUs;
    if (timeUs >= nextTemplateUs) {
      sendTemplates();
    }
    export.encodeRecord(
        record, connectionStartUs + clockOffsetUs, isRepetition, encoder, timeUs + clockOffsetUs);
    openRecordCount++;
    return !drawLoss();
  }

  void flush(long timeUs) {
    nowUs = timeUs;
    encoder.flush(timeUs + clockOffsetUs);
    for (int index = 0; index < outages.size(); index++) {
      Timeline.Outage outage = outages.get(index);
      long endUs = outage.interval().endUs();
      if (outage.endsInReboot() && endUs > lastFlushUs && endUs <= timeUs) {
        encoder.setSequence(0);
        nextTemplateUs = Long.MIN_VALUE;
      }
    }
    lastFlushUs = timeUs;
  }

  private void sendTemplates() {
    // The run stands for a collector that has been listening, so the first templates arrive.
    if (nextTemplateUs == Long.MIN_VALUE && getOutageLossRate() < 1) {
      isFateDrawn = true;
      isLost = false;
    }
    encoder.addTemplates(nowUs + clockOffsetUs);
    nextTemplateUs =
        getOutageLossRate() < 1 ? nowUs + 1_000_000L * spec.templateIntervalS() : nextTemplateUs;
  }

  /** Decides the fate of the open datagram once, so that observers learn it with each record. */
  private boolean drawLoss() {
    if (!isFateDrawn) {
      isFateDrawn = true;
      isLost = random.nextDouble() >= (1 - spec.lossRate()) * (1 - getOutageLossRate());
    }
    return isLost;
  }

  private double getOutageLossRate() {
    double deliveryRate = 1;
    for (int index = 0; index < outages.size(); index++) {
      Timeline.Outage outage = outages.get(index);
      deliveryRate *= outage.interval().isActive(nowUs) ? 1 - outage.lossRate() : 1;
    }
    return 1 - deliveryRate;
  }

  private void sendDatagram(Datagram datagram) {
    observer.observeDatagram(nowUs + clockOffsetUs, openRecordCount, !drawLoss());
    openRecordCount = 0;
    if (!drawLoss()) {
      boolean isDelayed = random.nextDouble() < spec.reorderRate();
      queue.addCopy(datagram, nowUs + (isDelayed ? random.nextIndex(MAX_DELAY_US) : 0));
      if (random.nextDouble() < spec.duplicateRate()) {
        queue.addCopy(datagram, nowUs + random.nextIndex(MAX_DELAY_US));
      }
    }
    isFateDrawn = false;
  }
}
