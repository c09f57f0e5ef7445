// Renders one or two reports. Text enters the page only as text nodes, never as markup.
"use strict";

const reports = JSON.parse(document.getElementById("reports").textContent);

const CHART_TITLES = {
  clients: "Callable clients: running, signed in, and attached",
  call_failures: "Call failures per second, by cause",
  calls: "Calls per second",
  pool_size: "Pool size",
  pool_load: "Primary clients per supernode",
  directory_attempts: "Directory load, per second",
  supernode_uplink: "Supernode uplink, kbit/s",
};
const CAUSE_TITLES = {
  failed_calls: "Failed calls",
  dropped_calls: "Dropped calls",
  slowest_starts: "Slowest 1% of starts",
  slowest_orphans: "Slowest 1% of orphan recoveries",
  longest_audio_gaps: "Longest 1% of audio gaps",
  slowest_presence: "Slowest 1% of presence changes",
  supernode_exits: "Overload exits and failed promotions",
};
const COLORS = ["#2f7ed8", "#e69f00", "#009e73", "#d55e00", "#cc79a7", "#56b4e9", "#8d6e63"];
const CHART = { width: 850, height: 190, left: 64, right: 20, top: 18, bottom: 22 };
const CAUSE_ROWS_MAX = 15;

function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children.flat(Infinity));
  return element;
}

function createElement(tag, attributes, ...children) {
  return fillElement(document.createElement(tag), attributes, children);
}

function createShape(tag, attributes, ...children) {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tag);
  return fillElement(shape, attributes, children);
}

function createLabel(className, text) {
  return createElement("span", { class: className }, text);
}

function createTable(headings, rows) {
  if (rows.length === 0) return createLabel("muted", "None.");
  const createRow = (tag, cells) =>
    createElement("tr", {}, cells.map((cell) => createElement(tag, {}, cell)));
  return createElement("table", {}, createRow("th", headings),
                       rows.map((cells) => createRow("td", cells)));
}

function formatNumber(value) {
  const digits = value >= 1000 ? { maximumFractionDigits: 0 } : { maximumSignificantDigits: 4 };
  return value.toLocaleString("en-US", digits);
}

function formatQuantity(value, unit) {
  if (value === null) return "infinite";
  if (unit === "share") return `${formatNumber(100 * value)}%`;
  return formatNumber(value) + (unit === "seconds" ? " s" : "");
}

function formatMetric(report, name) {
  if (report.samples[name] === 0) return "no sample";
  return formatQuantity(report.metrics[name], report.units[name]);
}

function renderExamples(title, examples) {
  if (examples.length === 0) return title;
  const items = examples.map(({ time, device, user, description }) =>
    createElement("li", {},
                  `${time.toFixed(3)} s, device ${device}, user ${user}: ${description}`));
  return createElement("details", {}, createElement("summary", {}, title),
                       createElement("ul", {}, items));
}

function renderHeading(report) {
  const { name, seed, online, duration, policy } = report.scenario;
  const { calls_connected: connected, calls_with_sampled_media: sampled } = report.counters;
  const hosts = report.host_count === 1 ? "one host" : `${report.host_count} hosts`;
  const runner = report.runner === "simulate" ? "Simulated" : `Real processes on ${hosts}`;
  const notes = [`${runner}: ${formatNumber(online)} clients for ${formatNumber(duration)} s, ` +
                 `${policy} policy, seed ${seed}.`];
  if (sampled < connected) {
    notes.push(`Media was sampled: ${formatNumber(sampled)} of ${formatNumber(connected)} ` +
               "connected calls carried audio throughout.");
  }
  return [
    createElement("h1", {}, `${name}: `, createLabel(report.verdict, report.verdict.toUpperCase())),
    createElement("p", {}, `Call failure rate: ${formatMetric(report, "call_failure_rate")}`),
    notes.map((note) => createElement("p", { class: "muted" }, note)),
    report.invalid_reasons.map((reason) =>
      createElement("p", { class: "invalid" }, `Invalid run: ${reason}`)),
  ];
}

