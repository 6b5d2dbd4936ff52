package io.waveline.cli;

import io.waveline.common.FileChecks;
import io.waveline.common.InvalidInputException;
import io.waveline.common.Windows;
import io.waveline.common.Yaml;
import io.waveline.connectors.kafka.KafkaConfig;
import io.waveline.connectors.kafka.TopicExport;
import io.waveline.flow.MessageFile;
import io.waveline.protocol.SkippedSpan;
import io.waveline.relay.SkippedExport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "export-skipped",
    description =
        "Copies the records of skipped windows from a relay or a Kafka topic into a file for analyze.")
final class ExportSkippedCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Parameters(
      paramLabel = "SOURCE",
      description =
          "A relay's data directory, or the YAML file of connect kafka. Either may be running. A topic needs --from, and yields all records of the period.")
  private Path source;

  @Option(
      names = "--output",
      required = true,
      paramLabel = "FILE",
      description = "A new file such as DATASET/flows/relay1" + MessageFile.SUFFIX + ".")
  private Path outputFile;

  @Option(
      names = "--from",
      paramLabel = "TIME",
      description =
          "Start at the window of this time: Unix milliseconds, or a time such as 2027-01-07T15:00:00Z.")
  private @Nullable String fromTime;

  @Option(
      names = "--to",
      paramLabel = "TIME",
      description = "Leave out the windows that start at or after this time.")
  private @Nullable String toTime;

  @Override
  public Integer call() throws IOException {
    SkippedSpan range =
        new SkippedSpan(
            fromTime == null ? 0 : Windows.getStartMs(TimeOptions.parseTimeMs("--from", fromTime)),
            toTime == null
                ? Long.MAX_VALUE
                : Windows.getEndMs(TimeOptions.parseTimeMs("--to", toTime) - 1));
    if (range.startMs() >= range.endMs()) {
      throw new InvalidInputException("--to must be later than --from, got " + toTime);
    }
    boolean isTopic = FileChecks.isRegularFile(source);
    if (isTopic && fromTime == null) {
      throw new InvalidInputException("--from is required for the Kafka topic of " + source);
    }
    if (!outputFile.toString().endsWith(MessageFile.SUFFIX)) {
      throw new InvalidInputException(
          "--output must end in " + MessageFile.SUFFIX + ", got " + outputFile);
    }
    if (FileChecks.exists(outputFile)) {
      // The relay may have deleted the records that the file has.
      throw new InvalidInputException(outputFile + ": exists; choose another name, or delete it");
    }
    Path directory = Files.createDirectories(outputFile.toAbsolutePath().resolveSibling(""));
    Path temporaryFile = directory.resolve("." + outputFile.getFileName() + ".tmp");
    try (MessageFile.Writer writer = new MessageFile.Writer(temporaryFile)) {
      if (isTopic) {
        TopicExport.copyMessages(
            Yaml.readFile(source, KafkaConfig.class),
            source,
            range,
            directory,
            writer,
            this::printWarning);
      } else {
        SkippedExport.copyMessages(source, range, writer, this::printWarning);
      }
      if (writer.getRecordCount() == 0) {
        throw new IOException(
            source
                + (isTopic ? ": the topic has no records" : ": the relay has no skipped records")
                + (fromTime == null && toTime == null ? "" : " in this period"));
      }
      if (writer.getLateMessageCount() > 0) {
        printWarning(
            writer.getLateMessageCount()
                + " messages were left out because the relay's clock stepped back; export their period with --from and --to");
      }
      writer.finishFile();
      Files.move(temporaryFile, outputFile);
      spec.commandLine()
          .getOut()
          .printf(
              "%,d records, exported from %s to %s, are in %s%n",
              writer.getRecordCount(),
              Instant.ofEpochMilli(writer.getFirstExportTimeMs()),
              Instant.ofEpochMilli(writer.getLastExportTimeMs()),
              outputFile);
    } finally {
      Files.deleteIfExists(temporaryFile);
    }
    return ExitCode.OK;
  }

  private void printWarning(String warning) {
    spec.commandLine().getErr().println("warning: " + warning);
  }
}
