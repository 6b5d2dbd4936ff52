package io.waveline.flow.decoding;

import io.waveline.flow.InformationElement;
import io.waveline.flow.InterfaceName;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.Optional;

/**
 * Reads options records. A sampler, interface, template or domain narrows the scope of an interval.
 */
record OptionsLayout(
    SamplingFields sampling,
    Field samplerId,
    Field ifindex,
    Field egressIfindex,
    Field templateId,
    Field domainId,
    Field lineCardId,
    Field bootTimeMs)
    implements RecordLayout {

  static OptionsLayout compile(FieldIndex fields) {
    return new OptionsLayout(
        SamplingFields.select(fields),
        selectSamplerId(fields),
        fields
            .get(InformationElement.INGRESS_INTERFACE)
            .orElse(fields.get(InformationElement.INGRESS_PHYSICAL_INTERFACE)),
        fields.get(InformationElement.EGRESS_INTERFACE),
        fields.get(InformationElement.TEMPLATE_ID),
        fields.get(InformationElement.OBSERVATION_DOMAIN_ID),
        fields.get(InformationElement.LINE_CARD_ID),
        fields.get(InformationElement.SYSTEM_INIT_TIME_MILLISECONDS));
  }

  static Field selectSamplerId(FieldIndex fields) {
    return fields
        .get(InformationElement.SAMPLER_ID)
        .orElse(fields.get(InformationElement.SELECTOR_ID));
  }

  Optional<InterfaceName> readInterfaceName(DataSet set, int recordIndex, OctetField name) {
    int namedIfindex =
        (int)
            ifindex
                .orElse(egressIfindex)
                .read(set.data, set.offset + recordIndex * set.recordLength);
    return namedIfindex == 0
        ? Optional.empty()
        : InterfaceName.parse(
            namedIfindex,
            name.getData(set),
            name.getStart(set, recordIndex),
            name.getLimit(set, recordIndex));
  }

  /**
   * Adds the record's values to {@code updates} for its own {@code domain}, and to {@code
   * sharedUpdates} for the exporter's other domains, under the keys of {@link ExporterOptions}.
   */
  void readRecord(
      byte[] data,
      int offset,
      long domain,
      Long2LongOpenHashMap updates,
      Long2LongOpenHashMap sharedUpdates) {
    long bootTime = bootTimeMs.read(data, offset);
    if (bootTime > 0) {
      updates.put(ExporterOptions.BOOT_TIME_MS, bootTime);
    }
    int interval = sampling.readInterval(data, offset);
    if (interval == 0) {
      return;
    }
    long interfaceIndex = ifindex.read(data, offset) & 0xffffffffL;
    long key = ExporterOptions.DOMAIN_INTERVAL;
    if (samplerId.isPresent()) {
      key = ExporterOptions.SAMPLER_INTERVAL | (samplerId.read(data, offset) & 0xffffffffL);
    } else if (interfaceIndex != 0) {
      key = ExporterOptions.INTERFACE_INTERVAL | interfaceIndex;
    } else if (templateId.read(data, offset) >= Template.MIN_ID) {
      key = ExporterOptions.TEMPLATE_INTERVAL | (templateId.read(data, offset) & 0xffff);
    }

    // Observation domain 0 stands for the whole exporter (RFC 7011, section 3.1).
    long scopedDomain = domainId.read(data, offset) & 0xffffffffL;
    if (scopedDomain == 0 || scopedDomain == domain) {
      updates.put(key, interval);
    } else {
      sharedUpdates.put(ExporterOptions.restrictToDomain(key, scopedDomain), interval);
    }
    if (scopedDomain == 0 && !templateId.isPresent() && !lineCardId.isPresent()) {
      sharedUpdates.put(key, interval);
    }
  }
}
