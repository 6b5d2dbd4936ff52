package io.waveline.detector.step;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.BinaryWriter;
import io.waveline.common.IpAddress;
import io.waveline.coverage.CoverageEstimator;
import io.waveline.coverage.StreamKey;
import io.waveline.detector.step.AgentLeases.Novelty;
import io.waveline.window.checkpoint.Checkpoint;
import io.waveline.window.checkpoint.Section;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import org.junit.jupiter.api.Test;

class SflowMigrationTest {
  private static final StreamKey KEY = new StreamKey(IpAddress.ofIpv4(0x0a000001), 4, 0, 0);
  private static final long END_MS = 1_800_000_650_000L;

  /** Boot 0 has the numbers up to 10,000, and boot 1 those up to 3,000, at 50 ms each. */
  @Test
  void continuesARestartedAgentOfAReleasedCheckpointAndCountsNoCopy() throws IOException {
    try (InputStream file = getClass().getResourceAsStream("sflow-checkpoint-a09a53a7.bin")) {
      assertThat(
              admitWindow(
                  Checkpoint.decode(file.readAllBytes()),
                  createDatagram(1, 2_100),
                  createDatagram(1, 3_000),
                  createDatagram(1, 3_001),
                  new SflowDatagram(
                      new Fingerprint(3_002, 1),
                      END_MS,
                      50 * 3_002,
                      END_MS - 150_000 + AgentLeases.MAX_NETWORK_DELAY_MS),
                  createDatagram(0, 9_000),
                  createDatagram(0, 10_000)))
          .containsExactly(
              Novelty.UNKNOWN,
              Novelty.COPY,
              Novelty.UNPROVEN,
              Novelty.NEW,
              Novelty.UNPROVEN,
              Novelty.COPY);
    }
  }

  @Test
  void readsVersion1OfTheSection() {
    // One epoch with the range from 5 to 7, its head, two counts of windows and no reused number.
    BinaryWriter stream = new BinaryWriter().writeRaw(new byte[] {1, 1, 5, 2, 7, 1, 1, 1});
    Fingerprint.writeAll(List.of(new Fingerprint(7, 0)), stream);
    Checkpoint checkpoint = new Checkpoint(END_MS);
    checkpoint.writeSection(
        new Section("sflow_history", 1),
        writer -> {
          KEY.writeTo(writer.writeVarLong(1));
          writer.writeBytes(stream.toByteArray());
        });

    assertThat(
            admitWindow(
                checkpoint, createDatagram(0, 6), createDatagram(0, 7), createDatagram(0, 8)))
        .containsExactly(Novelty.UNKNOWN, Novelty.COPY, Novelty.NEW);
  }

  @Test
  void readsVersion4OfTheSection() {
    AgentLeases agent = new AgentLeases();
    var _ = agent.admitWindow(List.of(createDatagram(0, 7)));
    Checkpoint checkpoint = new Checkpoint(END_MS);
    checkpoint.writeSection(
        new Section("sflow_history", 4),
        writer -> {
          KEY.writeTo(writer.writeVarLong(1));
          writer.writeVarLong(END_MS).writeBoolean(true).writeVarLong(1).writeBytes(agent.encode());
        });

    assertThat(admitWindow(checkpoint, createDatagram(0, 7), createDatagram(0, 8)))
        .containsExactly(Novelty.COPY, Novelty.NEW);
  }

  private static Novelty[] admitWindow(Checkpoint checkpoint, SflowDatagram... datagrams) {
    return SflowHistory.readCheckpoint(checkpoint, new CoverageEstimator())
        .decodeAgent(KEY)
        .admitWindow(List.of(datagrams));
  }

  private static SflowDatagram createDatagram(int boot, long sequence) {
    return new SflowDatagram(
        new Fingerprint(sequence, boot), END_MS, 50 * sequence, SflowDatagram.NO_TOKEN);
  }
}
