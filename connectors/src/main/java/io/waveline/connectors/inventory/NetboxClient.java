package io.waveline.connectors.inventory;

import io.waveline.connectors.ConcurrentRequests;
import io.waveline.connectors.JsonApi;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Reads whole lists from NetBox's REST API. It pages by id, since an offset skips an object when an
 * earlier one is deleted meanwhile, and reads several ranges of ids at once.
 */
final class NetboxClient implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final int PAGE_SIZE = 1000;
  private static final int ATTEMPT_COUNT = 3;
  private static final Duration RETRY_DELAY = Duration.ofMillis(500);

  /** Ids are uneven, so more ranges than connections balance the work. */
  private static final int RANGES_PER_CONNECTION = 4;

  record Page(@Nullable String next, @Nullable List<JsonNode> results) {}

  private final JsonApi api;
  private final int concurrency;

  NetboxClient(NetboxConfig config, Path configFile) throws IOException {
    api =
        new JsonApi(
            config,
            configFile,
            token -> (token.startsWith("nbt_") ? "Bearer " : "Token ") + token,
            TIMEOUT);
    concurrency = config.resolveConcurrency();
  }

  /**
   * Returns the objects of {@code path} in the order of their ids. {@code fields} must include
   * "id".
   */
  <T> List<T> listObjects(
      String path,
      List<Map.Entry<String, String>> filters,
      String fields,
      Function<JsonNode, T> parser)
      throws IOException {
    List<JsonNode> last =
        requireResults(
            path,
            fetchPage(path, filters, Map.of("ordering", "-id", "limit", "1", "fields", "id")));
    long maxId = last.isEmpty() ? 0 : last.getFirst().path("id").asLong();
    long rangeSize =
        Math.max(PAGE_SIZE, Math.ceilDiv(maxId, (long) RANGES_PER_CONNECTION * concurrency));
    List<Long> starts =
        LongStream.iterate(0, id -> id < maxId, id -> id + rangeSize).boxed().toList();
    return ConcurrentRequests.sendAll(
            starts,
            concurrency,
            start -> {
              List<T> objects = new ArrayList<>();
              for (long afterId = start; ; ) {
                Page page =
                    fetchPage(
                        path,
                        filters,
                        Map.of(
                            "ordering",
                            "id",
                            "limit",
                            Integer.toString(PAGE_SIZE),
                            "fields",
                            fields,
                            "id__gt",
                            Long.toString(afterId),
                            "id__lte",
                            Long.toString(start + rangeSize)));
                List<JsonNode> results = requireResults(path, page);
                for (JsonNode object : results) {
                  long id = object.path("id").asLong();
                  if (id <= afterId) {
                    throw new IOException(
                        path
                            + ": id "
                            + id
                            + " follows "
                            + afterId
                            + ", so NetBox ignored id__gt or ordering");
                  }
                  afterId = id;
                  objects.add(parser.apply(object));
                }
                if (page.next() == null || results.isEmpty()) {
                  return objects;
                }
              }
            })
        .stream()
        .flatMap(List::stream)
        .toList();
  }

  @Override
  public void close() {
    api.close();
  }

  private static List<JsonNode> requireResults(String path, Page page) throws IOException {
    if (page.results() == null) {
      throw new IOException(
          path + ": the response has no 'results'; url must be NetBox's base URL");
    }
    return page.results();
  }

  private Page fetchPage(
      String path, List<Map.Entry<String, String>> filters, Map<String, String> paging)
      throws IOException {
    List<Map.Entry<String, String>> parameters =
        Stream.concat(filters.stream(), paging.entrySet().stream()).toList();
    for (int attempt = 1; ; attempt++) {
      try {
        return api.get(path, parameters, Page.class);
      } catch (IOException failure) {
        if (attempt == ATTEMPT_COUNT || failure instanceof InterruptedIOException) {
          throw failure;
        }
        LockSupport.parkNanos(RETRY_DELAY.toNanos() * attempt);
      }
    }
  }
}
