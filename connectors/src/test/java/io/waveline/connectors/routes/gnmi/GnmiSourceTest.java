package io.waveline.connectors.routes.gnmi;

import static io.waveline.connectors.routes.gnmi.FakeGnmiServer.AFT_PATH;
import static io.waveline.connectors.routes.gnmi.FakeGnmiServer.createLeaves;
import static io.waveline.connectors.routes.gnmi.FakeGnmiServer.parsePath;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.grpc.InsecureServerCredentials;
import io.grpc.ServerCredentials;
import io.grpc.Status;
import io.grpc.TlsServerCredentials;
import io.waveline.common.Yaml;
import io.waveline.common.testing.ExpectedFailure;
import io.waveline.connectors.routes.feed.PublishedRoutes;
import io.waveline.connectors.routes.feed.RunningFeed;
import io.waveline.connectors.routes.feed.SourceLoop;
import io.waveline.connectors.routes.feed.SwitchState;
import io.waveline.connectors.routes.gnmi.FakeGnmiServer.Subscriber;
import io.waveline.runtime.security.Authority;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("integration")
final class GnmiSourceTest {
  private static final String GROUP = "next-hop-groups/next-hop-group[id=7]";
  private static final String ROUTE = "ipv4-unicast/ipv4-entry[prefix=10.1.0.0/16]";
  private static final Map<String, String> INITIAL_ROUTES =
      Map.of("10.1.0.0/16", "[1, 2, 2]", "2001:db8::/32", "[1, 2, 2]");
  private static final String CLIENT_TLS =
      "ca_file: keys/write/ca.pem\ncertificate_file: keys/write/certificate.pem\nkey_file: keys/write/key.pem";

  @TempDir Path directory;
  private final SourceLoop loop = new SourceLoop(3);
  private FakeGnmiServer server;
  private RunningFeed feed;

  @AfterEach
  void stopSource() throws InterruptedException {
    feed.close();
    server.close();
  }

