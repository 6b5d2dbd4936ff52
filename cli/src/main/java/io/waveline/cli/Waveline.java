package io.waveline.cli;

import io.waveline.common.InvalidInputException;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.ServiceLoader;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.IVersionProvider;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.ScopeType;

/** Entry point. Exit status: 0 success, 1 failure, 2 bad usage or bad input. */
@Command(
    name = "waveline",
    description = "Names a degrading network link from the flow records that switches export.",
    mixinStandardHelpOptions = true,
    scope = ScopeType.INHERIT,
    versionProvider = Waveline.Version.class)
public final class Waveline {
  private static final List<Class<?>> SUBCOMMANDS =
      List.of(
          AnalyzeCommand.class,
          DecodeCommand.class,
          NodeCommand.class,
          ClusterCommand.class,
          ReplayCommand.class,
          RelayCommand.class,
          ConnectCommand.class,
          ExportSkippedCommand.class,
          StatusCommand.class,
          WindowsCommand.class,
          FeedCommand.Alarms.class,
          FeedCommand.Advisories.class,
          ExplainCommand.class,
          PathsCommand.class,
          TraceCommand.class,
          SupersedeCommand.class,
          MaintenanceCommand.class,
          DrainCommand.class,
          TopologyCommand.class,
          DoctorCommand.class,
          VerifyCommand.class,
          MembersCommand.class,
          SendersCommand.class,
          BackupCommand.class,
          RestoreCommand.class,
          CredentialsCommand.class,
          RoutesCommand.class);

  private Waveline() {}

  public static void main(String[] arguments) {
    // Digests cover formatted numbers, whose digits and separators depend on the locale.
    Locale.setDefault(Locale.ROOT);
    CommandLine commandLine = createCommandLine(selectSubcommands(arguments));
    int status = commandLine.execute(arguments);
    if (status == ExitCode.OK && (commandLine.getOut().checkError() || System.out.checkError())) {
      System.err.println("waveline: cannot write to standard output, so the output is incomplete");
      status = ExitCode.SOFTWARE;
    }
    System.exit(status);
  }

  /** Returns only the named subcommand, if any: reflection on all of them delays every start. */
  private static List<Class<?>> selectSubcommands(String[] arguments) {
    String name = arguments.length == 0 ? "" : arguments[0];
    List<Class<?>> named =
        listSubcommands().stream()
            .filter(type -> type.getAnnotation(Command.class).name().equals(name))
            .toList();
    return named.isEmpty() ? listSubcommands() : named;
  }

  private static List<Class<?>> listSubcommands() {
    List<Class<?>> subcommands = new ArrayList<>(SUBCOMMANDS);
    ServiceLoader.load(CommandProvider.class)
        .forEach(provider -> subcommands.addAll(provider.getCommands()));
    return subcommands;
  }

  public static CommandLine createCommandLine() {
    return createCommandLine(listSubcommands());
  }

  private static CommandLine createCommandLine(List<Class<?>> subcommands) {
    CommandLine commandLine = new CommandLine(new Waveline());
    subcommands.forEach(commandLine::addSubcommand);
    return commandLine
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setExpandAtFiles(false)
        .setExecutionExceptionHandler(Waveline::reportFailure);
  }

  private static int reportFailure(Exception failure, CommandLine command, ParseResult parsed) {
    String prefix = command.getCommandSpec().qualifiedName() + ": ";
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      String description = describeInvalidInput(cause);
      if (description != null) {
        command.getErr().println(prefix + description);
        return ExitCode.USAGE;
      }
    }
    if (failure instanceof IOException && failure.getMessage() != null) {
      command.getErr().println(prefix + failure.getMessage());
    } else {
      command.getErr().print(prefix);
      failure.printStackTrace(command.getErr());
    }
    return ExitCode.SOFTWARE;
  }

  /** Returns null unless {@code failure} is caused by an argument or an input file. */
  private static @Nullable String describeInvalidInput(Throwable failure) {
    return switch (failure) {
      case InvalidInputException invalid -> invalid.getMessage();
      case NoSuchFileException missing -> missing.getFile() + ": no such file or directory";
      case AccessDeniedException denied -> denied.getFile() + ": permission denied";
      case FileAlreadyExistsException existing -> existing.getFile() + ": a file already exists";
      case NotDirectoryException file -> file.getFile() + ": not a directory";
      default -> null;
    };
  }

  static final class Version implements IVersionProvider {
    @Override
    public String[] getVersion() {
      return new String[] {"waveline " + Waveline.class.getPackage().getImplementationVersion()};
    }
  }
}
