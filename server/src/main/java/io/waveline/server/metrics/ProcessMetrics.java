package io.waveline.server.metrics;

import java.io.IOException;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryUsage;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/** CPU, memory and disk use of this process. Figures from procfs are absent outside Linux. */
final class ProcessMetrics {
  private static final Path STATUS_FILE = Path.of("/proc/self/status");
  private static final Path IO_FILE = Path.of("/proc/self/io");

  private ProcessMetrics() {}

  static void collect(MetricSet metrics) throws IOException {
    ProcessHandle.current()
        .info()
        .totalCpuDuration()
        .ifPresent(
            cpu ->
                metrics.addCounter(
                    "process_cpu_seconds", "User and system CPU time.", cpu.toNanos() / 1e9));
    metrics.addGauge(
        "process_start_time_seconds",
        "Unix time at which the process started.",
        ManagementFactory.getRuntimeMXBean().getStartTime() / 1e3);
    MemoryUsage heap = ManagementFactory.getMemoryMXBean().getHeapMemoryUsage();
    metrics.addGauge("waveline_heap_used_bytes", "Heap in use, including garbage.", heap.getUsed());
    metrics.addGauge("waveline_heap_max_bytes", "Limit of the heap.", heap.getMax());
    metrics.addCounter(
        "waveline_gc_seconds",
        "Time spent in garbage collection.",
        ManagementFactory.getGarbageCollectorMXBeans().stream()
                .mapToLong(GarbageCollectorMXBean::getCollectionTime)
                .sum()
            / 1e3);
    readField(STATUS_FILE, "VmRSS:")
        .ifPresent(
            kib ->
                metrics.addGauge("process_resident_memory_bytes", "Resident memory.", kib * 1024));
    readField(IO_FILE, "write_bytes:")
        .ifPresent(
            bytes ->
                metrics.addCounter(
                    "waveline_disk_written_bytes", "Bytes written to storage.", bytes));
    readField(IO_FILE, "read_bytes:")
        .ifPresent(
            bytes ->
                metrics.addCounter("waveline_disk_read_bytes", "Bytes read from storage.", bytes));
  }

  /** Reports NaN after an I/O error, so that the other metrics remain available. */
  static void collectFreeSpace(MetricSet metrics, Path dataDirectory) {
    double freeBytes;
    try {
      freeBytes = Files.getFileStore(dataDirectory).getUsableSpace();
    } catch (IOException _) {
      freeBytes = Double.NaN;
    }
    metrics.addGauge(
        "waveline_disk_free_bytes", "Free space of the data directory's file system.", freeBytes);
  }

  private static Optional<Double> readField(Path file, String key) throws IOException {
    return !Files.isReadable(file)
        ? Optional.empty()
        : Files.readAllLines(file).stream()
            .filter(line -> line.startsWith(key))
            .map(line -> Double.valueOf(line.replaceAll("\\D", "")))
            .findFirst();
  }
}
