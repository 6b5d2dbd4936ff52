package io.waveline.cluster.pipeline;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.cluster.Analyzer;
import io.waveline.common.Json;
import io.waveline.common.LittleEndian;
import io.waveline.window.AnalysisSettings;
import io.waveline.window.verdict.WindowLine;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Starts on the data directories of six killed members of a release, which had the names, zones and
 * ports of a {@link PipelineCluster}. All but 236a423 stored their messages as fragments. The
 * archive also holds the release's window lines.
 */
@Tag("integration")
class ReleasedMembersTest {
  private static final int MEMBER_COUNT = 6;
  private static final int FRAGMENT_KIND = 2;

  private final PipelineCluster cluster = new PipelineCluster(MEMBER_COUNT);

  private record SegmentKey(int kind, long windowStartMs, long hash) {}

  @ParameterizedTest
  @CsvSource({"236a423, false", "d35e9d7, true", "a09a53a7, true", "a712c322, true"})
  void keepsWindowsAndSegmentsWhileEveryDiskIsReplaced(String release, boolean hasFragments)
      throws IOException {
    Map<String, byte[]> files = readArchive(release);
    List<Integer> ids = cluster.listRunningIds();
    ids.forEach(id -> cluster.getMachine(id).kill());
    ids.forEach(id -> cluster.getMachine(id).getDisk().restore(selectFiles(files, id)));
    Map<SegmentKey, Integer> releasedCounts = countHolders();
    assertThat(releasedCounts.keySet().stream().anyMatch(key -> key.kind() == FRAGMENT_KIND))
        .isEqualTo(hasFragments);

    ids.forEach(cluster::startNode);
    cluster.waitUntil(() -> ids.stream().map(cluster::getAnalyzer).allMatch(Analyzer::isReady));
    cluster.waitUntilAllOwnShards();
    assertWindows(files);
    for (int id : ids) {
      cluster.getMachine(id).kill();
      cluster.getMachine(id).getDisk().wipe();
      cluster.startNode(id);
      cluster.waitUntil(cluster.getAnalyzer(id)::isReady);
    }

    assertWindows(files);
    assertThat(cluster.getAnalyzer(0).getState().getActiveAnalysisVersion())
        .isEqualTo(AnalysisSettings.ANALYSIS_VERSION);
    // A node stores a copy or a fragment only if the segment that it has read matches its hash.
    Map<SegmentKey, Integer> counts = countHolders();
    releasedCounts.forEach(
        (key, _) ->
            assertThat(counts.getOrDefault(key, 0))
                .as("holders of %s", key)
                .isGreaterThanOrEqualTo(key.kind() == FRAGMENT_KIND ? 6 : 3));
  }

  private void assertWindows(Map<String, byte[]> files) {
    List<WindowLine> expectedLines =
        new String(files.get("windows"), StandardCharsets.UTF_8)
            .lines()
            .map(line -> Json.MAPPER.readValue(line, WindowLine.class))
            .toList();
    assertThat(expectedLines).anyMatch(line -> line.recordCount() > 0);
    for (int id : cluster.listRunningIds()) {
      for (WindowLine expected : expectedLines) {
        assertThat(cluster.getAnalyzer(id).getState().getRecentWindow(expected.startMs()).line())
            .isEqualTo(expected);
      }
    }
  }

  private Map<SegmentKey, Integer> countHolders() {
    int kindOffset = 8;
    int windowOffset = 9;
    int hashOffset = 21;
    int lengthOffset = 37;
    int headerBytes = 49;
    Map<SegmentKey, Integer> counts = new HashMap<>();
    for (int id = 0; id < MEMBER_COUNT; id++) {
      for (Map.Entry<String, byte[]> entry :
          cluster.getMachine(id).getDisk().copyFiles().entrySet()) {
        byte[] file = entry.getValue();
        for (int offset = 1;
            entry.getKey().endsWith(".seg")
                && offset + headerBytes < file.length
                && LittleEndian.getLong(file, offset + windowOffset) != 0;
            offset += headerBytes + LittleEndian.getInt(file, offset + lengthOffset)) {
          SegmentKey key =
              new SegmentKey(
                  file[offset + kindOffset],
                  LittleEndian.getLong(file, offset + windowOffset),
                  LittleEndian.getLong(file, offset + hashOffset));
          counts.merge(key, 1, Integer::sum);
        }
      }
    }
    return counts;
  }

  private static Map<String, byte[]> selectFiles(Map<String, byte[]> files, int id) {
    String prefix = "data-" + id + "/";
    Map<String, byte[]> selected = new TreeMap<>();
    files.forEach(
        (path, content) -> {
          if (path.startsWith(prefix)) {
            selected.put(path.substring(prefix.length()), content);
          }
        });
    return selected;
  }

  private Map<String, byte[]> readArchive(String release) throws IOException {
    Map<String, byte[]> files = new TreeMap<>();
    try (ZipInputStream archive =
        new ZipInputStream(getClass().getResourceAsStream("six-members-" + release + ".zip"))) {
      for (ZipEntry entry = archive.getNextEntry(); entry != null; entry = archive.getNextEntry()) {
        files.put(entry.getName(), archive.readAllBytes());
      }
    }
    return files;
  }
}
