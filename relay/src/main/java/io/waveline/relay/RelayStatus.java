package io.waveline.relay;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import io.waveline.protocol.sender.OutcomeCounts.Count;
import java.util.List;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * A relay's counters since its start.
 *
 * @param droppedDatagramCount datagrams that the kernel dropped at the sockets; absent if it does
 *     not tell
 * @param statuses messages and records by final status, as given by the cluster or by admission
 * @param droppedSpoolBytes messages that were never sent because the spool was full or damaged
 * @param skippedBytes the size of the files that are kept for their messages of skipped windows
 * @param committedMs the end of the last window known to be published
 * @param clockErrorMs how far the system clock is ahead of the clock that stamps datagrams
 * @param silentMs the time since the latest datagram; absent until it is measured
 * @param unacknowledgedMs for how long datagrams have waited without any acknowledgement
 * @param problems what was wrong with which exporter, for up to ten minutes
 */
public record RelayStatus(
    long receivedDatagramCount,
    @Nullable Long droppedDatagramCount,
    SortedMap<String, Count> statuses,
    long spoolBytes,
    long droppedSpoolBytes,
    @JsonSetter(nulls = Nulls.AS_EMPTY) long skippedBytes,
    long bufferedBytes,
    @Nullable Long committedMs,
    long clockErrorMs,
    @Nullable Long silentMs,
    @Nullable Long unacknowledgedMs,
    List<String> problems) {
  /** The keys that {@code statuses} can have besides {@code acked}. */
  public static final List<String> REFUSAL_STATUSES =
      List.of(
          "late", "expired", "skipped", "clock_offset", "malformed", "unknown_exporter", "refused");
}
