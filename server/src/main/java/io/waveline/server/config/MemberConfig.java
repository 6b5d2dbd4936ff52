package io.waveline.server.config;

import static java.util.Objects.requireNonNullElse;

import io.waveline.consensus.Member;
import io.waveline.runtime.Endpoint;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One entry of {@code members}, and the body of a request to add a member. */
public record MemberConfig(
    Integer id,
    @Nullable String host,
    @Nullable String zone,
    @Nullable Integer httpPort,
    @Nullable Integer ingestPort,
    @Nullable Integer peerPort) {
  public static final String DEFAULT_HOST = "127.0.0.1";
  public static final int DEFAULT_HTTP_PORT = 7400;

  /** The ingest and peer ports follow the HTTP port unless they are set. */
  public static final int PORTS_PER_NODE = 3;

  public MemberConfig {
    ConfigChecks.requireRange("id", ConfigChecks.requireKey("id", id), 0, Member.MAX_ID);
    int firstPort = requireNonNullElse(httpPort, DEFAULT_HTTP_PORT);
    ConfigChecks.requireRange("http_port", firstPort, 1, 65_535);
    ConfigChecks.requireRange(
        "ingest_port", requireNonNullElse(ingestPort, firstPort + 1), 1, 65_535);
    ConfigChecks.requireRange("peer_port", requireNonNullElse(peerPort, firstPort + 2), 1, 65_535);
    if (host != null) {
      ConfigChecks.requireHost("host", host);
    }
    if (zone != null) {
      ConfigChecks.requireIdentifier("zone", zone);
    }
  }

  public static MemberConfig of(Member member) {
    return new MemberConfig(
        member.id(),
        member.httpAddress().host(),
        member.zone(),
        member.httpAddress().port(),
        member.ingestAddress().port(),
        member.peerAddress().port());
  }

  public Member toMember() {
    String address = requireNonNullElse(host, DEFAULT_HOST);
    int firstPort = requireNonNullElse(httpPort, DEFAULT_HTTP_PORT);
    return new Member(
        id,
        requireNonNullElse(zone, "default"),
        new Endpoint(address, requireNonNullElse(peerPort, firstPort + 2)),
        new Endpoint(address, requireNonNullElse(ingestPort, firstPort + 1)),
        new Endpoint(address, firstPort));
  }

  /** Refuses members of which two have the same id, or the same host and port. */
  public static void requireDistinct(List<Member> members) {
    ConfigChecks.requireUnique("member id", members.stream().map(Member::id));
    ConfigChecks.requireUnique(
        "member address",
        members.stream()
            .flatMap(
                member ->
                    Stream.of(member.httpAddress(), member.ingestAddress(), member.peerAddress())));
  }
}
