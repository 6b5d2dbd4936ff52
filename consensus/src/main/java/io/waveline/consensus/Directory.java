package io.waveline.consensus;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.consensus.peer.PeerMessenger;
import io.waveline.runtime.Endpoint;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The replicated list of members, which the Raft group follows, and the addresses at which to reach
 * them. Until the log has a list, the configured members stand in for it.
 */
final class Directory {
  private final PeerMessenger messenger;
  private final Map<Integer, Member> configuredMembers = new HashMap<>();
  private final Map<Integer, Member> loggedMembers = new HashMap<>();
  private final BitSet configuredAddressInUse = new BitSet();
  private final NavigableMap<Integer, Member> membersById = new TreeMap<>();
  private final BitSet removedIds = new BitSet();
  private List<Member> members;

  Directory(ControlConfig config, PeerMessenger messenger) {
    this.messenger = messenger;
    this.members = config.members();
    for (Member member : members) {
      configuredMembers.put(member.id(), member);
      messenger.setAddress(member.id(), member.peerAddress());
    }
  }

  /** Returns an immutable list, which is replaced when it changes. */
  List<Member> getMembers() {
    return members;
  }

  boolean isFounded() {
    return !membersById.isEmpty();
  }

  boolean isRemoved(int memberId) {
    return removedIds.get(memberId);
  }

  /** Returns whether the log or the configuration has the member at {@code peerAddress}. */
  boolean hasAddress(int memberId, Endpoint peerAddress) {
    return Stream.of(configuredMembers.get(memberId), loggedMembers.get(memberId))
        .anyMatch(member -> member != null && member.peerAddress().equals(peerAddress));
  }

  Optional<Member> findMember(int memberId) {
    return Optional.ofNullable((isFounded() ? membersById : configuredMembers).get(memberId));
  }

  /** Learns addresses from an entry that may be uncommitted: committing it may need them. */
  void learnAddresses(Batch batch) {
    for (Proposal proposal : batch.proposals()) {
      if (proposal.kind() == Proposal.PUT_MEMBER || proposal.kind() == Proposal.UPDATE_PROPOSER) {
        learnAddress(Member.readFrom(proposal.createPayloadReader()));
      }
    }
  }

  /** Alternates between the logged and the configured address, since either may be outdated. */
  void switchAddress(int memberId) {
    Member configured = configuredMembers.get(memberId);
    Member logged = loggedMembers.get(memberId);
    if (configured != null && logged != null && !configured.equals(logged)) {
      configuredAddressInUse.flip(memberId);
      Member selected = configuredAddressInUse.get(memberId) ? configured : logged;
      messenger.setAddress(memberId, selected.peerAddress());
    }
  }

  void addFounders(List<Member> founders) {
    if (!isFounded() && !founders.isEmpty()) {
      putAll(founders);
    }
  }

  /** Returns the reason if the change is refused. */
  Optional<String> putMember(Member member) {
    if (removedIds.get(member.id())) {
      return Optional.of("member id " + member.id() + " was removed and cannot be reused");
    }
    for (Member other : members) {
      if (other.id() != member.id()
          && other.peerAddress().equals(member.peerAddress())
          && !members.contains(member)) {
        return Optional.of(
            "peer address " + member.peerAddress() + " belongs to member " + other.id());
      }
    }
    putAll(List.of(member));
    return Optional.empty();
  }

  /** Returns the reason if the change is refused. */
  Optional<String> removeMember(int memberId) {
    if (!membersById.containsKey(memberId)) {
      return removedIds.get(memberId)
          ? Optional.empty()
          : Optional.of("no member has id " + memberId);
    }
    if (membersById.size() == 1) {
      return Optional.of("member " + memberId + " is the last member");
    }
    membersById.remove(memberId);
    removedIds.set(memberId);
    members = List.copyOf(membersById.values());
    return Optional.empty();
  }

  /**
   * Accepts an address that another member's entry still has, as after an exchange of addresses.
   */
  Optional<String> updateMember(Member member) {
    if (!membersById.containsKey(member.id())) {
      return Optional.of("no member has id " + member.id());
    }
    putAll(List.of(member));
    return Optional.empty();
  }

  void writeTo(BinaryWriter writer) {
    writer.writeList(membersById.values(), Member::writeTo).writeBytes(removedIds.toByteArray());
  }

  void restoreFrom(BinaryReader reader) {
    membersById.clear();
    putAll(reader.readList(Member::readFrom));
    removedIds.or(BitSet.valueOf(reader.readBytes()));
  }

  private void putAll(List<Member> changedMembers) {
    for (Member member : changedMembers) {
      membersById.put(member.id(), member);
      learnAddress(member);
    }
    members = List.copyOf(membersById.values());
  }

  private void learnAddress(Member member) {
    loggedMembers.put(member.id(), member);
    configuredAddressInUse.clear(member.id());
    messenger.setAddress(member.id(), member.peerAddress());
  }
}