function renderPromiseVerdict({ judged, violations, checked }) {
  if (!judged) return createLabel("muted", "not judged");
  if (violations > 0) return createLabel("fail", "broken");
  return checked > 0 ? createLabel("pass", "kept") : createLabel("muted", "not exercised");
}

function renderPromises(report) {
  const rows = Object.entries(report.promises).map(([id, promise]) => [
    renderExamples(id, promise.examples), renderPromiseVerdict(promise),
    ...[promise.checked, promise.violations, promise.unordered].map(formatNumber)]);
  return createTable(["Promise", "Verdict", "Checked", "Violations", "Unordered"], rows);
}

function renderExpectations(report) {
  const rows = Object.values(report.expectations).map(({ metric, relation, bound, met }) => [
    metric, met ? createLabel("pass", "met") : createLabel("fail", "missed"),
    formatMetric(report, metric), `${relation} ${formatQuantity(bound, report.units[metric])}`]);
  return createTable(["Metric", "Verdict", "Value", "Bound"], rows);
}

function renderMetrics(report) {
  const rows = Object.keys(report.metrics).map((name) =>
    [name, formatMetric(report, name), formatNumber(report.samples[name])]);
  return createTable(["Metric", "Value", "Samples"], rows);
}

function renderCauses(groups) {
  const rows = groups.slice(0, CAUSE_ROWS_MAX).map((group) => [
    formatNumber(group.count),
    renderExamples(group.outcome + (group.conditions && `: ${group.conditions}`), group.examples),
    Object.entries(group.nat).filter(([, count]) => count > 0)
      .map(([nat, count]) => `${nat}\u00a0${formatNumber(count)}`).join(", ")]);
  const omitted = groups.length - rows.length;
  return [createTable(["Count", "Cause", "NAT class"], rows),
          omitted > 0 ? createLabel("muted", `report.json has ${omitted} smaller groups.`) : []];
}

function renderEvents(report) {
  const rows = report.timeline.events.map(({ at, duration, label }, index) =>
    [String(index + 1), label, `${formatNumber(at)} s`, `${formatNumber(duration)} s`]);
  return createTable(["Mark", "Event", "At", "For"], rows);
}

function renderDetails(report) {
  const rows = Object.entries(report.counters).map(([name, count]) => [name, formatNumber(count)]);
  return [["Counters", createTable(["Counter", "Value"], rows)],
          ["Scenario", createElement("pre", {}, report.scenario.toml)]]
    .map(([title, body]) =>
      createElement("details", {}, createElement("summary", {}, title), body));
}

/** Returns round values from 0 to at least `maximum`, in at most `count` steps. */
function computeTicks(maximum, count) {
  const magnitude = 10 ** Math.floor(Math.log10(maximum / count));
  const step =
    magnitude * ([1, 2, 5].find((factor) => factor * magnitude * count >= maximum) ?? 10);
  return Array.from({ length: Math.ceil(maximum / step) + 1 }, (_, index) => index * step);
}

/** All runs share the axes of a chart, so that they can be compared by eye. */
function computeAxes(chartName) {
  const values =
    reports.flatMap((report) => Object.values(report.timeline.charts[chartName]).flat());
  const duration = Math.max(...reports.map((report) => report.scenario.duration));
  const valueTicks = computeTicks(Math.max(0, ...values) || 1, 5);
  const { width, height, left, right, top, bottom } = CHART;
  return {
    duration,
    valueTicks,
    timeTicks: computeTicks(duration, 10).filter((time) => time <= duration),
    getX: (time) => left + (width - left - right) * Math.min(time / duration, 1),
    getY: (value) => height - bottom - (height - top - bottom) * value / valueTicks.at(-1),
  };
}

function createVerticalLine(className, x) {
  return createShape("line", { class: className, x1: x, x2: x, y1: CHART.top,
                               y2: CHART.height - CHART.bottom });
}

