package io.waveline.fabric.routes;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.waveline.fabric.Prefix;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Finds the id of a prefix by the bytes of its JSON string. Thread-safe. */
final class PrefixTexts {
  private static final int MAX_TEXT_LENGTH = 64;

  /** Each prefix usually has one spelling. */
  private static final int MAX_TEXT_COUNT = 1 << 20;

  /** A prefix's text, with its closing quotation mark. */
  static final class Entry {
    final byte[] text;
    final int id;

    /** The prefix that followed when this one was first read. Any racing value is valid. */
    private @Nullable Entry successor;

    private Entry(byte[] text, int id) {
      this.text = text;
      this.id = id;
    }
  }

  final PrefixIndex index = new PrefixIndex();
  private final Map<String, Entry> entries = new ConcurrentHashMap<>();

  boolean isFull() {
    return index.isFull() || entries.size() >= MAX_TEXT_COUNT;
  }

  /**
   * Returns the prefix whose text begins at {@code start}, or null if none ends before {@code end}.
   * Most switches list their tables in one order, so the successor of {@code previous} comes first.
   */
  @Nullable Entry findEntry(byte[] bytes, int start, int end, @Nullable Entry previous) {
    Entry expected = previous == null ? null : previous.successor;
    if (expected != null
        && start + expected.text.length <= end
        && Arrays.equals(
            bytes, start, start + expected.text.length, expected.text, 0, expected.text.length)) {
      return expected;
    }
    Entry entry = searchEntry(bytes, start, Math.min(end, start + MAX_TEXT_LENGTH));
    if (previous != null && expected == null) {
      previous.successor = entry;
    }
    return entry;
  }

  private @Nullable Entry searchEntry(byte[] bytes, int start, int end) {
    int quoteOffset = start;
    while (quoteOffset < end && bytes[quoteOffset] != '"') {
      quoteOffset++;
    }
    if (quoteOffset == end) {
      return null;
    }
    String text = new String(bytes, start, quoteOffset - start, ISO_8859_1);
    Entry entry = entries.get(text);
    return entry != null ? entry : entries.computeIfAbsent(text, this::createEntry);
  }

  /** Returns null for a text that only the JSON parser may interpret or refuse. */
  private @Nullable Entry createEntry(String text) {
    if (!text.chars().allMatch(code -> code > ' ' && code < 0x7f && code != '\\')) {
      return null;
    }
    try {
      Prefix prefix = RouteLineReader.parsePrefix(text);
      return prefix == null
          ? null
          : new Entry((text + '"').getBytes(ISO_8859_1), index.getId(prefix));
    } catch (IllegalArgumentException _) {
      return null;
    }
  }
}
