package io.waveline.flow.admission;

import io.waveline.common.FileChecks;
import io.waveline.common.InvalidInputException;
import io.waveline.flow.MessageFile;
import io.waveline.flow.capture.CaptureMerger;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;

/** Merges {@link MessageFile}s, such as those of several relays, by their watermarks. */
public final class MessageFileFeed implements MessageFeed {
  private final List<Path> files;
  private final List<MessageFile.Reader> readers = new ArrayList<>();
  private final WindowRangeFilter range;
  private long watermarkMs = Long.MIN_VALUE;

  /** {@code files} must not be empty. They are opened by the first {@link #advance}. */
  public MessageFileFeed(List<Path> files, AdmissionSink sink) {
    this.files = List.copyOf(files);
    range = new WindowRangeFilter(sink);
  }

  /** Returns the message files in {@code directory}, which must then have no capture. */
  public static List<Path> listFiles(Path directory) throws IOException {
    if (!FileChecks.isDirectory(directory)) {
      return List.of();
    }
    try (Stream<Path> listing = Files.list(directory)) {
      List<Path> entries = listing.sorted().toList();
      List<Path> files =
          entries.stream().filter(entry -> entry.toString().endsWith(MessageFile.SUFFIX)).toList();
      if (!files.isEmpty() && entries.stream().anyMatch(CaptureMerger::isCaptureFile)) {
        throw new InvalidInputException(
            directory
                + ": has both captures and *"
                + MessageFile.SUFFIX
                + " files; analyze them as separate datasets");
      }
      return files;
    }
  }

  @Override
  public boolean advance() throws IOException {
    while (readers.size() < files.size()) {
      readers.add(new MessageFile.Reader(files.get(readers.size())));
    }
    if (watermarkMs == Long.MAX_VALUE) {
      range.refuseHeldBefore(Long.MAX_VALUE);
      return false;
    }
    findEarliestReader().readBlock(range::onMessage);
    watermarkMs = findEarliestReader().getWatermarkMs();
    return true;
  }

  @Override
  public long getWatermarkMs() {
    return getFirstWindowStartMs().isEmpty()
        ? Long.MIN_VALUE
        : Math.min(watermarkMs, range.getEndMs());
  }

  @Override
  public OptionalLong getFirstWindowStartMs() {
    return range.getStartMs() != Long.MAX_VALUE && watermarkMs >= range.getStartMs()
        ? OptionalLong.of(range.getStartMs())
        : OptionalLong.empty();
  }

  @Override
  public void close() throws IOException {
    for (MessageFile.Reader reader : readers) {
      reader.close();
    }
  }

  private MessageFile.Reader findEarliestReader() {
    return Collections.min(readers, Comparator.comparingLong(MessageFile.Reader::getWatermarkMs));
  }
}
