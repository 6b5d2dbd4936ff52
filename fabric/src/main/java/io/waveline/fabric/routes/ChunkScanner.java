package io.waveline.fabric.routes;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.waveline.common.InvalidInputException;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Turns whole lines into {@link LineRun}s. The lines of a table differ only in their prefixes, so
 * the JSON parser reads the first line of each kind, and the others are compared with its bytes.
 */
final class ChunkScanner {
  private static final String PREFIX_KEY = "\"prefix\"";
  private static final String BYTE_ORDER_MARK = "\u00ef\u00bb\u00bf";

  /** The line numbers of {@code runs} begin with 1 in each chunk. */
  record Result(List<LineRun> runs, int lineBreakCount) {}

  /** The bytes of a line before and after its prefix, and the index of the parsed line. */
  private record Template(int headStart, int headEnd, int tailStart, int tailEnd, int lineIndex) {}

  private final byte[] bytes;
  private final int length;
  private final PrefixTexts texts;
  private final Map<String, Template> templates = new HashMap<>();
  private final ByteArrayOutputStream distinctLines = new ByteArrayOutputStream();
  private int distinctLineCount;
  private final IntArrayList ids;

  // For each run.
  private final IntArrayList lineIndexes = new IntArrayList();
  private final IntArrayList lineNumbers = new IntArrayList();
  private final IntArrayList idStarts = new IntArrayList();

  private PrefixTexts.@Nullable Entry previousEntry;
  private int lineBreakCount;

  private ChunkScanner(byte[] bytes, int length, PrefixTexts texts) {
    this.bytes = bytes;
    this.length = length;
    this.texts = texts;
    ids = new IntArrayList(length / 64);
  }

  /** Returns nothing unless each line is blank or one valid JSON object in UTF-8. */
  static Optional<Result> scanChunk(byte[] bytes, int length, PrefixTexts texts) {
    ChunkScanner scanner = new ChunkScanner(bytes, length, texts);
    try {
      return scanner.scanLines() ? scanner.parseLines() : Optional.empty();
    } catch (IOException | InvalidInputException _) {
      return Optional.empty();
    }
  }

  private boolean scanLines() {
    for (int offset = 0; offset < length; ) {
      int start = offset;
      while (offset < length && bytes[offset] != '\n') {
        offset++;
      }
      int lineNumber = lineBreakCount + 1;
      if (offset < length) {
        offset++;
        lineBreakCount++;
      }
      String line = new String(bytes, start, offset - start, ISO_8859_1);
      String content = start == 0 && line.startsWith(BYTE_ORDER_MARK) ? line.substring(3) : line;
      if (content.chars().allMatch(ChunkScanner::isWhitespace)) {
        continue;
      }
      content = content.strip();
      if (!content.startsWith("{") || !content.endsWith("}")) {
        return false;
      }
      lineNumbers.add(lineNumber);
      idStarts.add(ids.size());
      Template template = findTemplate(line, start);
      lineIndexes.add(template == null ? addDistinctLine(start, offset) : template.lineIndex());
      offset = template == null ? offset : scanRepeats(template, offset);
    }
    return true;
  }

  /** Adds the id of the line's prefix. Returns null if only the JSON parser can find that. */
  private @Nullable Template findTemplate(String line, int lineStart) {
    int keyIndex = line.indexOf(PREFIX_KEY);
    if (keyIndex < 0
        || line.indexOf(PREFIX_KEY, keyIndex + 1) >= 0
        || line.indexOf('\\') >= 0
        || !line.endsWith("\n")) {
      return null;
    }
    int valueIndex = keyIndex + PREFIX_KEY.length();
    while (line.charAt(valueIndex) == ' ' || line.charAt(valueIndex) == ':') {
      valueIndex++;
    }
    int lineEnd = lineStart + line.length();
    int headEnd = lineStart + valueIndex + 1;
    PrefixTexts.Entry entry =
        line.charAt(valueIndex) == '"'
            ? texts.findEntry(bytes, headEnd, lineEnd, previousEntry)
            : null;
    if (entry == null) {
      return null;
    }
    previousEntry = entry;
    ids.add(entry.id);
    int tailStart = headEnd + entry.text.length;
    return templates.computeIfAbsent(
        line.substring(0, valueIndex + 1) + line.substring(tailStart - 1 - lineStart),
        _ ->
            new Template(
                lineStart, headEnd, tailStart, lineEnd, addDistinctLine(lineStart, lineEnd)));
  }

  /** Adds the ids of the lines from {@code offset} on that match, and returns their end. */
  private int scanRepeats(Template template, int offset) {
    int headLength = template.headEnd() - template.headStart();
    int tailLength = template.tailEnd() - template.tailStart();
    while (offset + headLength < length
        && Arrays.equals(
            bytes, offset, offset + headLength, bytes, template.headStart(), template.headEnd())) {
      PrefixTexts.Entry entry = texts.findEntry(bytes, offset + headLength, length, previousEntry);
      if (entry == null) {
        break;
      }
      int tailStart = offset + headLength + entry.text.length;
      int tailEnd = tailStart + tailLength;
      if (tailEnd > length
          || !Arrays.equals(
              bytes, tailStart, tailEnd, bytes, template.tailStart(), template.tailEnd())) {
        break;
      }
      previousEntry = entry;
      ids.add(entry.id);
      lineBreakCount++;
      offset = tailEnd;
    }
    return offset;
  }

  private int addDistinctLine(int start, int end) {
    distinctLines.write(bytes, start, end - start);
    return distinctLineCount++;
  }

  private Optional<Result> parseLines() throws IOException {
    RouteLineReader reader =
        new RouteLineReader(
            new TimedJsonLines("chunk", new ByteArrayInputStream(distinctLines.toByteArray())),
            _ -> {});
    List<RouteLine> lines = new ArrayList<>(distinctLineCount);
    for (RouteLine line = reader.readLine(); line != null; line = reader.readLine()) {
      lines.add(line);
      if (line.lineNumber != lines.size()) {
        return Optional.empty();
      }
    }
    if (lines.size() != distinctLineCount) {
      return Optional.empty();
    }
    idStarts.add(ids.size());
    List<LineRun> runs = new ArrayList<>(lineIndexes.size());
    for (int run = 0; run < lineIndexes.size(); run++) {
      RouteLine line = lines.get(lineIndexes.getInt(run));
      int lineNumber = lineNumbers.getInt(run);
      int start = idStarts.getInt(run);
      int end = idStarts.getInt(run + 1);
      if (start < end && line.prefix == null) {
        // The key belongs to a nested object.
        return Optional.empty();
      }
      runs.add(
          start == end
              ? LineRun.ofLine(line, lineNumber, texts.index)
              : new LineRun(line, lineNumber, texts.index, ids.elements(), start, end));
    }
    return Optional.of(new Result(runs, lineBreakCount));
  }

  private static boolean isWhitespace(int code) {
    return code == ' ' || code == '\t' || code == '\r' || code == '\n';
  }
}
