package io.waveline.fabric;

import io.waveline.common.InvalidInputException;
import io.waveline.common.IpAddress;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.io.InputStream;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.ObjectWriteContext;

/** Reads and writes devices.csv and links.csv. */
final class InventoryCsv {
  private static final long MAX_UNSIGNED_INT = 0xffff_ffffL;
  private static final List<String> DEVICE_COLUMNS =
      List.of(
          "name",
          "role",
          "region",
          "address",
          "ecmp_hash",
          "ecmp_seed",
          "sampling_mode",
          "sampling_interval");
  private static final List<String> LINK_COLUMNS =
      List.of("id", "a_device", "a_ifindex", "b_device", "b_ifindex", "speed_gbps");
  private static final List<String> INTERFACE_COLUMNS = List.of("a_interface", "b_interface");
  private static final List<String> BUNDLE_COLUMNS = List.of("a_bundle", "b_bundle");

  /** Spreadsheets also put line breaks and no-break spaces into a cell. */
  private static final Pattern ADDRESS_SEPARATOR = Pattern.compile("[\\s\\h]+");

  private static final String ECMP_VERIFIED = "ecmp_verified";
  private static final String SAMPLING_VERIFIED = "sampling_verified";
  private static final String COUNTERS_VERIFIED = "counters_verified";
  private static final String ROUTE_FEED = "route_feed";
  private static final String VTEP_ADDRESS = "vtep_address";
  private static final String SPEED_VERIFIED = "speed_verified";

  private InventoryCsv() {}

  static Topology readTopology(
      String devicesName, InputStream devices, String linksName, InputStream links)
      throws IOException {
    TopologyBuilder builder = new TopologyBuilder();
    IntArrayList deviceLineNumbers = new IntArrayList();
    Map<String, String> sharedWords = new HashMap<>();
    CsvTable.readRows(
        devicesName,
        devices,
        DEVICE_COLUMNS,
        row -> {
          builder.addDevice(parseDevice(row, sharedWords));
          deviceLineNumbers.add(row.getLineNumber());
        });
    CsvTable.readRows(linksName, links, LINK_COLUMNS, row -> builder.addLink(parseLink(row)));
    try {
      return builder.build();
    } catch (IllegalArgumentException failure) {
      int host = builder.findUncabledHost();
      throw new InvalidInputException(
          devicesName,
          host < 0 ? 1 : deviceLineNumbers.getInt(host),
          String.valueOf(failure.getMessage()));
    }
  }

  static void writeDevices(Path file, List<Device> devices) throws IOException {
    List<String> header = new ArrayList<>(DEVICE_COLUMNS);
    boolean hasVteps = devices.stream().anyMatch(device -> device.getVtepAddress() != null);
    boolean hasRouteFeeds = hasVteps || devices.stream().anyMatch(Device::hasNamedRouteFeed);
    if (hasRouteFeeds || devices.stream().anyMatch(Device::hasVerifiedValues)) {
      header.addAll(List.of(ECMP_VERIFIED, SAMPLING_VERIFIED, COUNTERS_VERIFIED));
    }
    if (hasRouteFeeds) {
      header.add(ROUTE_FEED);
    }
    if (hasVteps) {
      header.add(VTEP_ADDRESS);
    }
    writeRows(file, header, devices, InventoryCsv::formatDevice);
  }

  static void writeLinks(Path file, List<Link> links, boolean hasInterfaceNames)
      throws IOException {
    List<String> header = new ArrayList<>(LINK_COLUMNS);
    boolean hasVerifiedSpeeds = links.stream().anyMatch(Link::isSpeedVerified);
    boolean hasBundles =
        links.stream()
            .anyMatch(link -> link.aBundle() != Link.NO_BUNDLE || link.bBundle() != Link.NO_BUNDLE);
    if (hasInterfaceNames || hasVerifiedSpeeds || hasBundles) {
      header.addAll(INTERFACE_COLUMNS);
    }
    if (hasVerifiedSpeeds || hasBundles) {
      header.add(SPEED_VERIFIED);
    }
    if (hasBundles) {
      header.addAll(BUNDLE_COLUMNS);
    }
    writeRows(file, header, links, InventoryCsv::formatLink);
  }

  /** Linux replaces a seed of 0 by a secret one. */
  private static int readSeed(CsvTable row, EcmpHash hash) {
    return (int) row.getInteger("ecmp_seed", hash.isLinux() ? 1 : 0, MAX_UNSIGNED_INT);
  }

