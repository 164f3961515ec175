package io.lineal.bench.fault;

import io.lineal.bench.report.Report;
import java.util.List;

/**
 * The result of a run with a fault.
 *
 * @param passed true if every figure is within its bounds
 * @param load the report of the traffic, whose limits are those of a healthy cluster
 */
public record FaultReport(boolean passed, String fault, List<Figure> figures, Report load) {
  public String formatText() {
    StringBuilder text = new StringBuilder();
    figures.forEach(figure -> text.append(figure.formatLine()).append('\n'));
    text.append("Errors of the load: ").append(load.errorsByCause()).append('\n');
    load.violations().forEach(violation -> text.append(violation).append('\n'));
    return text.append(fault).append(passed ? ": PASSED\n" : ": FAILED\n").toString();
  }
}