  @Test
  void routesAreUnknownBeforeTheSyncResponseAndWhileTheAftIsNotSynchronized() throws Exception {
    Subscriber subscriber = startPlaintext();
    subscriber.sendNotification(createInitialLeaves());
    feed.waitForUnknown(SwitchState.SYNCHRONIZING);

    subscriber.syncFlag = "false";
    subscriber.sendNotification(createLeaves(AFT_PATH, "state-synced/state/ipv4-unicast false"));
    subscriber.sendSyncResponse();
    feed.waitForLoss("state-synced is false");

    subscriber.syncFlag = "true";
    feed.waitForRoutes(INITIAL_ROUTES);
    assertThat(subscriber.request.getSubscription(0).getPath()).isEqualTo(parsePath(AFT_PATH));
    assertThat(subscriber.request.getSubscription(0).getMode())
        .isEqualTo(Gnmi.SubscriptionMode.ON_CHANGE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readsASubtreeInJson(boolean isIetf) throws Exception {
    Subscriber subscriber = startPlaintext();
    ByteString json =
        ByteString.copyFromUtf8(
            """
            {"MODULE:ipv6-unicast": {"ipv6-entry": [{"prefix": "::/0", "state": {"next-hop-group": "7"}}]},
             "MODULE:next-hop-groups": {"next-hop-group": [
               {"id": "7", "next-hops": {"next-hop": [{"index": "18446744073709551615"}, {"state": {"index": 1}}]}}]},
             "MODULE:next-hops": {"next-hop": [
               {"index": 1, "interface-ref": {"state": {"interface": "Ethernet4", "subinterface": 0}}},
               {"index": "18446744073709551615", "interface-ref": {"state": {"interface": "Et3"}}}]}}
            """
                .replace("MODULE:", isIetf ? "openconfig-network-instance:" : ""));
    Gnmi.Notification.Builder notification =
        createLeaves("", "interfaces/interface[name=Et3]/state/ifindex 3");
    Gnmi.TypedValue.Builder value = Gnmi.TypedValue.newBuilder();
    notification
        .addUpdateBuilder()
        .setPath(parsePath(AFT_PATH))
        .setVal(isIetf ? value.setJsonIetfVal(json) : value.setJsonVal(json));

    subscriber.sendNotification(notification);
    subscriber.sendSyncResponse();

    feed.waitForRoutes(Map.of("::/0", "[4, 3]"));
  }

  @Test
  void appliesDeletionsAndAtomicReplacementsOfItsOwnNetworkInstance() throws Exception {
    Subscriber subscriber = synchronizeRoutes(startPlaintext());

    subscriber.sendNotification(
        createLeaves("").addDelete(parsePath(AFT_PATH.replace("default", "tenant"))));
    subscriber.sendNotification(
        createLeaves(AFT_PATH)
            .addDelete(parsePath(GROUP + "/next-hops/next-hop[index=1]"))
            .addDelete(parsePath("ipv6-unicast")));
    feed.waitForRoutes(Map.of("10.1.0.0/16", "[2]"));

    subscriber.sendNotification(
        createLeaves(AFT_PATH + "/" + GROUP, "next-hops/next-hop[index=1]/state/weight 0")
            .setAtomic(true));
    feed.waitForRoutes(Map.of("10.1.0.0/16", "[1]"));

    subscriber.sendNotification(
        createLeaves(AFT_PATH).addDelete(parsePath(ROUTE + "/state/next-hop-group")));
    feed.waitForRoutes(Map.of());
  }

  @Test
  void entryThatLosesOnlyItsGroupIsUnknownUntilItsPrefixIsDeleted() throws Exception {
    Subscriber subscriber = synchronizeRoutes(startPlaintext());
    subscriber.sendNotification(
        createLeaves(AFT_PATH, ROUTE + "/state/prefix 10.1.0.0/16")
            .addDelete(parsePath("ipv6-unicast")));

    subscriber.sendNotification(
        createLeaves(AFT_PATH).addDelete(parsePath(ROUTE + "/state/next-hop-group")));
    feed.waitForRoutes(Map.of("10.1.0.0/16", "unknown"));

    subscriber.sendNotification(
        createLeaves(AFT_PATH).addDelete(parsePath(ROUTE + "/state/prefix")));
    feed.waitForRoutes(Map.of());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        GROUP + "/state/backup-active true",
        ROUTE + "/state/next-hop-group 8",
        ROUTE + "/state/next-hop-group-network-instance tenant",
        "next-hops/next-hop[index=1]/state/encapsulate-header GRE",
        "next-hops/next-hop[index=1]/interface-ref/state/interface Ethernet9"
      })
  void routeThatDoesNotResolveToLinksIsUnknown(String leaf) throws Exception {
    Subscriber subscriber = synchronizeRoutes(startPlaintext());

    subscriber.sendNotification(createLeaves(AFT_PATH, leaf).addDelete(parsePath("ipv6-unicast")));

    feed.waitForRoutes(Map.of("10.1.0.0/16", "unknown"));
  }

  @Test
  void switchIsUnknownFromItsLastHeartbeatAndWhileItsNotificationsAreLate() throws Exception {
    Subscriber subscriber = synchronizeRoutes(startPlaintext());

    subscriber.sendsHeartbeats = false;
    long silenceMs = System.currentTimeMillis();
    feed.waitForUnknown(SwitchState.SILENT);
    // One heartbeat may have been under way.
    assertThat(feed.published.getUnknownSinceMs()).isLessThanOrEqualTo(silenceMs + 100);

    subscriber.sendsHeartbeats = true;
    feed.waitForRoutes(INITIAL_ROUTES);
    subscriber.clockOffsetMs = -10_000;
    feed.waitForUnknown(SwitchState.SILENT);
  }

  @Test
  void switchStaysKnownBetweenHeartbeatsThatAreRarerThanTheTimeout() throws Exception {
    startSource(
        InsecureServerCredentials.create(), "plaintext: true\nheartbeat_interval_s: 20", "secret");
    Subscriber subscriber = synchronizeRoutes(server.awaitSubscriber());
    assertThat(subscriber.request.getSubscriptionList().getLast().getSampleInterval())
        .isEqualTo(20_000_000_000L);

    subscriber.sendsHeartbeats = false;
    Thread.sleep(4_000);
    subscriber.sendsHeartbeats = true;
    Thread.sleep(200);

    assertThat(feed.published.findRoutes()).contains(INITIAL_ROUTES);
  }

  @Test
  void lateRouteChangeMakesTheSwitchUnknownAlthoughItsHeartbeatIsOnTime() throws Exception {
    Subscriber subscriber = synchronizeRoutes(startPlaintext());

    subscriber.sendNotification(
        createLeaves(AFT_PATH).addDelete(parsePath(ROUTE)), System.currentTimeMillis() - 15_000);

    feed.waitForLoss("a route change arrived \\d+ ms after its timestamp");
    synchronizeRoutes(server.awaitSubscriber());
  }

  @Test
  void switchIsUnknownWhileOnlyItsRouteChangesAreDelayed() throws Exception {
    Subscriber subscriber = startPlaintext();
    subscriber.syncFlag = "true";
    synchronizeRoutes(subscriber);

    subscriber.delaysAft = true;

    assertUnknownFromNowOn();
  }

  /** The leaf is sampled only here, while the fake's host name is always on time. */
  @Test
  void configuredLeafOfTheAftShowsItsBacklog() throws Exception {
    String path = AFT_PATH + "/" + ROUTE + "/state/prefix";
    startSource(
        InsecureServerCredentials.create(), "plaintext: true\nheartbeat_path: /" + path, "secret");
    Subscriber subscriber = server.awaitSubscriber();
    subscriber.sendNotification(createInitialLeaves());
    subscriber.sendSyncResponse();
    feed.waitUntil(
        () -> {
          subscriber.sendNotification(createLeaves("", path + " 10.1.0.0/16"));
          return feed.published.findRoutes().isPresent();
        });

    assertUnknownFromNowOn();
    assertThat(subscriber.request.getSubscriptionList().getLast().getPath())
        .isEqualTo(parsePath(path));
  }

  /** Until the change arrives, the stream equals that of a switch without a change. */
  @Test
  @ExpectedFailure(bug = "gnmi-backlog", message = "routes while a change is delayed")
  void switchWithoutASampledAftLeafIsUnknownWhileItsRouteChangesAreDelayed() throws Exception {
    synchronizeRoutes(startPlaintext());

    assertUnknownFromNowOn();
  }

  @Test
  void switchThatRefusesTheSyncFlagIsReadWithoutIt() throws Exception {
    Subscriber subscriber = startPlaintext();
    server.refusesSyncFlag = true;

    subscriber.closeCall(Status.UNAVAILABLE);

    synchronizeRoutes(server.awaitSubscriber());
  }

  /** Compares every published table with the switch's, through lags and reconnections. */
  @Test
  void knownRoutesAreTheSwitchesAtEveryWatermark() throws Exception {
    Random random = new Random(1);
    NavigableMap<Long, Map<String, String>> trueRoutes = new TreeMap<>(Map.of(0L, INITIAL_ROUTES));
    Subscriber subscriber = synchronizeRoutes(startPlaintext());
    for (int step = 0; step < 6; step++) {
      boolean isLost = step % 3 > 0;
      if (step % 3 == 2) {
        subscriber.clockOffsetMs = -10_000;
        feed.waitForUnknown(SwitchState.SILENT);
      }
      int port = 1 + random.nextInt(PublishedRoutes.PORT_COUNT);
      String leaf = "next-hops/next-hop[index=1]/interface-ref/state/interface Ethernet" + port;
      String nextHops = "[" + port + ", 2, 2]";
      Map<String, String> table = Map.of("10.1.0.0/16", nextHops, "2001:db8::/32", nextHops);
      long timeMs =
          isLost ? System.currentTimeMillis() : subscriber.sendChange(createLeaves(AFT_PATH, leaf));
      trueRoutes.put(timeMs, table);
      if (isLost) {
        subscriber.closeCall(Status.UNAVAILABLE);
        subscriber = server.awaitSubscriber();
        subscriber.sendNotification(createInitialLeaves());
        subscriber.sendNotification(createLeaves(AFT_PATH, leaf));
        subscriber.sendSyncResponse();
      }
      feed.waitUntil(
          () -> {
            long watermarkMs = feed.published.getWatermarkMs();
            Optional<Map<String, String>> routes = feed.published.findRoutes();
            routes.ifPresent(
                known ->
                    assertThat(known).isEqualTo(trueRoutes.floorEntry(watermarkMs).getValue()));
            return watermarkMs >= timeMs && routes.isPresent();
          });
    }
  }

  /** During the outage, the gateway is silent or repeats the last heartbeat from its cache. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void tableIsReadAgainAfterAGatewayHasLostTheSwitch(boolean samplesCache) throws Exception {
    Subscriber subscriber = synchronizeRoutes(startGateway());

    long outageMs = System.currentTimeMillis();
    subscriber.heartbeatTimeMs = outageMs;
    subscriber.sendsHeartbeats = samplesCache;
    feed.waitUntil(() -> loop.computeValue(loop::getConfirmedMs) > outageMs + 500);
    feed.waitForUnknown(SwitchState.SILENT);
    subscriber.heartbeatTimeMs = 0;
    subscriber.sendsHeartbeats = true;

    feed.waitForLoss("interrupted");
    server.awaitSubscriber().sendSyncResponse();
    feed.waitForRoutes(Map.of());
  }

  @Test
  void tableIsReadAgainAfterASecondSyncResponseOfAGateway() throws Exception {
    synchronizeRoutes(startGateway()).sendSyncResponse();

    feed.waitForLoss("interrupted");
    synchronizeRoutes(server.awaitSubscriber());
  }

  @Test
  void heartbeatWithTheTimeOfItsLastChangeCountsWhenItArrives() throws Exception {
    Subscriber subscriber = startPlaintext();
    long bootMs = System.currentTimeMillis() - 86_400_000;
    subscriber.heartbeatTimeMs = bootMs;
    feed.waitUntil(() -> loop.computeValue(loop::getPolledMs) > bootMs + 86_401_000);

    subscriber.sendNotification(createInitialLeaves(), bootMs);
    subscriber.sendSyncResponse();

    feed.waitForRoutes(INITIAL_ROUTES);
    subscriber.sendsHeartbeats = false;
    feed.waitForUnknown(SwitchState.SILENT);
  }

  @Test
  void subscribesAgainAfterErrorsAndARestart() throws Exception {
    synchronizeRoutes(startPlaintext())
        .closeCall(Status.RESOURCE_EXHAUSTED.withDescription("too slow"));
    feed.waitForLoss("RESOURCE_EXHAUSTED.*too slow");

    synchronizeRoutes(server.awaitSubscriber())
        .sendNotification(createLeaves(AFT_PATH, ROUTE + "/state/next-hop-group seven"));
    feed.waitForLoss("invalid notification.*seven");

    synchronizeRoutes(server.awaitSubscriber());
    int port = server.getPort();
    server.close();
    feed.waitForUnknown(SwitchState.DISCONNECTED);
    server = new FakeGnmiServer(port, InsecureServerCredentials.create());
    server.awaitSubscriber().sendSyncResponse();
    feed.waitForRoutes(Map.of());
  }

  @Test
  void usesMutualTlsAndAReplacedPassword() throws Exception {
    startSource(
        issueServerCredentials(), CLIENT_TLS + "\nserver_name: '{switch}.fabric.test'", "outdated");
    feed.waitForLoss("UNAUTHENTICATED");

    Files.writeString(directory.resolve("password"), "secret\r\n");

    synchronizeRoutes(server.awaitSubscriber());
  }

  @ParameterizedTest
  @ValueSource(strings = {"", CLIENT_TLS + "\nserver_name: spine.fabric.test"})
  void refusesACertificateOfAnotherAuthorityOrName(String settings) throws Exception {
    startSource(issueServerCredentials(), settings, "secret");

    feed.waitForLoss("certification path|alternative DNS name");
  }

  static Gnmi.Notification.Builder createInitialLeaves() {
    return createLeaves(
        AFT_PATH,
        ROUTE + "/state/next-hop-group 7",
        "ipv6-unicast/ipv6-entry[prefix=2001:db8::/32]/state/next-hop-group 7",
        "ipv6-unicast/ipv6-entry[prefix=::ffff:0.0.0.0/96]/state/next-hop-group 7",
        GROUP + "/next-hops/next-hop[index=2]/state/weight 20",
        GROUP + "/next-hops/next-hop[index=1]/state/weight 10",
        "next-hops/next-hop[index=1]/interface-ref/state/interface Ethernet1",
        "next-hops/next-hop[index=2]/interface-ref/state/interface Ethernet2");
  }

  /** One sample may be under way. */
  private void assertUnknownFromNowOn() throws InterruptedException {
    long changeMs = System.currentTimeMillis() + 100;
    feed.waitUntil(() -> feed.published.getWatermarkMs() > changeMs);
    assertThat(feed.published.findRoutes()).as("routes while a change is delayed").isEmpty();
  }

  private Subscriber synchronizeRoutes(Subscriber subscriber) throws InterruptedException {
    feed.waitForUnknown(SwitchState.SYNCHRONIZING);
    subscriber.sendNotification(createInitialLeaves());
    subscriber.sendSyncResponse();
    feed.waitForRoutes(INITIAL_ROUTES);
    return subscriber;
  }

  private Subscriber startPlaintext() throws Exception {
    startSource(InsecureServerCredentials.create(), "plaintext: true", "secret");
    return server.awaitSubscriber();
  }

  private Subscriber startGateway() throws Exception {
    startSource(
        InsecureServerCredentials.create(), "plaintext: true\ntarget: '{switch}'", "secret");
    return server.awaitSubscriber();
  }

  private ServerCredentials issueServerCredentials() throws IOException {
    Authority.issueCredentials(directory.resolve("keys"), List.of("leaf.fabric.test"));
    Path keys = directory.resolve("keys/node");
    return TlsServerCredentials.newBuilder()
        .keyManager(keys.resolve("certificate.pem").toFile(), keys.resolve("key.pem").toFile())
        .trustManager(keys.resolve("ca.pem").toFile())
        .clientAuth(TlsServerCredentials.ClientAuth.REQUIRE)
        .build();
  }

  private void startSource(ServerCredentials credentials, String settings, String password)
      throws IOException {
    server = new FakeGnmiServer(0, credentials);
    Files.writeString(directory.resolve("password"), password);
    Path file =
        Files.writeString(
            directory.resolve("routes.yaml"),
            "endpoint: '{address}:%d'\nusername: monitor\npassword_file: password\n%s"
                .formatted(server.getPort(), settings));
    feed = new RunningFeed(loop, new GnmiSource(Yaml.readFile(file, GnmiConfig.class), file, loop));
  }
}
