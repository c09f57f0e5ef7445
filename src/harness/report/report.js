// Renders one or two reports. It uses elements.js and charts.js.
"use strict";

const reports = JSON.parse(document.getElementById("reports").textContent);

const PROMISE_DESCRIPTIONS = {
  durability: "No acknowledged change is lost",
  sign_in_deadline: "Each sign-in gets an answer in 5 s",
  single_session: "One session per user; the newest login wins",
  no_stale_ring: "A replaced session never rings",
  call_continuity: "Calls between signed-in users continue",
  storm_recovery: "95% of restarted clients sign in within 10 min",
  presence_lag: "Presence lags by at most 60 s",
};
const CAUSE_TITLES = {
  failed_calls: "Failed calls",
  dropped_calls: "Dropped calls",
  impaired_audio: "Impaired seconds of audio",
  slowest_starts: "Slowest 1% of starts",
  slowest_orphans: "Slowest 1% of orphan recoveries",
  longest_audio_gaps: "Longest 1% of audio gaps",
  slowest_presence: "Slowest 1% of presence changes",
  supernode_exits: "Overload exits and failed promotions",
};
const CAUSE_ROWS_MAX = 15;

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

function renderTitle({ scenario, verdict }) {
  const hasTwoPolicies = reports.some((other) => other.scenario.policy !== scenario.policy);
  const name = hasTwoPolicies ? `${scenario.name}, ${scenario.policy} policy` : scenario.name;
  return createElement("h1", {}, `${name}: `, createLabel(verdict, verdict.toUpperCase()));
}

function formatFailedCalls(report) {
  const callCount = report.samples.call_failure_rate;
  const failedCount = Math.round(callCount * report.metrics.call_failure_rate);
  return `Call failure rate: ${formatMetric(report, "call_failure_rate")} ` +
         `(${formatNumber(failedCount)} of ${formatNumber(callCount)})`;
}

function renderFailures({ promises, expectations }) {
  const listKeys = (object, predicate) => Object.keys(object).filter((key) => predicate(object[key]));
  return [["Broken", listKeys(promises, ({ judged, violations }) => judged && violations > 0)],
          ["Missed", listKeys(expectations, ({ met }) => !met)]]
    .filter(([, keys]) => keys.length > 0)
    .map(([label, keys]) => createElement("p", { class: "fail" }, `${label}: ${keys.join(", ")}`));
}

function renderSummary(report) {
  const { seed, online, duration, policy } = report.scenario;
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
    createElement("p", {}, formatFailedCalls(report)),
    renderFailures(report),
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
    renderExamples([id, createLabel("description", PROMISE_DESCRIPTIONS[id])], promise.examples),
    renderPromiseVerdict(promise), formatNumber(promise.checked), formatNumber(promise.violations)]);
  const notes = Object.entries(report.promises).filter(([, { unordered }]) => unordered > 0)
    .map(([id, { unordered }]) =>
      `${id}: the hosts' clock error leaves ${formatNumber(unordered)} cases undecided.`);
  const reasons = Object.values(report.promises).map((promise) => promise.not_judged_reason);
  notes.push(...[...new Set(reasons)].filter(Boolean).map((reason) => `Not judged: ${reason}.`));
  return [createTable(["Promise", "Verdict", "Checked", "Violations"], rows),
          notes.map((note) => createElement("p", { class: "muted" }, note))];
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
  const rows = listMarkedEvents(report).map(({ mark, at, duration, label }) =>
    [mark, label, `${formatNumber(at)} s`, `${formatNumber(duration)} s`]);
  return createTable(["Mark", "Event", "At", "For"], rows);
}

function renderDetails(report) {
  const rows = Object.entries(report.counters).map(([name, count]) => [name, formatNumber(count)]);
  return [["Counters", createTable(["Counter", "Value"], rows)],
          ["Scenario", createElement("pre", {}, report.scenario.toml)]]
    .map(([title, body]) =>
      createElement("details", {}, createElement("summary", {}, title), body));
}

function renderPage() {
  const renderRuns = (render) => createElement(
    "div", { class: "runs" }, reports.map((report) => createElement("div", {}, render(report))));
  const renderSection = (tag, title, render) => [createElement(tag, {}, title), renderRuns(render)];
  document.title =
    reports.map((report) => `${report.scenario.name}: ${report.verdict}`).join(" | ");
  fillElement(document.querySelector("main"), { style: `--run-count: ${reports.length}` }, [
    createElement("header", {}, renderRuns(renderTitle)),
    renderRuns(renderSummary),
    renderSection("h2", "Promises", renderPromises),
    renderSection("h2", "Expectations", renderExpectations),
    renderSection("h2", "Timelines", renderEvents),
    Object.entries(CHART_TITLES).map(([name, title]) =>
      renderSection("h3", title, (report) => renderChart(report, reports, name))),
    createElement("h2", {}, "Causes"),
    Object.entries(CAUSE_TITLES).map(([name, title]) =>
      renderSection("h3", title, (report) => renderCauses(report.causes[name]))),
    renderSection("h2", "Metrics", renderMetrics),
    renderSection("h2", "Details", renderDetails),
  ]);
}

renderPage();
