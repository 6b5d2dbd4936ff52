package io.waveline.server.http;

import io.javalin.Javalin;
import io.javalin.config.JavalinConfig;
import io.javalin.config.RoutesConfig;
import io.javalin.config.SizeUnit;
import io.javalin.http.Context;
import io.javalin.http.HttpResponseException;
import io.javalin.http.HttpStatus;
import io.javalin.http.MethodNotAllowedResponse;
import io.javalin.util.JavalinBindException;
import io.waveline.cluster.Analyzer;
import io.waveline.cluster.state.UploadBudget;
import io.waveline.common.InvalidInputException;
import io.waveline.runtime.Endpoint;
import io.waveline.runtime.security.Credentials;
import io.waveline.server.NodeAccess;
import io.waveline.server.UnavailableException;
import io.waveline.server.config.NodeSettings;
import io.waveline.server.metrics.NodeMetrics;
import io.waveline.server.views.Feed;
import jakarta.servlet.DispatcherType;
import java.io.Closeable;
import java.io.IOException;
import java.util.EnumSet;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.eclipse.jetty.server.HttpConfiguration;
import org.eclipse.jetty.server.HttpConnectionFactory;
import org.eclipse.jetty.server.SecureRequestCustomizer;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.server.SslConnectionFactory;
import org.eclipse.jetty.util.ssl.SslContextFactory;
import org.eclipse.jetty.util.thread.QueuedThreadPool;
import org.jspecify.annotations.Nullable;

/** A node's HTTP listener. It uses TLS exactly when the node has credentials. */
public final class HttpServer implements Closeable {
  /** The response header that holds the cluster's id. */
  public static final String CLUSTER_HEADER = "Waveline-Cluster";

  /** The only API path that an unready node acts on. */
  public static final String CLUSTER_INIT_PATH = "/api/v1/cluster/init";

  /** Single sign-on proxies forward several cookies of 4 KiB each. */
  private static final int MAX_REQUEST_HEADER_BYTES = 64 << 10;

  private static final long IDLE_TIMEOUT_MS = 30_000;
  private static final String CARRIER_COUNT_PROPERTY = "jdk.virtualThreadScheduler.parallelism";

  static {
    // Virtual threads are not preempted, so with one carrier for each core, parsing an upload
    // would delay the probes of a small machine.
    System.getProperties().putIfAbsent(CARRIER_COUNT_PROPERTY, "16");
  }

  private final Javalin javalin;

  private HttpServer(Javalin javalin) {
    this.javalin = javalin;
  }

  public static HttpServer start(
      NodeSettings settings,
      @Nullable Credentials credentials,
      NodeAccess node,
      NodeMetrics metrics)
      throws IOException {
    Endpoint address = settings.getListenAddress(settings.localMember().httpAddress());
    return new HttpServer(
        startJavalin(
            address,
            credentials,
            routes -> {
              routes.before(
                  context -> context.header(CLUSTER_HEADER, settings.config().clusterId()));
              routes.before(new AccessControl(credentials, settings.localMember()));
              registerErrorHandlers(routes);
              registerProbes(routes, node);
              routes.before("/api/*", Requests::requireValidQuery);
              routes.before(
                  "/api/*", createPacer(node, Runtime.getRuntime().availableProcessors()));
              // A flood of API requests must not fail a scrape.
              routes.before("/metrics", createPacer(node, /* coreCount= */ 1));
              routes.before("/api/*", new ScanLimiter(Runtime.getRuntime().availableProcessors()));
              // A scan that waits must hold no permit that a status request needs.
              routes.before("/api/*", new RequestLimits(Runtime.getRuntime().maxMemory()));
              routes.after("/api/*", ScanLimiter::finishScan);
              routes.get(
                  "/metrics",
                  context ->
                      metrics.writeTo(
                          context.contentType(NodeMetrics.CONTENT_TYPE).outputStream()));
              routes.get(
                  "/openapi.yaml",
                  context ->
                      context
                          .contentType("application/yaml")
                          .result(HttpServer.class.getResourceAsStream("openapi.yaml")));
              ConsoleEndpoints.register(routes, node);
              new TopologyEndpoints(node).register(routes);
              new RouteEndpoints(node).register(routes);
              new LinkEndpoints(node).register(routes);
              new FabricEndpoints(node).register(routes);
              new TraceEndpoints(node).register(routes);
              new WindowEndpoints(node).register(routes);
              new AlarmEndpoints(node).register(routes);
              new MaintenanceEndpoints(node).register(routes);
              new DrainEndpoints(node).register(routes);
              new SenderEndpoints(node).register(routes);
              new BackupEndpoints(node).register(routes);
              for (Feed feed : Feed.values()) {
                new FeedEndpoints(node, feed).register(routes);
              }
              new ClusterEndpoints(node, settings.config().clusterId(), credentials != null)
                  .register(routes);
            }));
  }

