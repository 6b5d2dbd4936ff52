package io.waveline.evaluation.report;

import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;

/** A two-axis chart in SVG. All its text is written by this package, so none is escaped. */
final class Chart {
  private static final int WIDTH = 900;
  private static final int HEIGHT = 500;
  private static final int LEFT = 70;
  private static final int RIGHT = 640;
  private static final int TOP = 45;
  private static final int BOTTOM = 440;

  private final StringBuilder svg = new StringBuilder();
  private final Axis horizontal;
  private final Axis vertical;
  private int legendCount;

  record Point(double x, double y) {}

  /** The first and last ticks are the limits; values beyond them are drawn at them. */
  record Axis(String label, boolean isLogarithmic, int... ticks) {
    double getPosition(double value) {
      double first = scaleValue(ticks[0]);
      return Math.clamp(
          (scaleValue(value) - first) / (scaleValue(ticks[ticks.length - 1]) - first), 0, 1);
    }

    private double scaleValue(double value) {
      return isLogarithmic ? Math.log1p(value) : value;
    }
  }

  Chart(String title, Axis horizontal, Axis vertical) {
    this.horizontal = horizontal;
    this.vertical = vertical;
    addElement(
        "<svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 %d %d' font-family='sans-serif' font-size='13'>",
        WIDTH, HEIGHT);
    addElement(
        "<rect width='100%%' height='100%%' fill='white'/><text x='%d' y='26' font-size='16'>%s</text>",
        LEFT, title);
    for (int tick : horizontal.ticks) {
      addElement("<path d='M%.1f %dV%d' stroke='#e4e4e4'/>", getX(tick), TOP, BOTTOM);
      addElement(
          "<text x='%.1f' y='%d' text-anchor='middle'>%,d</text>", getX(tick), BOTTOM + 18, tick);
    }
    for (int tick : vertical.ticks) {
      addElement("<path d='M%d %.1fH%d' stroke='#e4e4e4'/>", LEFT, getY(tick), RIGHT);
      addElement(
          "<text x='%d' y='%.1f' text-anchor='end'>%,d</text>", LEFT - 6, getY(tick) + 4, tick);
    }
    addElement(
        "<text x='%d' y='%d' text-anchor='middle'>%s</text>",
        (LEFT + RIGHT) / 2, BOTTOM + 42, horizontal.label);
    addElement(
        "<text transform='translate(16 %d) rotate(-90)' text-anchor='middle'>%s</text>",
        (TOP + BOTTOM) / 2, vertical.label);
  }

  void addLine(String name, String color, boolean isDashed, List<Point> points) {
    String style =
        "fill='none' stroke-width='2' stroke='"
            + color
            + (isDashed ? "' stroke-dasharray='6 4'" : "'");
    String coordinates =
        points.stream()
            .map(point -> String.format(Locale.ROOT, "%.1f,%.1f", getX(point.x), getY(point.y)))
            .distinct()
            .collect(Collectors.joining(" "));
    addElement("<polyline points='%s' %s/>", coordinates, style);
    addElement("<path d='M%d %dh24' %s/>", RIGHT + 14, addLegendText(name), style);
  }

  void addPoints(String name, String color, double radius, List<Point> points) {
    addElement("<g fill='%s' fill-opacity='0.7'>", color);
    points.forEach(
        point ->
            addElement(
                "<circle cx='%.0f' cy='%.0f' r='%.1f'/>", getX(point.x), getY(point.y), radius));
    addElement("<circle cx='%d' cy='%d' r='4'/></g>", RIGHT + 26, addLegendText(name));
  }

  String finishSvg() {
    return svg + "</svg>\n";
  }

  private int addLegendText(String name) {
    int y = TOP + 10 + 22 * legendCount++;
    addElement(
        "<text x='%d' y='%d' fill='black' fill-opacity='1'>%s</text>", RIGHT + 44, y + 4, name);
    return y;
  }

  private double getX(double value) {
    return LEFT + (RIGHT - LEFT) * horizontal.getPosition(value);
  }

  private double getY(double value) {
    return BOTTOM - (BOTTOM - TOP) * vertical.getPosition(value);
  }

  @SuppressWarnings("AnnotateFormatMethod")
  private void addElement(String format, Object... arguments) {
    svg.append(String.format(Locale.ROOT, format, arguments)).append('\n');
  }
}
