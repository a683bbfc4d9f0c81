// Polls /status and shows it. Names reach the page only as text nodes.
import { createMap } from "./map.js";

const POLL_MS = 1000;
const PATIENCE_MS = 4000;
// Lag includes the time that a city's report takes to come back, so a healthy city shows some.
const LAGGING_MS = 1500;
// Intakes do not follow lag past the staleness bound.
const LONGEST_LAG_MS = 10_000;
const LOSSY_PERCENT = 5;
const SILENT_MS = 3000;
const TONES = ["good", "warn", "bad"];

const find = (selector) => document.querySelector(selector);
const count = (number) => Math.round(number).toLocaleString("en");

function duration(ms) {
  if (ms < 1000) return `${ms} ms`;
  return ms < 120_000 ? `${(ms / 1000).toFixed(1)} s` : `${count(ms / 60_000)} min`;
}

const lag = (ms) => (ms >= LONGEST_LAG_MS ? "10 s +" : duration(ms));
// What a silent city last said of its links no longer holds.
const ifHeard = (text) => (city) => (city.silent_ms >= SILENT_MS ? "–" : text(city));

function element(tag, properties, ...children) {
  const node = Object.assign(document.createElement(tag), properties);
  node.append(...children);
  return node;
}

// Each has a heading, its text for a city, and a number by which the worst sort first.
const COLUMNS = [
  ["City", (city) => city.name, () => 0],
  ["State", (city) => city.state, (city) => TONES.indexOf(city.tone) * 1e9 + city.servers],
  ["Confirmed", (city) => `${city.confirmed} / ${city.servers}`, (city) => city.servers - city.confirmed],
  ["Barred", (city) => count(city.barred), (city) => city.barred],
  ["Lag", (city) => lag(city.lag_ms), (city) => city.lag_ms],
  ["Loss", ifHeard((city) => `${city.loss_percent.toFixed(1)}%`), (city) => city.loss_percent],
  ["Repairs/s", ifHeard((city) => count(city.repaired_frames_per_s)), (city) => city.repaired_frames_per_s],
  ["Last heard", (city) => duration(city.silent_ms), (city) => city.silent_ms],
];

function judgeCity(city) {
  if (city.silent_ms >= SILENT_MS) return { tone: "bad", state: "out of touch" };
  if (city.barred > 0) return { tone: "bad", state: "servers barred" };
  if (city.confirmed < city.servers) return { tone: "warn", state: "not all confirmed" };
  if (city.lag_ms >= LAGGING_MS) return { tone: "warn", state: "lagging" };
  if (city.loss_percent >= LOSSY_PERCENT) return { tone: "warn", state: "lossy" };
  return { tone: "good", state: "up to date" };
}

function judgeIntake(peer) {
  if (peer.silent_ms === null) return { tone: "bad", state: "never heard" };
  if (peer.silent_ms >= SILENT_MS) return { tone: "bad", state: `silent ${duration(peer.silent_ms)}` };
  return peer.recovered ? { tone: "good", state: "up" } : { tone: "warn", state: "recovering" };
}

const drawCities = createMap(find("#map"));
let sortColumn = COLUMNS[1];
let servedCities = [];
let previous;

function showTable() {
  const badness = sortColumn[2];
  const sorted = servedCities.toSorted((a, b) => badness(b) - badness(a) || a.name.localeCompare(b.name));
  const row = (city) => COLUMNS.map(([, text], index) => element(index ? "td" : "th", {}, text(city)));
  find("tbody").replaceChildren(...sorted.map((city) => element("tr", { className: city.tone }, ...row(city))));
  COLUMNS.forEach((column, index) => {
    find("thead tr").children[index].ariaSort = column === sortColumn ? "other" : null;
  });
}

function showTotals(totals) {
  const card = ([name, value, tone]) =>
    element("div", {}, element("dt", {}, name), element("dd", { className: tone || "" }, value));
  find("#totals").replaceChildren(...totals.map(card));
}

function showVerdict(tone, text) {
  Object.assign(find("#verdict"), { className: tone, textContent: text });
}

