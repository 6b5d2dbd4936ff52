package io.waveline.cli;

import io.waveline.flow.Datagram;
import io.waveline.flow.RecordJsonWriter;
import io.waveline.flow.admission.Admission;
import io.waveline.flow.admission.ProblemSummary;
import io.waveline.flow.capture.CaptureMerger;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(name = "decode", description = "Prints each flow record of capture files as a JSON line.")
final class DecodeCommand implements Callable<Integer> {
  @Parameters(
      paramLabel = "FILE",
      arity = "1..*",
      description = "pcap or pcapng files of IPFIX, NetFlow or sFlow, merged by capture time.")
  private List<Path> files;

  @Spec private CommandSpec spec;

  @Override
  public Integer call() throws IOException {
    RecordJsonWriter writer = new RecordJsonWriter(System.out);
    ProblemSummary problems = new ProblemSummary(writer::writeRecords);
    try (CaptureMerger source = CaptureMerger.open(files, this::printWarning)) {
      Admission admission = Admission.createUntimed(problems);
      for (Datagram datagram = source.readNext();
          datagram != null && !System.out.checkError();
          datagram = source.readNext()) {
        admission.accept(datagram);
      }
      admission.finish();
    } finally {
      writer.flush();
    }
    problems.formatLines().forEach(this::printWarning);
    return System.out.checkError() ? ExitCode.SOFTWARE : ExitCode.OK;
  }

  private void printWarning(String warning) {
    spec.commandLine().getErr().println(spec.qualifiedName() + ": " + warning);
  }
}
