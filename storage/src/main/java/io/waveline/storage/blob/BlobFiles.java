package io.waveline.storage.blob;

import io.waveline.common.BinaryReader;
import io.waveline.common.ContentHash;
import io.waveline.common.InvalidInputException;
import io.waveline.runtime.Disk;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Pattern;

/**
 * Blocking access to the blob files. Each is named by its hash and holds a version byte and the
 * content. The name is the checksum, so a torn file needs no temporary name to be recognized.
 */
public final class BlobFiles {

  private static final int VERSION = 1;
  private static final Pattern FILE_NAME = Pattern.compile("[0-9a-f]{32}");

  private final Disk disk;
  private final String directory;

  public BlobFiles(Disk disk) {
    this(disk, "blobs");
  }

  BlobFiles(Disk disk, String directory) {
    this.disk = disk;
    this.directory = directory;
  }

  /** Returns the size of each file, valid or not. */
  Map<ContentHash, Long> listSizes() throws IOException {
    Map<ContentHash, Long> sizes = new TreeMap<>();
    for (ContentHash hash : listHashes()) {
      sizes.put(hash, disk.getSize(getPath(hash)));
    }
    return sizes;
  }

  List<ContentHash> listHashes() throws IOException {
    return disk.list(directory).stream()
        .filter(FILE_NAME.asMatchPredicate())
        .map(ContentHash::parse)
        .toList();
  }

  /** Returns the content, unless the file is missing, damaged or of an unknown version. */
  Optional<byte[]> read(ContentHash hash) throws IOException {
    try {
      byte[] file = disk.readAll(getPath(hash));
      new BinaryReader(file).requireVersion("blob", VERSION);
      return ContentHash.of(file, 1, file.length - 1).equals(hash)
          ? Optional.of(Arrays.copyOfRange(file, 1, file.length))
          : Optional.empty();
    } catch (NoSuchFileException | InvalidInputException _) {
      return Optional.empty();
    }
  }

  /** Makes the blobs durable. A valid file is only synced, so that it is never at risk. */
  public void write(Map<ContentHash, byte[]> blobs) throws IOException {
    for (Map.Entry<ContentHash, byte[]> blob : blobs.entrySet()) {
      String path = getPath(blob.getKey());
      byte[] content = blob.getValue();
      boolean valid = disk.exists(path) && read(blob.getKey()).isPresent();
      try (Disk.File file = disk.open(path)) {
        if (!valid) {
          file.truncate(0);
          file.write(0, new byte[] {VERSION}, 0, 1);
          file.write(1, content, 0, content.length);
        }
        file.sync();
      }
    }
    disk.syncDirectory(directory);
  }

  void delete(ContentHash hash) throws IOException {
    disk.delete(getPath(hash));
  }

  private String getPath(ContentHash hash) {
    return directory + "/" + hash;
  }
}
