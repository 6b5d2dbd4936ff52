package io.waveline.server.node;

import io.waveline.cluster.pipeline.node.StepExecutor;
import io.waveline.common.FileChecks;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tells {@link StepExecutor} that the kernel's OOM killer may have ended the previous process. */
final class KernelOomKills {
  static final Path VMSTAT_FILE = Path.of("/proc/vmstat");

  private static final Logger LOG = LoggerFactory.getLogger(KernelOomKills.class);

  private KernelOomKills() {}

  /** Records a lack of memory if the kernel has killed a process since the previous call. */
  static void recordNewKills(Path vmstatFile, Path dataDirectory) {
    try {
      List<String> counter =
          Files.readAllLines(vmstatFile).stream()
              .filter(line -> line.startsWith("oom_kill "))
              .toList();
      if (counter.isEmpty()) {
        return;
      }
      Path savedFile = dataDirectory.resolve("oom-kills");
      Path failureFile = dataDirectory.resolve(StepExecutor.OUT_OF_MEMORY_PATH);
      // A reboot resets the counter to 0.
      if (!counter.contains("oom_kill 0")
          && FileChecks.exists(savedFile)
          && FileChecks.exists(failureFile)
          && !Files.readAllLines(savedFile).equals(counter)) {
        Files.write(failureFile, counter);
      }
      Files.write(savedFile, counter);
    } catch (IOException thrown) {
      LOG.info("cannot track the kernel's OOM kills: {}", thrown.toString());
    }
  }
}
