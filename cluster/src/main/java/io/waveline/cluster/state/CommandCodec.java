package io.waveline.cluster.state;

import io.waveline.cluster.checkpoint.Checkpoints.CheckpointManifest;
import io.waveline.cluster.timing.Timing.WindowTiming;
import io.waveline.cluster.timing.Timings;
import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.common.ContentHash;
import io.waveline.common.InvalidInputException;
import io.waveline.common.Json;
import io.waveline.drain.state.DrainObservation;
import io.waveline.drain.state.DrainRequest;
import io.waveline.fabric.routes.WriterStamp;
import io.waveline.window.AnalysisSettings;
import io.waveline.window.Maintenance;
import io.waveline.window.verdict.AdvisoryChange;
import io.waveline.window.verdict.AlarmChange;
import io.waveline.window.verdict.WindowLine;
import java.util.List;

/** The log entry format: a version byte, a type byte, then the record's components in order. */
final class CommandCodec {
  private static final int FORMAT_VERSION = 1;

  private static final int INITIALIZE = 1;
  private static final int SET_TOPOLOGY = 2;
  private static final int SET_SETTINGS = 3;
  private static final int APPEND_ROUTES_V1 = 4;
  private static final int COMPACT_ROUTES_V1 = 5;
  private static final int START_ATTEMPT = 6;
  private static final int REGISTER_SENDER = 7;
  private static final int EXPIRE_SENDER = 8;
  private static final int COMMIT_WINDOW = 9;
  private static final int SUPERSEDE_ALARM = 10;
  private static final int SET_DELIVERY_CURSOR = 11;
  private static final int SEAL_WINDOW_PAGE = 12;
  private static final int SEAL_ALARM_PAGE = 13;
  private static final int COMMIT_WINDOW_WITH_ADVISORIES = 14;
  private static final int SEAL_ADVISORY_PAGE = 15;
  private static final int ARCHIVE_WINDOWS = 80;
  private static final int ACTIVATE_ANALYSIS = 20;
  private static final int RESTORE = 21;
  private static final int CHANGE_AT_REVISION = 22;
  private static final int COMMIT_GAP = 30;
  private static final int SKIP_WINDOWS = 60;
  private static final int RECORD_TIMING = 70;
  private static final int DECLARE_SENDER = 65;
  private static final int FRAGMENT = 31;

  private static final int APPEND_ROUTES = 40;
  private static final int REWIND_ROUTES = 41;
  private static final int REWIND_REGIONS = 42;
  private static final int APPEND_LARGE_ROUTES = 43;
  private static final int EXPIRE_ROUTE_FEEDS = 50;
  private static final int WRITE_ROUTES = 51;
  private static final int COMPACT_ROUTES = 52;

  private static final int START_MAINTENANCE = 55;
  private static final int END_MAINTENANCE = 56;
  private static final int SET_TOPOLOGY_WITH_RENAMES = 57;

  private static final int COMMIT_WINDOW_WITH_DRAINS = 90;
  private static final int REQUEST_DRAIN = 91;
  private static final int RELEASE_DRAIN = 92;
  private static final int SET_DRAIN_BUDGET = 93;
  private static final int REFUSE_OVERDUE_DRAINS = 94;
  private static final int SET_DRAIN_STATE = 95;
  private static final int REPORT_DRAINS = 96;

  private CommandCodec() {}

