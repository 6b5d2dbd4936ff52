package io.waveline.connectors.kafka;

import static io.waveline.connectors.kafka.BacklogSeeker.MAX_DECODING_MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.flow.admission.AdmissionSettings;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.consumer.MockConsumer;
import org.apache.kafka.clients.consumer.OffsetAndTimestamp;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Record {@code n} of each partition has the timestamp of second {@code n}. */
class BacklogSeekerTest {
  private static final TopicPartition LONG_PARTITION = new TopicPartition("flows", 0);
  private static final TopicPartition SHORT_PARTITION = new TopicPartition("flows", 1);
  private static final Map<TopicPartition, Long> END_OFFSETS =
      Map.of(LONG_PARTITION, 1_000L, SHORT_PARTITION, 200L);

  private boolean isBrokerDown;
  private final MockConsumer<byte[], byte[]> consumer =
      new MockConsumer<>("earliest") {
        @Override
        public synchronized Map<TopicPartition, OffsetAndTimestamp> offsetsForTimes(
            Map<TopicPartition, Long> timesMs, Duration timeout) {
          if (isBrokerDown) {
            throw new TimeoutException();
          }
          Map<TopicPartition, OffsetAndTimestamp> offsets = new HashMap<>();
          timesMs.forEach(
              (partition, timeMs) ->
                  offsets.put(
                      partition,
                      timeMs / 1000 < END_OFFSETS.get(partition)
                          ? new OffsetAndTimestamp(timeMs / 1000, timeMs)
                          : null));
          return offsets;
        }
      };
  private final BacklogSeeker seeker = new BacklogSeeker(consumer);
  private final PartitionMerger merger =
      new PartitionMerger(Map.of(0, 100L, 1, 100L), 100_000_000, AdmissionSettings.DEFAULTS, 1_000);

  @BeforeEach
  void assignPartitions() {
    consumer.assign(List.of(LONG_PARTITION, SHORT_PARTITION));
    consumer.updateEndOffsets(END_OFFSETS);
    consumer.seek(LONG_PARTITION, 110);
    consumer.seek(SHORT_PARTITION, 110);
  }

  @Test
  void seeksToTheTargetOrToTheEndOnceDecodingHasTakenTooLong() {
    assertThat(seeker.seekIfDue(merger, 900_000, 0)).isEmpty();
    assertThat(seeker.seekIfDue(merger, 900_000, MAX_DECODING_MS - 1)).isEmpty();

    assertThat(seeker.seekIfDue(merger, 900_000, MAX_DECODING_MS))
        .contains(Map.of(0, 900L, 1, 200L));
    assertThat(consumer.position(LONG_PARTITION)).isEqualTo(900);
    assertThat(consumer.position(SHORT_PARTITION)).isEqualTo(200);
  }

  @Test
  void readsTheBufferedRecordsFromTheTargetOnAgain() {
    consumer.seek(SHORT_PARTITION, 190);

    assertThat(seekAfterTimeout(150_000, 0)).contains(Map.of(0, 150L, 1, 150L));
    assertThat(consumer.position(SHORT_PARTITION)).isEqualTo(150);
  }

  @Test
  void keepsItsPositionIfAllEarlierRecordsAreRead() {
    assertThat(seekAfterTimeout(105_000, 0)).isEmpty();
    assertThat(consumer.position(LONG_PARTITION)).isEqualTo(110);
  }

  @Test
  void retriesAfterATimeoutOfTheBroker() {
    isBrokerDown = true;
    assertThat(seekAfterTimeout(900_000, 0)).isEmpty();
    assertThat(consumer.position(LONG_PARTITION)).isEqualTo(110);

    isBrokerDown = false;
    assertThat(seekAfterTimeout(900_000, MAX_DECODING_MS)).isPresent();
  }

  private Optional<Map<Integer, Long>> seekAfterTimeout(long targetMs, long startMs) {
    assertThat(seeker.seekIfDue(merger, targetMs, startMs)).isEmpty();
    return seeker.seekIfDue(merger, targetMs, startMs + MAX_DECODING_MS);
  }
}
