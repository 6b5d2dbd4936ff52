package io.waveline.relay.replay;

import io.waveline.common.IpAddress;
import io.waveline.common.Json;
import io.waveline.flow.FlowMessage;
import io.waveline.flow.admission.Refusal;
import io.waveline.protocol.sender.MessageBatch;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/** One JSON line for each message, written when its status is final. Thread-safe. */
final class AckLog implements Closeable {
  private static final int MAX_CACHED_EXPORTER_COUNT = 1 << 17;

  private final JsonGenerator generator;
  private final Map<IpAddress, String> textByExporter = new HashMap<>();

  AckLog(Path file) throws IOException {
    generator =
        Json.MAPPER
            .writer()
            .withRootValueSeparator("")
            .createGenerator(Files.newOutputStream(file));
  }

  synchronized void writeBatch(MessageBatch batch, String status, @Nullable String reason) {
    FlowMessage.forEach(
        batch.messages(),
        message -> {
          startLine(
              message.getExporter(),
              message.getDomain(),
              message.getSequence(),
              message.getExportTimeMs(),
              message.getRecordCount());
          if (message.getUndecodedBytes() > 0) {
            generator.writeNumberProperty("undecoded_bytes", message.getUndecodedBytes());
          }
          endLine(status, reason);
        });
    generator.flush();
  }

  /** Logs a message that admission kept from the cluster. */
  synchronized void writeRefusal(Refusal refusal, String status, @Nullable String reason) {
    startLine(
        refusal.exporter(),
        refusal.domain(),
        refusal.sequence(),
        refusal.exportTimeMs(),
        refusal.recordCount());
    generator.writeBooleanProperty("sent", false);
    endLine(status, reason);
  }

  @Override
  public synchronized void close() {
    generator.close();
  }

  private void startLine(
      IpAddress exporter, long domain, long sequence, long exportTimeMs, int recordCount) {
    if (textByExporter.size() == MAX_CACHED_EXPORTER_COUNT) {
      textByExporter.clear();
    }
    generator
        .writeStartObject()
        .writeStringProperty(
            "exporter", textByExporter.computeIfAbsent(exporter, IpAddress::toString))
        .writeNumberProperty("domain", domain)
        .writeNumberProperty("sequence", sequence)
        .writeNumberProperty("export_time_ms", exportTimeMs)
        .writeNumberProperty("record_count", recordCount);
  }

  private void endLine(String status, @Nullable String reason) {
    generator.writeStringProperty("status", status);
    if (reason != null) {
      generator.writeStringProperty("reason", reason);
    }
    generator.writeEndObject().writeRaw('\n');
  }
}