  static byte[] encode(Command command) {
    BinaryWriter writer = new BinaryWriter().writeByte(FORMAT_VERSION);
    switch (command) {
      case Command.Initialize initialize -> {
        initialize.topologyHash().writeTo(writer.writeByte(INITIALIZE));
        initialize.settings().writeTo(writer);
      }
      case Command.SetTopology change -> {
        change.topologyHash().writeTo(writer.writeByte(SET_TOPOLOGY));
        writer.writeLong(change.fromMs());
      }
      case Command.SetTopologyWithRenames renaming -> {
        writer.writeByte(SET_TOPOLOGY_WITH_RENAMES).writeBytes(encode(renaming.change()));
        renaming.previousHash().writeTo(writer);
        renaming.renames().writeTo(writer);
      }
      case Command.SetSettings change -> {
        change.settings().writeTo(writer.writeByte(SET_SETTINGS));
        writer.writeLong(change.fromMs());
      }
      case Command.ChangeAtRevision conditional ->
          writer
              .writeByte(CHANGE_AT_REVISION)
              .writeVarLong(conditional.revision())
              .writeBytes(encode(conditional.change()));
      case Command.AppendRoutesV1 append ->
          append
              .payload()
              .writeTo(writer.writeByte(APPEND_ROUTES_V1).writeLong(append.watermarkMs()));
      case Command.AppendRoutes append -> {
        append.payload().writeTo(writer.writeByte(APPEND_ROUTES).writeLong(append.watermarkMs()));
        writer.writeList(append.regions(), (region, output) -> output.writeString(region));
        writer.writeList(append.fabricRegions(), (region, output) -> output.writeString(region));
      }
      case Command.AppendLargeRoutes large ->
          writer
              .writeByte(APPEND_LARGE_ROUTES)
              .writeBytes(encode(large.append()))
              .writeVarLong(large.growthBytes())
              .writeVarLong(large.maxTotalBytes());
      case Command.WriteRoutes write -> {
        write.stamp().writeTo(writer.writeByte(WRITE_ROUTES));
        writer.writeBytes(encode(write.append()));
      }
      case Command.ExpireRouteFeeds expire ->
          writer.writeByte(EXPIRE_ROUTE_FEEDS).writeLong(expire.untilMs());
      case Command.CompactRoutes compact -> {
        compact.snapshot().writeTo(writer.writeByte(COMPACT_ROUTES));
        writer.writeBoolean(compact.isTrimmed());
      }
      case Command.RewindRoutes rewind ->
          writer.writeByte(REWIND_ROUTES).writeLong(rewind.timeMs());
      case Command.RewindRegions rewind ->
          writer.writeByte(REWIND_REGIONS).writeLong(rewind.limitMs()).writeLong(rewind.timeMs());
      case Command.CompactRoutesV1 compact ->
          compact.snapshot().writeTo(writer.writeByte(COMPACT_ROUTES_V1));
      case Command.StartAttempt start ->
          writer
              .writeByte(START_ATTEMPT)
              .writeVarLong(start.attempt())
              .writeBytes(start.assignment());
      case Command.RegisterSender register ->
          writer.writeByte(REGISTER_SENDER).writeString(register.senderId());
      case Command.DeclareSender change -> writeJson(change, writer.writeByte(DECLARE_SENDER));
      case Command.ExpireSender expire ->
          writer.writeByte(EXPIRE_SENDER).writeString(expire.senderId());
      case Command.CommitWindow commit -> {
        boolean hasAdvisories = !commit.advisoryChanges().isEmpty();
        writer.writeByte(hasAdvisories ? COMMIT_WINDOW_WITH_ADVISORIES : COMMIT_WINDOW);
        writeJson(commit.line(), writer.writeVarLong(commit.attempt()));
        writer.writeList(commit.alarmChanges(), CommandCodec::writeJson);
        if (hasAdvisories) {
          writer.writeList(commit.advisoryChanges(), CommandCodec::writeJson);
        }
        commit.checkpointHash().writeTo(writer);
        commit.verdictHash().writeTo(writer);
        commit.manifestHash().writeTo(writer);
        writer.writeLong(commit.publishedMs());
        if (commit.partitionBlobs().getBlobsCount() > 0) {
          writer.writeBytes(commit.partitionBlobs().toByteArray());
        }
      }
      case Command.CommitGap gap ->
          writer
              .writeByte(COMMIT_GAP)
              .writeVarLong(gap.attempt())
              .writeLong(gap.startMs())
              .writeLong(gap.endMs())
              .writeLong(gap.publishedMs());
      case Command.SkipWindows skip ->
          skip.decision().writeTo(writer.writeByte(SKIP_WINDOWS).writeVarLong(skip.attempt()));
      case Command.RecordTiming(WindowTiming timing) ->
          writer.writeByte(RECORD_TIMING).writeBytes(timing.toByteArray());
      case Command.Fragment fragment -> {
        fragment.commandHash().writeTo(writer.writeByte(FRAGMENT));
        writer
            .writeVarLong(fragment.index())
            .writeBoolean(fragment.isLast())
            .writeBytes(fragment.content());
      }
      case Command.ActivateAnalysis activate ->
          writer.writeByte(ACTIVATE_ANALYSIS).writeVarLong(activate.version());
      // An earlier release reads a barrier, so that it can go on to report the active version.
      case Command.ActivateLog activate ->
          writer.writeByte(ACTIVATE_ANALYSIS).writeVarLong(0).writeVarLong(activate.version());
      case Command.Restore restore -> {
        writer
            .writeByte(RESTORE)
            .writeBytes(restore.snapshot())
            .writeLong(restore.timeMs())
            .writeBoolean(restore.expectsFullTables());
        if (!restore.omittedBlobs().isEmpty()) {
          writer.writeList(restore.omittedBlobs(), ContentHash::writeTo);
        }
      }
      case Command.SupersedeAlarm supersede ->
          writer
              .writeByte(SUPERSEDE_ALARM)
              .writeString(supersede.link())
              .writeVarLong(supersede.sequence())
              .writeString(supersede.comment())
              .writeLong(supersede.publishedMs())
              .writeVarLong(supersede.muteMs())
              .writeLong(supersede.muteStartMs());
      case Command.StartMaintenance start ->
          writeJson(start.period(), writer.writeByte(START_MAINTENANCE));
      case Command.EndMaintenance end ->
          writer.writeByte(END_MAINTENANCE).writeString(end.id()).writeLong(end.endMs());
      case Command.CommitWindowWithDrains observed ->
          writer
              .writeByte(COMMIT_WINDOW_WITH_DRAINS)
              .writeBytes(encode(observed.commit()))
              .writeList(observed.observations(), CommandCodec::writeJson);
      case Command.ReportDrains report ->
          writer.writeByte(REPORT_DRAINS).writeBytes(DrainReports.encodeCommand(report));
      case Command.RequestDrain drain ->
          writeJson(drain.request(), writer.writeByte(REQUEST_DRAIN));
      case Command.SetDrainState report ->
          writer.writeByte(SET_DRAIN_STATE).writeBytes(DrainReports.encodeState(report));
      case Command.ReleaseDrain release ->
          writer.writeByte(RELEASE_DRAIN).writeString(release.id()).writeLong(release.timeMs());
      case Command.RefuseOverdueDrains refusal ->
          writer.writeByte(REFUSE_OVERDUE_DRAINS).writeLong(refusal.timeMs());
      case Command.SetDrainBudget change ->
          writeJson(
              change.budget(), writer.writeByte(SET_DRAIN_BUDGET).writeVarLong(change.revision()));
      case Command.SetDeliveryCursor cursor ->
          writer
              .writeByte(SET_DELIVERY_CURSOR)
              .writeString(cursor.receiver())
              .writeVarLong(cursor.offset());
      case Command.SealWindowPage seal ->
          seal.pageHash()
              .writeTo(writer.writeByte(SEAL_WINDOW_PAGE).writeVarLong(seal.pageIndex()));
      case Command.ArchiveWindows archive ->
          archive.page().writeTo(writer.writeByte(ARCHIVE_WINDOWS));
      case Command.SealAdvisoryPage seal ->
          seal.pageHash()
              .writeTo(writer.writeByte(SEAL_ADVISORY_PAGE).writeVarLong(seal.pageIndex()));
      case Command.SealAlarmPage seal ->
          seal.pageHash().writeTo(writer.writeByte(SEAL_ALARM_PAGE).writeVarLong(seal.pageIndex()));
    }
    return writer.toByteArray();
  }

