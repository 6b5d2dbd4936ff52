package io.waveline.window.verdict;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.common.Json;
import java.util.List;

/**
 * Everything that the analysis concludes about one window.
 *
 * @param advisoryChanges absent from the verdicts of analysis version 2, and then read as empty
 */
public record Verdict(
    WindowLine window,
    List<AlarmChange> alarmChanges,
    @JsonSetter(nulls = Nulls.AS_EMPTY) List<AdvisoryChange> advisoryChanges,
    Details details,
    ExporterReport exporters) {
  private static final int FORMAT_VERSION = 1;

  /** {@code line} is that of this window, or of a later one if all windows since are idle. */
  public Verdict withWindow(WindowLine line) {
    long idleMs = line.startMs() - window.startMs();
    return new Verdict(
        line,
        alarmChanges,
        advisoryChanges,
        details,
        idleMs > 0 ? exporters.extendSilence(idleMs) : exporters);
  }

  public byte[] encode() {
    return new BinaryWriter()
        .writeByte(FORMAT_VERSION)
        .writeBytes(Json.MAPPER.writeValueAsBytes(this))
        .toByteArray();
  }

  public static Verdict decode(byte[] encoded) {
    return Json.MAPPER.readValue(
        new BinaryReader(encoded).requireVersion("verdict", FORMAT_VERSION).readBytes(),
        Verdict.class);
  }
}