  private static RequestPacer createPacer(NodeAccess node, int coreCount) {
    return new RequestPacer(
        coreCount,
        () -> node.query(analyzer -> analyzer.getPipeline().hasBacklog()),
        System::nanoTime);
  }

  static Javalin startJavalin(
      Endpoint address, @Nullable Credentials credentials, Consumer<RoutesConfig> registerRoutes)
      throws IOException {
    Javalin javalin =
        Javalin.create(
            config -> {
              configureTransport(config, address, credentials);
              registerRoutes.accept(config.routes);
            });
    try {
      return javalin.start();
    } catch (JavalinBindException failure) {
      throw new IOException(
          "cannot listen for HTTP on " + address + ": " + failure.getCause(), failure);
    }
  }

  @Override
  public void close() {
    javalin.stop();
  }

  private static void configureTransport(
      JavalinConfig config, Endpoint address, @Nullable Credentials credentials) {
    config.startup.showJavalinBanner = false;
    config.startup.showOldJavalinVersionWarning = false;
    config.startup.startupWatcherEnabled = false;
    config.http.prefer405over404 = true;
    config.jetty.modifyServletContextHandler(
        handler -> {
          handler.addFilter(new UnreadBodyFilter(), "/*", EnumSet.of(DispatcherType.REQUEST));
          handler.addFilter(new HeadFilter(), "/*", EnumSet.of(DispatcherType.REQUEST));
        });
    config.jetty.multipartConfig.maxInMemoryFileSize(
        TopologyEndpoints.MAX_UPLOAD_BYTES, SizeUnit.BYTES);
    // A virtual thread for each request, so that those of stalled clients delay no other.
    QueuedThreadPool threads = new QueuedThreadPool(8, 2);
    threads.setReservedThreads(0);
    threads.setVirtualThreadsExecutor(Thread::startVirtualThread);
    threads.setName("http");
    config.jetty.threadPool = threads;
    config.jetty.addConnector(
        (server, httpConfig) -> {
          httpConfig.setRequestHeaderSize(MAX_REQUEST_HEADER_BYTES);
          httpConfig.addCustomizer(new ChunkedEncodingCustomizer());
          ServerConnector connector = createConnector(server, httpConfig, credentials);
          connector.setHost(address.host());
          connector.setPort(address.port());
          connector.setIdleTimeout(IDLE_TIMEOUT_MS);
          return connector;
        });
  }

  private static ServerConnector createConnector(
      Server server, HttpConfiguration httpConfig, @Nullable Credentials credentials) {
    if (credentials == null) {
      return new ServerConnector(server, 1, 1, new HttpConnectionFactory(httpConfig));
    }
    // Clients check the host name; the server has one certificate and nothing to select.
    httpConfig.addCustomizer(new SecureRequestCustomizer(/* sniHostCheck= */ false));
    SslContextFactory.Server tls = new SslContextFactory.Server();
    tls.setSslContext(credentials.getSslContext());
    return new ServerConnector(
        server,
        1,
        1,
        new SslConnectionFactory(tls, "http/1.1"),
        new HttpConnectionFactory(httpConfig));
  }

  private static void registerProbes(RoutesConfig routes, NodeAccess node) {
    routes.get("/healthz", context -> context.result(node.<String>query(_ -> "ok\n")));
    routes.get(
        "/readyz",
        context -> {
          requireReady(node.query(Analyzer::findUnverifiedReason));
          context.result("ready\n");
        });
    routes.before(
        "/api/*",
        context -> {
          if (!context.path().equals(CLUSTER_INIT_PATH)) {
            requireReady(node.query(Analyzer::findUnreadyReason));
          }
        });
  }

  private static void requireReady(Optional<String> reason) {
    if (reason.isPresent()) {
      throw new UnavailableException(reason.get());
    }
  }

  static void registerErrorHandlers(RoutesConfig routes) {
    routes.exception(
        InvalidInputException.class,
        (failure, context) -> sendError(context, HttpStatus.BAD_REQUEST.getCode(), failure));
    routes.exception(
        UploadBudget.ExceededException.class,
        (failure, context) ->
            sendError(
                context,
                (failure.isTemporary()
                        ? HttpStatus.SERVICE_UNAVAILABLE
                        : HttpStatus.CONTENT_TOO_LARGE)
                    .getCode(),
                failure));
    routes.exception(
        UnavailableException.class,
        (failure, context) ->
            sendError(
                context.header("Retry-After", "1"),
                HttpStatus.SERVICE_UNAVAILABLE.getCode(),
                failure));
    routes.exception(
        MethodNotAllowedResponse.class,
        (failure, context) ->
            sendError(
                context.header("Allow", String.join(", ", failure.getDetails().values())),
                failure.getStatus(),
                failure));
    routes.exception(
        HttpResponseException.class,
        (failure, context) -> sendError(context, failure.getStatus(), failure));
  }

  private static void sendError(Context context, int status, Exception failure) {
    Responses.sendJson(
        context.status(status), Map.of("error", String.valueOf(failure.getMessage())));
  }
}
