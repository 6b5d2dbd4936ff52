package io.waveline.fabric.forwarding;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import java.util.List;
import java.util.stream.Stream;

/** The regions in {@code names}, or with {@code isComplement} all others, also future ones. */
public record RegionSet(List<String> names, boolean isComplement) {
  /** Returns the regions of a feed, which names none if it covers the whole fabric. */
  public static RegionSet ofFeed(List<String> regions) {
    return new RegionSet(regions, /* isComplement= */ regions.isEmpty());
  }

  public static RegionSet readFrom(BinaryReader reader) {
    return new RegionSet(reader.readList(BinaryReader::readString), reader.readBoolean());
  }

  public void writeTo(BinaryWriter writer) {
    writer.writeList(names, (name, _) -> writer.writeString(name)).writeBoolean(isComplement);
  }

  RegionSet intersect(RegionSet other) {
    boolean areComplements = isComplement && other.isComplement;
    return new RegionSet(
        Stream.concat(names.stream(), other.names.stream())
            .distinct()
            .filter(name -> areComplements || (contains(name) && other.contains(name)))
            .toList(),
        areComplements);
  }

  public boolean contains(String region) {
    return names.contains(region) != isComplement;
  }
}
