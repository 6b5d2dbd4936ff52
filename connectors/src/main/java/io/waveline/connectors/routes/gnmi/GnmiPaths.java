package io.waveline.connectors.routes.gnmi;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses paths such as {@code /a/list[key=value]/leaf}. */
final class GnmiPaths {
  private static final Pattern ELEMENT =
      Pattern.compile("/([\\w:.-]+)(?:\\[([\\w-]+)=([^\\]]+)])?");

  private GnmiPaths() {}

  static boolean isValidPath(String text) {
    return ELEMENT.matcher(text).replaceAll("").isEmpty();
  }

  static Gnmi.Path parsePath(String text) {
    Gnmi.Path.Builder path = Gnmi.Path.newBuilder();
    for (Matcher matcher = ELEMENT.matcher(text); matcher.find(); ) {
      Gnmi.PathElem.Builder element = path.addElemBuilder().setName(matcher.group(1));
      if (matcher.group(2) != null) {
        element.putKey(matcher.group(2), matcher.group(3));
      }
    }
    return path.build();
  }
}