  private static Device parseDevice(CsvTable row, Map<String, String> sharedWords) {
    String name = row.getText("name");
    String role = row.getText("role");
    String region = sharedWords.computeIfAbsent(row.getText("region"), Function.identity());

    if (role.equalsIgnoreCase(Device.HOST_ROLE)) {
      return Device.ofHost(name, region, parsePrefixes(row, name));
    }
    IpAddress address = parseAddress(row, "address");
    EcmpHash hash =
        switch (row.getText("ecmp_hash").toLowerCase(Locale.ROOT)) {
          case "murmur3" -> EcmpHash.MURMUR3;
          case "crc32" -> EcmpHash.CRC32;
          case "linux_policy1" -> EcmpHash.LINUX_POLICY1;
          case "linux_policy3" -> EcmpHash.LINUX_POLICY3;
          case "opaque", "" -> EcmpHash.OPAQUE;
          default ->
              throw row.createFieldError(
                  "ecmp_hash",
                  "murmur3, crc32, linux_policy1, linux_policy3 or opaque, since role '"
                      + role
                      + "' is a switch");
        };
    SamplingMode samplingMode =
        switch (row.getText("sampling_mode").toLowerCase(Locale.ROOT)) {
          case "" -> SamplingMode.NONE;
          case "flow" -> SamplingMode.FLOW;
          case "packet" -> SamplingMode.PACKET;
          default -> throw row.createFieldError("sampling_mode", "flow, packet or an empty field");
        };
    boolean hasInterval =
        samplingMode != SamplingMode.NONE && !row.getText("sampling_interval").isEmpty();
    return new Device(
            name,
            sharedWords.computeIfAbsent(role, Function.identity()),
            region,
            address,
            hash,
            hash == EcmpHash.OPAQUE ? 0 : readSeed(row, hash),
            samplingMode,
            hasInterval ? (int) row.getInteger("sampling_interval", 1, Integer.MAX_VALUE) : 0,
            row.getOptionalBoolean(ECMP_VERIFIED),
            row.getOptionalBoolean(SAMPLING_VERIFIED),
            row.getOptionalBoolean(COUNTERS_VERIFIED))
        .withRouteFeed(row.getOptionalText(ROUTE_FEED))
        .withVtepAddress(parseAddress(row, VTEP_ADDRESS));
  }

  private static @Nullable IpAddress parseAddress(CsvTable row, String column) {
    String text = row.getOptionalText(column);
    try {
      return text.isEmpty() ? null : IpAddress.parse(text);
    } catch (IllegalArgumentException _) {
      throw row.createFieldError(column, "an IPv4 or IPv6 address");
    }
  }

  private static List<Prefix> parsePrefixes(CsvTable row, String hostName) {
    List<Prefix> prefixes = new ArrayList<>(1);
    for (String text : ADDRESS_SEPARATOR.split(row.getText("address"), -1)) {

      try {
        prefixes.add(Prefix.parseCompactForm(text));
      } catch (IllegalArgumentException failure) {
        throw row.createFieldError(
            "address",
            "the IPv4 or IPv6 addresses and prefixes of host '%s', separated by spaces%s"
                .formatted(hostName, text.contains("/") ? " (" + failure.getMessage() + ")" : ""));
      }
    }
    return prefixes;
  }

  private static int parseBundle(CsvTable row, String column) {
    return row.getOptionalText(column).isEmpty()
        ? Link.NO_BUNDLE
        : (int) row.getInteger(column, 0, MAX_UNSIGNED_INT);
  }

  private static String formatBundle(int ifindex) {
    return ifindex == Link.NO_BUNDLE ? "" : Integer.toUnsignedString(ifindex);
  }

  private static Link parseLink(CsvTable row) {
    return new Link(
        row.getText("id"),
        row.getText("a_device"),
        (int) row.getInteger("a_ifindex", 0, MAX_UNSIGNED_INT),
        row.getText("b_device"),
        (int) row.getInteger("b_ifindex", 0, MAX_UNSIGNED_INT),
        row.getNumber("speed_gbps", "a number without a unit, such as 100 or 2.5"),
        row.getOptionalText("a_interface"),
        row.getOptionalText("b_interface"),
        row.getOptionalBoolean(SPEED_VERIFIED),
        parseBundle(row, "a_bundle"),
        parseBundle(row, "b_bundle"));
  }

  private static List<String> formatDevice(Device device) {
    boolean exports = device.samplingMode() != SamplingMode.NONE;
    return List.of(
        device.name(),
        device.role(),
        device.region(),
        device.isHost()
            ? device.prefixes().stream()
                .map(Prefix::formatCompactly)
                .collect(Collectors.joining(" "))
            : Objects.toString(device.address(), ""),
        device.isHost() ? "" : device.ecmpHash().name().toLowerCase(Locale.ROOT),
        device.ecmpHash() == EcmpHash.OPAQUE ? "" : Integer.toUnsignedString(device.ecmpSeed()),
        exports ? device.samplingMode().name().toLowerCase(Locale.ROOT) : "",
        device.samplingInterval() == 0 ? "" : Integer.toString(device.samplingInterval()),
        formatBoolean(device.isEcmpVerified()),
        formatBoolean(device.isSamplingVerified()),
        formatBoolean(device.isCountersVerified()),
        device.hasNamedRouteFeed() ? device.routeFeed() : "",
        Objects.toString(device.getVtepAddress(), ""));
  }

  private static List<String> formatLink(Link link) {
    return List.of(
        link.id(),
        link.aDevice(),
        Integer.toUnsignedString(link.aIfindex()),
        link.bDevice(),
        Integer.toUnsignedString(link.bIfindex()),
        BigDecimal.valueOf(link.speedGbps()).stripTrailingZeros().toPlainString(),
        link.aInterface(),
        link.bInterface(),
        formatBoolean(link.isSpeedVerified()),
        formatBundle(link.aBundle()),
        formatBundle(link.bBundle()));
  }

  private static String formatBoolean(boolean value) {
    return value ? "true" : "";
  }

  private static <T> void writeRows(
      Path file, List<String> header, List<T> rows, Function<T, List<String>> formatter)
      throws IOException {
    try (JsonGenerator generator =
        CsvTable.FACTORY.createGenerator(ObjectWriteContext.empty(), Files.newOutputStream(file))) {
      writeRow(generator, header);
      rows.forEach(row -> writeRow(generator, formatter.apply(row).subList(0, header.size())));
    }
  }

  private static void writeRow(JsonGenerator generator, List<String> fields) {
    generator.writeStartArray();
    fields.forEach(generator::writeString);
    generator.writeEndArray();
  }
}
