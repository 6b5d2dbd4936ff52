package io.waveline.consensus;

import java.util.Comparator;
import java.util.List;

/**
 * What a node knows before it has read the control log.
 *
 * @param clusterId tells this cluster's nodes and disks from those of another
 * @param members the founders of a new cluster, equal on all of them; for a node that joins or lost
 *     its disk, the members to contact. Once the log has a membership, that one counts.
 * @param analysisVersion the version of this build, which the node reports to the leader
 * @param backupHash identifies the backup that this node is to restore, or 0 for none
 */
public record ControlConfig(
    String clusterId,
    Member localMember,
    List<Member> members,
    int analysisVersion,
    long backupHash) {
  public ControlConfig {
    members = members.stream().sorted(Comparator.comparingInt(Member::id)).toList();
    if (members.isEmpty() || members.stream().map(Member::id).distinct().count() < members.size()) {
      throw new IllegalArgumentException("members must not be empty, and their ids must be unique");
    }
  }

  public ControlConfig(
      String clusterId, Member localMember, List<Member> members, int analysisVersion) {
    this(clusterId, localMember, members, analysisVersion, 0);
  }

  public ControlConfig withBackupHash(long hash) {
    return new ControlConfig(clusterId, localMember, members, analysisVersion, hash);
  }
}
