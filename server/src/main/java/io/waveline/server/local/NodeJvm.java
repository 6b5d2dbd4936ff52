package io.waveline.server.local;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Divides this machine's memory and cores among the nodes of a local cluster. */
final class NodeJvm {
  private static final double HEAP_SHARE_OF_MEMORY = 0.6;
  private static final long MIN_HEAP_MIB = 256;
  private static final long MAX_INITIAL_HEAP_MIB = 512;

  /** Below 32 GiB, references are compressed. */
  private static final long MAX_HEAP_MIB = 16 << 10;

  private NodeJvm() {}

  /** Allows twice the even share of cores, because the nodes' peaks do not coincide. */
  static int getThreadCount(int nodeCount) {
    int coreCount = Runtime.getRuntime().availableProcessors();
    return Math.clamp(2L * coreCount / nodeCount, 1, coreCount);
  }

  /** Returns the command up to the main class. This JVM's options come last, so they win. */
  static List<String> createCommand(int nodeCount, Class<?> mainClass) {
    long memoryMib =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize() >> 20;
    long heapMib =
        Math.clamp(
            (long) (memoryMib * HEAP_SHARE_OF_MEMORY / nodeCount), MIN_HEAP_MIB, MAX_HEAP_MIB);
    List<String> inherited = ManagementFactory.getRuntimeMXBean().getInputArguments();
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    if (inherited.stream().noneMatch(option -> option.startsWith("-Xmx"))) {
      command.add("-Xmx" + heapMib + "m");
      command.add("-Xms" + Math.min(heapMib / 4, MAX_INITIAL_HEAP_MIB) + "m");
    }
    command.add("-XX:ActiveProcessorCount=" + getThreadCount(nodeCount));
    command.add("--enable-native-access=ALL-UNNAMED");
    command.addAll(inherited);
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), mainClass.getName()));
    return command;
  }
}