  static Command decode(byte[] encoded) {
    BinaryReader reader = new BinaryReader(encoded).requireVersion("command", FORMAT_VERSION);
    int type = reader.readByte();
    return switch (type) {
      case INITIALIZE ->
          new Command.Initialize(ContentHash.readFrom(reader), AnalysisSettings.readFrom(reader));
      case SET_TOPOLOGY -> new Command.SetTopology(ContentHash.readFrom(reader), reader.readLong());
      case SET_TOPOLOGY_WITH_RENAMES ->
          new Command.SetTopologyWithRenames(
              (Command.SetTopology) decode(reader.readBytes()),
              ContentHash.readFrom(reader),
              Renames.readFrom(reader));
      case SET_SETTINGS ->
          new Command.SetSettings(AnalysisSettings.readFrom(reader), reader.readLong());
      case CHANGE_AT_REVISION ->
          new Command.ChangeAtRevision(reader.readVarLong(), decode(reader.readBytes()));
      case WRITE_ROUTES ->
          new Command.WriteRoutes(WriterStamp.readFrom(reader), decode(reader.readBytes()));
      case EXPIRE_ROUTE_FEEDS -> new Command.ExpireRouteFeeds(reader.readLong());
      case COMPACT_ROUTES ->
          new Command.CompactRoutes(RouteLog.Snapshot.readFrom(reader), reader.readBoolean());
      case REWIND_ROUTES -> new Command.RewindRoutes(reader.readLong());
      case REWIND_REGIONS -> new Command.RewindRegions(reader.readLong(), reader.readLong());
      case APPEND_ROUTES_V1 ->
          new Command.AppendRoutesV1(reader.readLong(), RoutePayload.readFrom(reader));
      case APPEND_ROUTES ->
          new Command.AppendRoutes(
              reader.readLong(),
              RoutePayload.readFrom(reader),
              reader.readList(BinaryReader::readString),
              reader.readList(BinaryReader::readString));
      case APPEND_LARGE_ROUTES ->
          new Command.AppendLargeRoutes(
              (Command.AppendRoutes) decode(reader.readBytes()),
              reader.readVarLong(),
              reader.readVarLong());
      case COMPACT_ROUTES_V1 -> new Command.CompactRoutesV1(RouteLog.Snapshot.readFrom(reader));
      case START_ATTEMPT -> new Command.StartAttempt(reader.readVarLong(), reader.readBytes());
      case REGISTER_SENDER -> new Command.RegisterSender(reader.readString());
      case EXPIRE_SENDER -> new Command.ExpireSender(reader.readString());
      case COMMIT_WINDOW, COMMIT_WINDOW_WITH_ADVISORIES ->
          new Command.CommitWindow(
              reader.readVarLong(),
              readJson(reader, WindowLine.class),
              reader.readList(input -> readJson(input, AlarmChange.class)),
              type == COMMIT_WINDOW
                  ? List.of()
                  : reader.readList(input -> readJson(input, AdvisoryChange.class)),
              ContentHash.readFrom(reader),
              ContentHash.readFrom(reader),
              ContentHash.readFrom(reader),
              reader.readLong(),
              reader.getRemaining() > 0
                  ? CheckpointLog.readManifest(reader)
                  : CheckpointManifest.getDefaultInstance());
      case COMMIT_GAP ->
          new Command.CommitGap(
              reader.readVarLong(), reader.readLong(), reader.readLong(), reader.readLong());
      case SKIP_WINDOWS ->
          new Command.SkipWindows(reader.readVarLong(), SkippedWindows.Decision.readFrom(reader));
      case RECORD_TIMING ->
          new Command.RecordTiming(Timings.parseMessage(WindowTiming.parser(), reader.readBytes()));
      case FRAGMENT ->
          new Command.Fragment(
              ContentHash.readFrom(reader),
              reader.readVarInt(),
              reader.readBoolean(),
              reader.readBytes());
      case ACTIVATE_ANALYSIS -> {
        int version = reader.readVarInt();
        yield reader.getRemaining() == 0
            ? new Command.ActivateAnalysis(version)
            : new Command.ActivateLog(reader.readVarInt());
      }
      case RESTORE ->
          new Command.Restore(
              reader.readBytes(),
              reader.readLong(),
              reader.getRemaining() > 0 && reader.readBoolean(),
              reader.getRemaining() > 0 ? reader.readList(ContentHash::readFrom) : List.of());
      case SUPERSEDE_ALARM ->
          new Command.SupersedeAlarm(
              reader.readString(),
              reader.readVarLong(),
              reader.readString(),
              reader.readLong(),
              reader.getRemaining() == 0 ? 0 : reader.readVarLong(),
              reader.getRemaining() == 0 ? 0 : reader.readLong());
      case START_MAINTENANCE -> new Command.StartMaintenance(readJson(reader, Maintenance.class));
      case END_MAINTENANCE -> new Command.EndMaintenance(reader.readString(), reader.readLong());
      case COMMIT_WINDOW_WITH_DRAINS ->
          new Command.CommitWindowWithDrains(
              (Command.CommitWindow) decode(reader.readBytes()),
              reader.readList(input -> readJson(input, DrainObservation.class)));
      case REPORT_DRAINS -> DrainReports.decodeCommand(reader.readBytes());
      case REQUEST_DRAIN -> new Command.RequestDrain(readJson(reader, DrainRequest.class));
      case SET_DRAIN_STATE -> DrainReports.decodeState(reader.readBytes());
      case RELEASE_DRAIN -> new Command.ReleaseDrain(reader.readString(), reader.readLong());
      case REFUSE_OVERDUE_DRAINS -> new Command.RefuseOverdueDrains(reader.readLong());
      case SET_DRAIN_BUDGET ->
          new Command.SetDrainBudget(reader.readVarLong(), readJson(reader, DrainBudget.class));
      case DECLARE_SENDER -> readJson(reader, Command.DeclareSender.class);
      case SET_DELIVERY_CURSOR ->
          new Command.SetDeliveryCursor(reader.readString(), reader.readVarLong());
      case SEAL_WINDOW_PAGE ->
          new Command.SealWindowPage(reader.readVarLong(), ContentHash.readFrom(reader));
      case ARCHIVE_WINDOWS -> new Command.ArchiveWindows(ArchivePage.readFrom(reader));
      case SEAL_ADVISORY_PAGE ->
          new Command.SealAdvisoryPage(reader.readVarLong(), ContentHash.readFrom(reader));
      case SEAL_ALARM_PAGE ->
          new Command.SealAlarmPage(reader.readVarLong(), ContentHash.readFrom(reader));
      default -> throw new InvalidInputException("unknown command type " + type);
    };
  }

  static void writeJson(Object value, BinaryWriter writer) {
    writer.writeBytes(Json.MAPPER.writeValueAsBytes(value));
  }

  static <T> T readJson(BinaryReader reader, Class<T> type) {
    return Json.MAPPER.readValue(reader.readBytes(), type);
  }
}
