// Polls /status and shows it.
import { element, find, setText, showRows } from "./dom.js";
import { LAGGING_MS, NOT_HEARD, edgeFindings, isSlow, judgeCities, judgeIntakes, networkFindings, voters } from "./judge.js";
import { createMap } from "./map.js";
import { createTable, lag, summary } from "./table.js";
import { count, counted, duration } from "./text.js";

const POLL_MS = 1000;
const PATIENCE_MS = 4000;
const SERVERS_SHOWN = 200;
const MOST_SERVERS_LISTED = 10_000;
const NOT_KNOWN = ["not known", "unknown"];

const drawMap = createMap(find("#map"));
const showTable = createTable(citiesWithServer);
let previous;
let answeredAt;

const withChildren = (tag, ...children) => () => element(tag, {}, ...children.map((child) => element(child, {})));

function showTotals(totals) {
  showRows(find("#totals"), totals.map(([name, value, tone]) => [name, tone, name, value]), withChildren("div", "dt", "dd"));
}

function showFindings(findings) {
  const rows = findings.map(({ tone, who, text }, index) => [index, tone, who, text]);
  showRows(find("#findings"), rows, withChildren("li", "b", "span"));
}

function purgeRate(node) {
  const [before, now] = [previous, { purges: node.counters.purges_received, at: performance.now() }];
  previous = now;
  return before?.purges <= now.purges ? count(((now.purges - before.purges) * 1000) / (now.at - before.at)) : "–";
}

function showNetwork(status) {
  const { node } = status.intake;
  const intakes = judgeIntakes(status);
  const places = judgeCities(status.intake);
  const cities = places.filter((city) => city.servers > 0);
  showFindings(networkFindings(status, intakes, cities));
  showTable(cities);
  drawMap(places.map((city) => ({ ...city, summary: summary(city), intake: intakes.find((it) => it.city === city.name) })));

  const line = ({ tone, city, state, address, epoch, table_version }, index) =>
    [index, tone, city, state, `${address}, epoch ${epoch}, v${table_version}`];
  showRows(find("#intakes ul"), intakes.map(line), withChildren("li", "b", "span", "small"));

  const total = (value) => cities.reduce((sum, city) => sum + value(city), 0);
  const [servers, confirmed] = [total((city) => city.servers), total((city) => (city.tone === "unknown" ? 0 : city.confirmed))];
  const unknown = total((city) => (city.tone === "unknown" ? city.servers : 0));
  const lags = cities.filter((city) => city.hasLag).map((city) => city.lag_ms);
  const voting = voters(intakes);
  const up = status.intake.is_table_frozen ? 0 : voting.filter((intake) => intake.tone === "good").length;
  const accepting = [`${up} / ${voting.length}`, up < voting.length && (2 * up > voting.length ? "warn" : "bad")];
  showTotals([
    ["Serving from cache", ...(unknown < servers ? [`${count(confirmed)} / ${count(servers - unknown)}`, confirmed < servers && cities[0].tone] : NOT_KNOWN)],
    ...(unknown ? [["Servers not known here", count(unknown), "unknown"]] : []),
    ["Intakes accepting", ...((isSlow(status.intake) && up > 0) || voting.some((intake) => intake.tone === "unknown") ? NOT_KNOWN : accepting)],
    ["Purges a second", purgeRate(node)],
    ["Worst lag of those heard", ...(lags.length ? [lag(Math.max(...lags)), Math.max(...lags) >= LAGGING_MS && "warn"] : NOT_KNOWN)],
    ["Publishers' version", String(node.table_version)],
  ]);
}

function showEdge(status) {
  const { edge } = status;
  showFindings(edgeFindings(status));
  showTotals([
    ["Part in its city", edge.role],
    ["Age of confirmation", edge.confirmation_age_ms === null ? "none" : duration(edge.confirmation_age_ms)],
    ["Purges a second", purgeRate(edge)],
    ["Frames repaired", count(edge.counters.frames_repaired)],
    ["Publishers' version", String(edge.table_version)],
  ]);
}

function show(status) {
  const node = `${status.intake ? "intake" : `edge ${status.name}`} in ${status.city}`;
  document.title = `Larkspur: ${node}`;
  setText(find("#viewpoint"), `as seen by the ${node}, at ${status.address}, version ${status.version}`);
  for (const panel of document.querySelectorAll(".panel")) panel.hidden = !status.intake;
  (status.intake ? showNetwork : showEdge)(status);
}

const ask = (path) => fetch(path, { signal: AbortSignal.timeout(PATIENCE_MS) }).then((reply) => reply.json()).catch(() => null);

/** The status names only servers that are in trouble, so the rest must be asked for. */
async function citiesWithServer(name) {
  const page = await ask(`servers?${new URLSearchParams({ limit: MOST_SERVERS_LISTED, name })}`);
  return page?.servers.map((server) => server.city) ?? [];
}

async function showServers() {
  const query = new URLSearchParams({ limit: SERVERS_SHOWN, name: find("#servers input").value.trim() });
  const page = find("#servers").open && (await ask(`servers?${query}`));
  if (!page) return;
  const row = ({ name, city, address, state, may_be_well, observes, version, draining, lag_ms, silent_ms }) => {
    const tone = draining ? "note" : may_be_well ? "unknown" : state === "serving" ? "good" : "bad";
    const progress = lag_ms === null ? `silent ${duration(silent_ms)}` : `lag ${lag(lag_ms)}`;
    const states = [may_be_well ? NOT_HEARD : state.replace("_", " "), observes && state !== "observing" && "observing", draining && "draining"];
    return [name, tone, name, states.filter(Boolean).join(", "), `${city}, ${address}, version ${version}, ${progress}`];
  };
  showRows(find("#servers ul"), page.servers.map(row), withChildren("li", "b", "span", "small"));
  setText(find("#servers > small"), `${page.next ? `The first ${SERVERS_SHOWN} of ` : ""}${counted(page.total, "server")}`);
}

async function poll() {
  const [status] = await Promise.all([ask("status"), showServers()]);
  setTimeout(poll, POLL_MS);
  document.body.classList.toggle("stale", !status);
  find("#silence").hidden = Boolean(status);
  if (status) {
    answeredAt = new Date();
    show(status);
  } else {
    showFindings([]);
    setText(find("#silence"), `This node does not answer.${answeredAt ? ` These figures are from ${answeredAt.toLocaleTimeString()}.` : ""}`);
  }
}

find("#servers").ontoggle = showServers;
poll();
