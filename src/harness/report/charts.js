// The timelines of a report.
"use strict";

const CHART_TITLES = {
  clients: "Callable clients: running, signed in, and attached",
  call_failures: "Call failures per second, by cause",
  calls: "Calls per second",
  pool_size: "Pool size",
  pool_load: "Primary clients per supernode",
  directory_attempts: "Directory load, per second",
  supernode_uplink: "Supernode uplink, kbit/s",
};
const STACKED_CHART = "call_failures";
const COLORS = ["#2f7ed8", "#e69f00", "#009e73", "#d55e00", "#cc79a7", "#56b4e9", "#8d6e63"];
const CHART = { width: 720, height: 180, left: 64, right: 20, top: 18, bottom: 22 };
const LINE_WIDTH = 1.5;
/** Events that start closer together than this many chart units share one label. */
const MARK_SPACING_MIN = 36;

/** Returns round values from 0 to at least `maximum`, in at most `count` steps. */
function computeTicks(maximum, count) {
  const magnitude = 10 ** Math.floor(Math.log10(maximum / count));
  const step =
    magnitude * ([1, 2, 5].find((factor) => factor * magnitude * count >= maximum) ?? 10);
  return Array.from({ length: Math.ceil(maximum / step) + 1 }, (_, index) => index * step);
}

/** All runs share the axes of a chart, so that they can be compared by eye. */
function computeAxes(reports, chartName) {
  const values = reports.map((report) => Object.values(report.timeline.charts[chartName]))
    .flatMap((valueLists) => chartName === STACKED_CHART ? sumSeries(valueLists) : valueLists.flat());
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

/** Returns the events in order of time, each with the number that marks it in the charts. */
function listMarkedEvents(report) {
  return [...report.timeline.events].sort((left, right) => left.at - right.at)
    .map((event, index) => ({ ...event, mark: String(index + 1) }));
}

function groupAdjacentEvents(events, getX) {
  const groups = [];
  for (const event of events) {
    const group = groups.at(-1);
    if (group && getX(event.at) - getX(group[0].at) < MARK_SPACING_MIN) group.push(event);
    else groups.push([event]);
  }
  return groups;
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
    events.map((event) => [
      createShape("rect", { class: "event-span", x: getX(event.at), y: CHART.top,
                            width: getX(event.at + event.duration) - getX(event.at),
                            height: getY(0) - CHART.top }),
      createVerticalLine("event-start", getX(event.at))]),
    groupAdjacentEvents(events, getX).map((group) =>
      createText(getX(group[0].at) - 4, CHART.top - 5, "start", [
        group[0].mark + (group.length > 1 ? `\u2013${group.at(-1).mark}` : ""),
        createShape("title", {}, group.map((event) => event.label).join("\n"))])),
  ];
}

/** Each line is `widthStep` narrower than the one below it, so that equal series stay visible. */
function renderLines(series, step, { getX, getY }, widthStep) {
  return series.map(({ values, color }, seriesIndex) => createShape("polyline", {
    class: "series",
    stroke: color,
    "stroke-width": LINE_WIDTH + widthStep * (series.length - 1 - seriesIndex),
    points: values.map((value, index) => [getX((index + 0.5) * step), getY(value)]).join(" "),
  }));
}

function sumSeries(valueLists) {
  return (valueLists[0] ?? []).map((_, index) =>
    valueLists.reduce((sum, values) => sum + values[index], 0));
}

function renderStackedBars(series, step, { getX, getY }) {
  return series.map(({ values, color }, seriesIndex) => {
    const tops = sumSeries(series.slice(0, seriesIndex + 1).map((lower) => lower.values));
    return values.map((value, index) => value === 0 ? [] : createShape("rect", {
      fill: color, x: getX(index * step), y: getY(tops[index]),
      width: getX(step) - getX(0), height: getY(0) - getY(value),
    }));
  });
}

function renderChart(report, reports, chartName) {
  const { step, charts } = report.timeline;
  const axes = computeAxes(reports, chartName);
  const names = [...new Set(reports.flatMap((run) => Object.keys(run.timeline.charts[chartName])))];
  const series = Object.entries(charts[chartName])
    .filter(([, values]) => values.some((value) => value > 0))
    .map(([name, values]) => ({ name: name.replaceAll("_", " "), values,
                                color: COLORS[names.indexOf(name) % COLORS.length] }));
  const shapes = chartName === STACKED_CHART ? renderStackedBars(series, step, axes)
    : renderLines(series, step, axes, chartName === "clients" ? LINE_WIDTH : 0);
  const cursor = createShape("g", {});
  const chart = createShape("svg", { viewBox: `0 0 ${CHART.width} ${CHART.height}`, role: "img",
                                     "aria-label": CHART_TITLES[chartName] },
                            renderChartBackground(listMarkedEvents(report), axes), shapes, cursor);
  const legend = createElement("div", { class: "legend" });
  const showValues = (index) => {
    const hasPoint = series[0]?.values[index] !== undefined;
    cursor.replaceChildren(
      hasPoint ? createVerticalLine("cursor", axes.getX((index + 0.5) * step)) : "");
    legend.replaceChildren(
      ...series.map(({ name, values, color }) =>
        createElement("span", {}, createElement("i", { style: `background: ${color}` }),
                      hasPoint ? `${name}: ${formatNumber(values[index])}` : name)),
      createLabel("muted", hasPoint ? `at ${index * step} s` : series.length ? "" : "Always 0."));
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
