package io.waveline.connectors.kafka;

import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor.Assignment;
import org.apache.kafka.common.Cluster;
import org.apache.kafka.common.TopicPartition;

/**
 * Gives all partitions to one member, and leaves them with it while it stays in the group. A
 * switch's templates and data can be in any partitions, and a watermark must cover them all.
 */
public final class SingleConsumerAssignor implements ConsumerPartitionAssignor {
  @Override
  public String name() {
    return "waveline-single-consumer";
  }

  @Override
  public List<RebalanceProtocol> supportedProtocols() {
    return List.of(RebalanceProtocol.COOPERATIVE);
  }

  @Override
  public GroupAssignment assign(Cluster metadata, GroupSubscription group) {
    Map.Entry<String, Subscription> active =
        Collections.max(
            group.groupSubscription().entrySet(),
            Comparator.comparingInt(
                    (Map.Entry<String, Subscription> member) ->
                        member.getValue().ownedPartitions().isEmpty()
                            ? -1
                            : member.getValue().generationId().orElse(0))
                .thenComparing(Map.Entry::getKey));
    List<TopicPartition> partitions =
        active.getValue().topics().stream()
            .flatMap(topic -> metadata.partitionsForTopic(topic).stream())
            .map(partition -> new TopicPartition(partition.topic(), partition.partition()))
            .toList();
    Map<String, Assignment> assignments = new HashMap<>();
    group
        .groupSubscription()
        .keySet()
        .forEach(
            member ->
                assignments.put(
                    member,
                    new Assignment(member.equals(active.getKey()) ? partitions : List.of())));
    return new GroupAssignment(assignments);
  }
}
