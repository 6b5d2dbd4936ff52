package io.waveline.flow.capture;

import io.waveline.common.FileChecks;
import io.waveline.common.InvalidInputException;
import io.waveline.flow.BigEndian;
import io.waveline.flow.Datagram;
import io.waveline.flow.DatagramSource;
import io.waveline.flow.PacketHeaders;
import it.unimi.dsi.fastutil.longs.LongHeapSemiIndirectPriorityQueue;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The UDP datagrams of any number of pcap and pcapng files, merged by capture time. Each file's own
 * order is kept. A corrupt file throws {@link InvalidInputException}; a file that ends within a
 * packet, as one still being written does, yields a warning.
 */
public final class CaptureMerger implements DatagramSource {
  private static final long TOTAL_BUFFER_BYTES =
      Math.min(1L << 30, Runtime.getRuntime().maxMemory() / 8);
  private static final int MIN_BUFFER_BYTES = 4 << 10;

  /** The buffers of several dozen concurrent captures fit the L2 cache together. */
  private static final int MAX_BUFFER_BYTES = 16 << 10;

  private static final int MAX_OPEN_FILES = 512;
  private static final int UDP_HEADER_LENGTH = 8;

  /** Includes tcpdump's rotation suffix, and compressed captures so that they are refused. */
  private static final Pattern CAPTURE_NAME =
      Pattern.compile("(?i)[^.].*\\.(pcap|pcapng|cap)\\d*(\\.(gz|bz2|xz|zst))?");

  private final List<FileBuffer> inputs = new ArrayList<>();
  private final FrameReader[] readers;
  private final long[] captureTimesUs;
  private final LongHeapSemiIndirectPriorityQueue readerQueue;
  private final Consumer<String> warnings;
  private final PacketHeaders headers = new PacketHeaders();
  private final FragmentReassembler reassembler = new FragmentReassembler();
  private final Datagram datagram = new Datagram();
  private long totalBytes;
  private boolean isFirstFrameConsumed;

  private CaptureMerger(int fileCount, Consumer<String> warnings) {
    this.warnings = warnings;
    readers = new FrameReader[fileCount];
    captureTimesUs = new long[fileCount];
    readerQueue = new LongHeapSemiIndirectPriorityQueue(captureTimesUs);
  }

  /** Opens the capture files in {@code directory} and warns of its other visible entries. */
  public static CaptureMerger openDirectory(Path directory, Consumer<String> warnings)
      throws IOException {
    if (FileChecks.isRegularFile(directory)) {
      throw new InvalidInputException(directory + ": expected a directory of capture files");
    }
    List<Path> files = new ArrayList<>();
    try (Stream<Path> entries = Files.list(directory)) {
      for (Path entry : entries.sorted().toList()) {
        String name = entry.getFileName().toString();
        if (isCaptureFile(entry)) {
          files.add(entry);
        } else if (!name.startsWith(".")) {
          warnings.accept(entry + ": skipped, because it is not named *.pcap or *.pcapng");
        }
      }
    }
    if (files.isEmpty()) {
      warnings.accept(directory + ": no capture files");
    }
    return open(files, warnings);
  }

  public static boolean isCaptureFile(Path file) {
    return CAPTURE_NAME.matcher(String.valueOf(file.getFileName())).matches();
  }

  /** Opens {@code files}, whose order does not matter, and checks the header of each. */
  public static CaptureMerger open(List<Path> files, Consumer<String> warnings) throws IOException {
    CaptureMerger merger = new CaptureMerger(files.size(), warnings);
    int bufferBytes =
        Math.clamp(TOTAL_BUFFER_BYTES / (files.size() + 1), MIN_BUFFER_BYTES, MAX_BUFFER_BYTES);
    Semaphore openFilePermits = new Semaphore(MAX_OPEN_FILES);
    try {
      for (Path file : files.stream().sorted().toList()) {
        merger.addInput(new FileBuffer(file, bufferBytes, openFilePermits));
      }
    } catch (IOException | InvalidInputException failure) {
      merger.close();
      throw failure;
    }
    return merger;
  }

  private void addInput(FileBuffer input) throws IOException {
    int index = inputs.size();
    inputs.add(input);
    totalBytes += input.size;
    FrameReader reader = FrameReader.open(input, warnings);
    if (reader != null && reader.readFrame()) {
      readers[index] = reader;
      captureTimesUs[index] = reader.captureTimeUs;
      readerQueue.enqueue(index);
    } else {
      input.close();
    }
  }

  public long getTotalBytes() {
    return totalBytes;
  }

  /** Returns the progress towards {@link #getTotalBytes}, in time linear in the number of files. */
  public long getConsumedBytes() {
    return inputs.stream().mapToLong(FileBuffer::getFileOffset).sum();
  }

  @Override
  public @Nullable Datagram readNext() throws IOException {
    while (!readerQueue.isEmpty()) {
      if (isFirstFrameConsumed) {
        advanceFirstReader();
      } else {
        isFirstFrameConsumed = true;
        if (extractDatagram(readers[readerQueue.first()])) {
          return datagram;
        }
      }
    }
    return null;
  }

  private void advanceFirstReader() throws IOException {
    isFirstFrameConsumed = false;
    int index = readerQueue.first();
    FrameReader reader = readers[index];
    if (reader.readFrame()) {
      captureTimesUs[index] = reader.captureTimeUs;
      readerQueue.changed();
      return;
    }
    reader.input.close();
    readerQueue.dequeue();
    if (readerQueue.isEmpty() && reassembler.getIncompleteCount() > 0) {
      warnings.accept(
          reassembler.getIncompleteCount()
              + " fragmented datagrams are incomplete and were skipped; a capture filter on the"
              + " UDP port drops every fragment but the first");
    }
  }

  private boolean extractDatagram(FrameReader reader) {
    byte[] data = reader.input.data;
    int limit = reader.frameOffset + reader.frameLength;
    if (!reader.linkType.parseFrame(data, reader.frameOffset, limit, headers)
        || headers.protocol != PacketHeaders.UDP) {
      return false;
    }
    int offset = headers.payloadOffset;
    if (headers.isFragment()) {
      data = reassembler.addFragment(headers, data, limit, reader.captureTimeUs);
      if (data == null) {
        return false;
      }
      offset = 0;
      limit = data.length;
    }
    int capturedLength = limit - offset - UDP_HEADER_LENGTH;
    if (capturedLength < 0) {
      return false;
    }
    int length = Math.max(0, BigEndian.getUnsignedShort(data, offset + 4) - UDP_HEADER_LENGTH);
    datagram.captureTimeUs = reader.captureTimeUs;
    datagram.sourceHigh = headers.sourceHigh;
    datagram.sourceLow = headers.sourceLow;
    datagram.sourcePort = BigEndian.getUnsignedShort(data, offset);
    datagram.collectorPort = BigEndian.getUnsignedShort(data, offset + 2);
    datagram.missingBytes = Math.max(0, length - capturedLength);
    datagram.setPayload(data, offset + UDP_HEADER_LENGTH, length - datagram.missingBytes);
    return true;
  }

  @Override
  public void close() throws IOException {
    readerQueue.clear();
    for (FileBuffer input : inputs) {
      input.close();
    }
  }
}
