package io.waveline.server.http;

import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import io.javalin.http.NotFoundResponse;
import io.waveline.consensus.Member;
import io.waveline.consensus.Membership;
import io.waveline.server.NodeAccess;
import java.io.InputStream;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The files of the web console. They are served while the node is not ready, to say why. */
final class ConsoleEndpoints {
  private static final Pattern FILE_NAME = Pattern.compile("[a-z-]+\\.(html|css|js)");
  private static final Map<String, String> MEDIA_TYPES =
      Map.of("html", "text/html", "css", "text/css", "js", "text/javascript");

  private static final int MAX_ANALYZER_COUNT = 6;

  private record OtherAnalyzer(int id, String zone, String httpUrl) {}

  private ConsoleEndpoints() {}

  static void register(RoutesConfig routes, NodeAccess node) {
    routes.get(
        "/console/analyzers",
        context -> {
          String scheme = context.scheme();
          Responses.sendJson(
              context,
              node.query(analyzer -> listOtherAnalyzers(analyzer.getControlLog(), scheme)));
        });
    routes.get("/", context -> sendFile(context, "index.html"));
    routes.get("/console/{file}", context -> sendFile(context, context.pathParam("file")));
  }

  /** Returns a few other members: one of each zone first, and live ones before others. */
  private static List<OtherAnalyzer> listOtherAnalyzers(Membership membership, String scheme) {
    Comparator<Member> aliveFirst =
        Comparator.comparing(member -> !membership.isProbablyAlive(member.id()));
    List<Member> others =
        membership.getMembers().stream()
            .filter(member -> member.id() != membership.getLocalMember().id())
            .sorted(aliveFirst)
            .toList();
    Map<String, Member> firstByZone = new LinkedHashMap<>();
    others.forEach(member -> firstByZone.putIfAbsent(member.zone(), member));
    return Stream.concat(firstByZone.values().stream(), others.stream())
        .distinct()
        .limit(MAX_ANALYZER_COUNT)
        .map(
            member ->
                new OtherAnalyzer(
                    member.id(), member.zone(), scheme + "://" + member.httpAddress()))
        .toList();
  }

  private static void sendFile(Context context, String fileName) {
    Matcher name = FILE_NAME.matcher(fileName);
    InputStream content =
        name.matches()
            ? ConsoleEndpoints.class.getResourceAsStream("/io/waveline/server/console/" + fileName)
            : null;
    if (content == null) {
      throw new NotFoundResponse("the console has no file '" + fileName + "'");
    }
    context.contentType(MEDIA_TYPES.get(name.group(1)) + "; charset=utf-8").result(content);
  }
}
