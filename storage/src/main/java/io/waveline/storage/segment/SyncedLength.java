package io.waveline.storage.segment;

import io.waveline.runtime.Disk;
import java.io.IOException;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * How many bytes of a {@link SegmentFile} were synced. An invalid entry within them is lost data,
 * and one after them is a torn write. All methods that throw block.
 *
 * <p>The length is stored as the name of an empty file. A rename is atomic, so it needs no sync of
 * its own: a power loss can only leave an earlier, smaller length.
 */
record SyncedLength(SegmentFile file, long byteCount) {
  private static final Pattern NAME = Pattern.compile("synced-(\\d{1,12})-(\\d{1,18})");

  static List<SyncedLength> listLengths(Disk disk, String directory) throws IOException {
    return disk.list(directory).stream()
        .map(NAME::matcher)
        .filter(Matcher::matches)
        .map(
            name ->
                new SyncedLength(
                    new SegmentFile(disk, directory, Long.parseLong(name.group(1))),
                    Long.parseLong(name.group(2))))
        .toList();
  }

  String getPath() {
    return file.directory() + "/synced-" + file.number() + "-" + byteCount;
  }

  void create() throws IOException {
    file.disk().open(getPath()).close();
  }

  /** Requires that the file is synced up to {@code newByteCount}. */
  void advanceTo(long newByteCount) throws IOException {
    SyncedLength next = new SyncedLength(file, newByteCount);
    if (file.disk().exists(getPath())) {
      file.disk().rename(getPath(), next.getPath());
    } else {
      next.create();
    }
  }

  /** Deletes the length durably, after which the absence of the file is no loss. */
  void delete() throws IOException {
    file.disk().delete(getPath());
    file.disk().syncDirectory(file.directory());
  }
}