function purgeRate(node) {
  const [before, now] = [previous, { purges: node.counters.purges_received, at: performance.now() }];
  previous = now;
  return before?.purges <= now.purges ? count(((now.purges - before.purges) * 1000) / (now.at - before.at)) : "–";
}

function showNetwork(status) {
  const { node, intakes: peers, cities: reported } = status.intake;
  const intakes = peers.map((peer, index) => ({ ...peer, ...judgeIntake(peer), city: status.intake_cities[index] }));
  const cities = reported.map((reports) => {
    const city = { ...reports, ...judgeCity(reports), intake: intakes.find((peer) => peer.city === reports.name) };
    return { ...city, summary: COLUMNS.map(([heading, text]) => `${heading}: ${text(city)}`).join("\n") };
  });
  servedCities = cities.filter((city) => city.servers > 0);
  drawCities(cities);
  showTable();

  const line = ({ tone, city, state, address, epoch }) =>
    element("li", { className: tone }, city, element("span", {}, state), element("small", {}, `${address}, epoch ${epoch}`));
  find("#intakes ul").replaceChildren(...intakes.map(line));

  const sum = (field) => cities.reduce((total, city) => total + city[field], 0);
  const [servers, confirmed, barred] = ["servers", "confirmed", "barred"].map(sum);
  const worstLag = Math.max(0, ...servedCities.map((city) => city.lag_ms));
  const up = intakes.filter((intake) => intake.tone === "good").length;
  showTotals([
    ["Servers confirmed", `${count(confirmed)} / ${count(servers)}`, confirmed < servers && "warn"],
    ["Servers barred", count(barred), barred > 0 && "bad"],
    ["Intakes up", `${up} / ${intakes.length}`, up < intakes.length && (2 * up > intakes.length ? "warn" : "bad")],
    ["Purges a second", purgeRate(node)],
    ["Worst lag", lag(worstLag), worstLag >= LAGGING_MS && "warn"],
    ["Frames repaired a second", count(sum("repaired_frames_per_s"))],
  ]);

  const troubled = servedCities.filter((city) => city.tone !== "good").length;
  if (troubled > 0) return ["warn", `Accepting purges; ${troubled} of ${servedCities.length} cities need a look`];
  return up < intakes.length ? ["warn", "Accepting purges; not every intake is up"] : ["good", "Accepting purges"];
}

function showEdge(edge) {
  showTotals([
    ["Part in its city", edge.role],
    ["Age of confirmation", edge.confirmation_age_ms === null ? "none" : duration(edge.confirmation_age_ms)],
    ["Purges a second", purgeRate(edge)],
    ["Frames repaired", count(edge.counters.frames_repaired)],
  ]);
  return ["good", "Confirmed. The map is on each intake's admin port"];
}

function show(status) {
  const role = status.intake ? "intake" : "edge";
  document.title = `Larkspur: ${status.city}`;
  find("#viewpoint").textContent = `as seen by the ${role} in ${status.city}, version ${status.version}`;
  for (const panel of document.querySelectorAll(".panel")) panel.hidden = !status.intake;
  const verdict = status.intake ? showNetwork(status) : showEdge(status.edge);
  if (status.trouble) showVerdict("bad", `Not ready: ${status.trouble}`);
  else if (status.publishers_lost_after !== null)
    showVerdict("bad", "Changes to the publishers may be lost: see larkspur status");
  else if (status.reload_errors.length) showVerdict("warn", `Not reloaded: ${status.reload_errors[0]}`);
  else showVerdict(...verdict);
}

async function poll() {
  const status = await fetch("status", { signal: AbortSignal.timeout(PATIENCE_MS) })
    .then((reply) => reply.json())
    .catch(() => null);
  setTimeout(poll, POLL_MS);
  find("main").classList.toggle("stale", !status);
  if (status) show(status);
  else showVerdict("bad", "This node does not answer, so these figures are old");
}

for (const column of COLUMNS) {
  const onclick = () => {
    sortColumn = column;
    showTable();
  };
  find("thead tr").append(element("th", {}, element("button", { onclick }, column[0])));
}
poll();