function renderChartBackground(events, { duration, valueTicks, timeTicks, getX, getY }) {
  const createText = (x, y, anchor, text) =>
    createShape("text", { x, y, "text-anchor": anchor }, text);
  return [
    valueTicks.map((value) => [
      createShape("line", { class: "grid", x1: getX(0), x2: getX(duration), y1: getY(value),
                            y2: getY(value) }),
      createText(getX(0) - 6, getY(value) + 4, "end", formatNumber(value))]),
    timeTicks.map((time) =>
      createText(getX(time), getY(0) + 16, "middle", `${formatNumber(time)} s`)),
    events.map((event, index) => [
      createShape("rect", { class: "event-span", x: getX(event.at), y: CHART.top,
                            width: getX(event.at + event.duration) - getX(event.at),
                            height: getY(0) - CHART.top }),
      createVerticalLine("event-start", getX(event.at)),
      createText(getX(event.at), CHART.top - 5, "middle",
                 [String(index + 1), createShape("title", {}, event.label)])]),
  ];
}

function renderChart(report, chartName) {
  const { step, events, charts } = report.timeline;
  const axes = computeAxes(chartName);
  const names = [...new Set(reports.flatMap((run) => Object.keys(run.timeline.charts[chartName])))];
  const series = Object.entries(charts[chartName])
    .filter(([, values]) => values.some((value) => value > 0))
    .map(([name, values]) => ({ name: name.replaceAll("_", " "), values,
                                color: COLORS[names.indexOf(name) % COLORS.length] }));
  const lines = series.map(({ values, color }) => {
    const points =
      values.map((value, index) => [axes.getX((index + 0.5) * step), axes.getY(value)]);
    return createShape("polyline", { class: "series", stroke: color, points: points.join(" ") });
  });
  const cursor = createShape("g", {});
  const chart = createShape("svg", { viewBox: `0 0 ${CHART.width} ${CHART.height}`, role: "img",
                                     "aria-label": CHART_TITLES[chartName] },
                            renderChartBackground(events, axes), lines, cursor);
  const legend = createElement("div", { class: "legend" });
  const showValues = (index) => {
    const hasPoint = series[0]?.values[index] !== undefined;
    cursor.replaceChildren(
      hasPoint ? createVerticalLine("cursor", axes.getX((index + 0.5) * step)) : "");
    legend.replaceChildren(
      ...series.map(({ name, values, color }) =>
        createElement("span", {}, createElement("i", { style: `background: ${color}` }),
                      hasPoint ? `${name}: ${formatNumber(values[index])}` : name)),
      createLabel("muted", hasPoint ? `at ${index * step} s` : series.length ? "" : "None."));
  };
  chart.addEventListener("pointermove", (event) => {
    const bounds = chart.getBoundingClientRect();
    const x = (event.clientX - bounds.left) * CHART.width / bounds.width;
    const share = (x - axes.getX(0)) / (axes.getX(axes.duration) - axes.getX(0));
    showValues(Math.floor(share * axes.duration / step));
  });
  chart.addEventListener("pointerleave", () => showValues(-1));
  showValues(-1);
  return [chart, legend];
}

function renderPage() {
  const renderRuns = (render) => createElement(
    "div", { class: "runs" }, reports.map((report) => createElement("div", {}, render(report))));
  const renderSection = (tag, title, render) => [createElement(tag, {}, title), renderRuns(render)];
  document.title =
    reports.map((report) => `${report.scenario.name}: ${report.verdict}`).join(" | ");
  fillElement(document.querySelector("main"), { style: `--run-count: ${reports.length}` }, [
    renderRuns(renderHeading),
    renderSection("h2", "Promises", renderPromises),
    renderSection("h2", "Expectations", renderExpectations),
    renderSection("h2", "Timelines", renderEvents),
    Object.entries(CHART_TITLES).map(([name, title]) =>
      renderSection("h3", title, (report) => renderChart(report, name))),
    createElement("h2", {}, "Causes"),
    Object.entries(CAUSE_TITLES).map(([name, title]) =>
      renderSection("h3", title, (report) => renderCauses(report.causes[name]))),
    renderSection("h2", "Metrics", renderMetrics),
    renderSection("h2", "Details", renderDetails),
  ]);
}

renderPage();
