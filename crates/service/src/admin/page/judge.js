// What a node's /status means for readers and publishers.
import { counted, duration, names } from "./text.js";

/** From best to worst. */
const TONES = ["good", "note", "warn", "unknown", "bad"];
// Lag includes the time that a city's report takes to come back, so a healthy city shows some.
export const LAGGING_MS = 1500;
export const SILENT_MS = 3000;
// Under heavy loss a city is silent for seconds at a time. After this long it serves nothing from cache, whatever the cause.
const CUT_OFF_MS = 10_000;
// An intake refuses a purge that a majority has not saved by then.
const SAVE_TIMEOUT_MS = 2000;
const LOSSY_PERCENT = 5;
const BAD_SHARE_OUT = 0.25;

const CUT_OFF_AFTER_LOSS = "cut off after heavy loss";
const REFUSING = "refusing purges";
const LOSSY_AND_DOWN = "heavy loss, servers down";
const ASKING = "asking origins";
const UNCONFIRMED = "not confirmed";
const AGENT_STOPPED = "agent stopped";
export const NOT_HEARD = "not heard here";
// An intake cannot see whether an edge still holds its origin lease. The edge's own page can.
const OR_503 = "A built-in edge answers 503 instead once its origin lease is gone, as after an hour or a reboot: see its own page.";
/** The lines of /readyz that have words of their own here. Any other is shown as it is. */
const RETOLD = ["disk_failed", "receipts_held", "heavy_loss", "draining"];

/** What an edge may report of itself, worst first. With `isOut`, it does not count as serving from cache. */
const SYMPTOMS = {
  cache_unguarded: {
    state: "cache unguarded",
    tone: "bad",
    isOut: true,
    effect: "The cache does not consult the gate, so it serves purged pages, and no receipt is done",
  },
  cache_down: {
    state: "cache down",
    tone: "bad",
    isOut: true,
    effect: "The cache is stopped or frozen, so reads there fail",
  },
  cache_unseen: {
    state: "cache not seen",
    tone: "bad",
    isOut: true,
    effect: "No cache has opened the gate yet. If one runs, it lacks the module or permission",
  },
  cache_suspect: {
    state: "cache changing",
    tone: "warn",
    isOut: true,
    effect: "The cache is stopping or starting, or has lost its module",
  },
  bound_missed: {
    state: "tight bound missed lately",
    tone: "warn",
    effect: "Within the last 15 s, confirmations came too late for some publisher's own bound. Its reads go to the origin only while that lasts",
  },
  gate_short: {
    state: "gate short of memory",
    tone: "warn",
    effect: "The gate has no room for enough purges, so old copies are fetched again though nobody purged them",
  },
  observing_soon: {
    state: "about to observe",
    tone: "warn",
    effect: "The cache goes on enforcing until the intakes have heard",
  },
  observing: {
    state: "observing",
    tone: "warn",
    effect: "Purges do not reach the readers of the observed hosts, and no receipt speaks for them",
  },
};

const capital = (text) => text[0].toUpperCase() + text.slice(1);
const sum = (cities, value) => cities.reduce((total, city) => total + value(city), 0);
const ifOriginFails = (status) =>
  status.may_serve_stale
    ? "If the origin fails, publishers who chose serve-stale may get old pages, even purged ones, and others get errors."
    : "Nothing stale is served, so a read fails if the origin does.";
const observers = (city) => city.symptoms.observing?.length ?? 0;

/**
 * What readers get at `servers` that have no lease, of which `observing` may observe. Every such statement goes through
 * this, since nothing bars a cache that observes. `ifEnforcing` is what holds for the others.
 */
function withoutLease(servers, observing, ifEnforcing) {
  if (observing === 0) return ifEnforcing;
  const observed = "A cache that observes goes on serving its observed hosts as before, purged pages too.";
  return observing >= servers ? observed : `${observed} For hosts that are enforced: ${ifEnforcing}`;
}

const worstFirst = (a, b) => TONES.indexOf(b.tone) - TONES.indexOf(a.tone);

/** Servers whose readers get neither the cache nor the origin's pages, as far as is known. */
const withoutCache = (city) => sum(Object.entries(city.symptoms), ([name, servers]) => (SYMPTOMS[name].isOut ? servers.length : 0));

/** Only an intake that has been accepting purges for a while knows that a server which it cannot hear has no lease. */
const isInDoubt = (intake) => intake.state !== "accepting" || intake.may_miss_servers;

/** Servers that have been silent for longer than any lease, while their city was heard. */
const longSilent = (city) => Object.keys(city.silent).filter((name) => city.silent[name] - city.silent_ms >= CUT_OFF_MS);

/** Counts in their cities the servers that have left the intake's list. */
function withMissing({ cities, missing }) {
  const all = new Map(cities.map((city) => [city.name, { ...city, silent: { ...city.silent }, stopped: [] }]));
  const figures = ["servers", "draining", "live", "confirmed", "late", "table_version", "lag_ms", "loss_percent", "repaired_frames_per_s"];
  const zeros = Object.fromEntries(figures.map((figure) => [figure, 0]));
  for (const { name, city: home, location, silent_ms, has_agent_stopped, observes } of missing) {
    if (!all.has(home)) {
      all.set(home, { ...zeros, name: home, location, symptoms: {}, unguarded: [], silent: {}, stopped: [], silent_ms, isUnlisted: true });
    }
    const city = all.get(home);
    if (city.isUnlisted) city.silent_ms = Math.min(city.silent_ms, silent_ms);
    if (observes) city.symptoms = { ...city.symptoms, observing: [...(city.symptoms.observing ?? []), name] };
    if (has_agent_stopped) {
      city.stopped.push(name);
    } else {
      city.servers += 1;
      city.silent[name] = silent_ms;
    }
  }
  // In a city that is heard, the servers that count as down are the ones that are named.
  const withLive = (city) => (city.silent_ms < SILENT_MS ? { ...city, live: city.servers - Object.keys(city.silent).length } : city);
  return [...all.values()].map(withLive);
}

function judgeCity(city, intake) {
  const { servers, live, confirmed } = city;
  if (servers === 0 && city.stopped.length > 0) return ["warn", AGENT_STOPPED];
  if (servers === 0) return ["note", city.draining > 0 ? "draining" : "scaled to zero"];
  const symptom = Object.keys(SYMPTOMS).map((name) => city.symptoms[name] && SYMPTOMS[name]).find(Boolean);
  const isSilent = city.silent_ms >= SILENT_MS;
  if (isInDoubt(intake) && (isSilent || live < servers)) return ["unknown", NOT_HEARD];
  // A server's word that it holds a lease can be older than the lease's end, once nobody renews that.
  if (intake.state !== "accepting" && confirmed > 0 && !symptom?.isOut) return ["unknown", "not known here"];
  if (city.has_heavy_loss && !symptom?.isOut) {
    if (city.silent_ms >= CUT_OFF_MS) return ["bad", CUT_OFF_AFTER_LOSS];
    if (longSilent(city).length > 0) return [longSilent(city).length > BAD_SHARE_OUT * servers ? "bad" : "warn", LOSSY_AND_DOWN];
    // Its servers come and go, and so would any state that went by them.
    return ["warn", isSilent ? "heavy loss, or cut off" : "heavy loss"];
  }
  if (isSilent) return ["bad", "cut off or down"];
  const tone = servers - confirmed > BAD_SHARE_OUT * servers ? "bad" : "warn";
  if (symptom?.isOut) return [symptom.tone, symptom.state];
  if (confirmed < live) return [tone, observers(city) > 0 ? UNCONFIRMED : ASKING];
  if (live < servers) return [tone, "servers down"];
  if (symptom) return [symptom.tone, symptom.state];
  if (city.stopped.length > 0) return ["warn", AGENT_STOPPED];
  if (city.late > 0 || city.lag_ms >= LAGGING_MS || city.table_version < intake.table_done) return ["warn", "lagging"];
  return city.loss_percent >= LOSSY_PERCENT ? ["note", "lossy"] : ["good", "serving from cache"];
}

/** Worst first: by tone, then whole cities, then by how many servers are out. */
export function judgeCities(intake) {
  const judge = (city) => {
    const [tone, state] = judgeCity(city, intake);
    const isHeard = city.silent_ms < SILENT_MS && !city.isUnlisted;
    const confirmed = isHeard ? Math.min(city.confirmed, city.live - withoutCache(city)) : 0;
    // Lag is measured against saved purges, and an intake without a majority does not learn of new ones.
    const hasLag = isHeard && intake.state === "accepting";
    const [servers, down] = [city.servers + city.stopped.length, city.servers - city.live];
    return { ...city, tone, state, isHeard, hasLag, confirmed, servers, down, out: servers - confirmed };
  };
  const isWhole = (city) => Number(city.confirmed === 0);
  const order = (a, b) => worstFirst(a, b) || isWhole(b) - isWhole(a) || b.out - a.out || a.name.localeCompare(b.name);
  return withMissing(intake).map(judge).sort(order);
}

/** `isRefusing` is for the intake that serves the page, which knows of more reasons than a missing majority. */
function judgeIntake(peer, isRefusing) {
  if (peer.disk_failed) return { tone: "bad", state: "disk failed" };
  if (peer.standing !== "voting") {
    return { tone: "note", state: `${peer.standing}, ${judgeIntake({ ...peer, standing: "voting" }).state}` };
  }
  if (peer.silent_ms === null) return { tone: "bad", state: "never heard" };
  if (peer.silent_ms >= SILENT_MS) return { tone: "bad", state: `silent ${duration(peer.silent_ms)}` };
  if (peer.lacks_majority || (isRefusing && peer.recovered)) return { tone: "bad", state: REFUSING };
  return peer.recovered ? { tone: "good", state: "up" } : { tone: "warn", state: "recovering" };
}

/** Its confirmation is as old as a round trip to a majority, which every purge needs too. */
const hasSlowLinks = (intake) => intake.state === "accepting" && intake.node.confirmation_age_ms >= SAVE_TIMEOUT_MS;

/** Purges time out here although the other intakes answer. Whether they do there too, only those can tell. */
export const isSlow = (intake) => hasSlowLinks(intake) || (intake.state === "accepting" && intake.is_timing_out);

/** An intake that is out of the majority cannot tell whether those that it does not hear are accepting purges. */
export function judgeIntakes({ intake, address, ready }) {
  return intake.intakes.filter((peer) => peer.standing !== "removed").map((peer) => {
    const [isOwn, isSilent] = [peer.address === address, (peer.silent_ms ?? Infinity) >= SILENT_MS];
    const isUnknown = intake.state !== "accepting" && isSilent && !isOwn && !peer.disk_failed && peer.standing === "voting";
    return { ...peer, ...(isUnknown ? { tone: "unknown", state: NOT_HEARD } : judgeIntake(peer, isOwn && (!ready || isSlow(intake)))) };
  });
}

function* readerFindings(status, cities, draining) {
  const group = (cities, tone, describe) =>
    cities.length ? [{ who: "Readers", tone, text: describe(cities, names(cities.map((city) => city.name))) }] : [];
  const inState = (state) => cities.filter((city) => city.state === state);
  const toneOf = (cities) => (cities.some((city) => city.tone === "bad") ? "bad" : "warn");
  const servers = (cities, value) => counted(sum(cities, value), "server");
  const silent = (cities, value) => {
    const known = cities.flatMap((city) => Object.keys(city.silent));
    return servers(cities, value) + (known.length ? ` (${names(known, sum(cities, value))})` : "");
  };
  const unplaced = Math.max(0, status.intake.observing - sum(cities, observers));
  const readsIn = (cities, ifEnforcing) =>
    withoutLease(sum(cities, (city) => city.servers) + unplaced, sum(cities, observers) + unplaced, ifEnforcing);
  const heard = cities.filter((city) => city.isHeard && city.tone !== "unknown");
  const cutOff = [...inState("cut off or down"), ...inState(CUT_OFF_AFTER_LOSS)];
  const [asking, down] = [[...inState(ASKING), ...inState(UNCONFIRMED)], heard.filter((city) => city.down > 0 && !city.has_heavy_loss)];

  yield* group(cutOff.filter((city) => withoutCache(city) === 0), "bad", (cities, where) =>
    `Cut off or down: ${where}, with ${silent(cities, (city) => city.servers)}. This intake cannot tell which. ` +
    readsIn(cities, `If cut off, or if only agents are down, every read there goes to the origin after 10 s. ${ifOriginFails(status)} ${OR_503}`) +
    " If the caches are down, readers there get no answer.");
  yield* group(cutOff.filter((city) => withoutCache(city) > 0), "bad", (cities, where) =>
    `Cut off or down: ${where}, with ${silent(cities, (city) => city.servers)}. ` +
    "Caches there were down or unguarded before that, so what its readers get is not known.");
  for (const [name, { state, tone, effect, isOut }] of Object.entries(SYMPTOMS)) {
    const describe = (when) => (cities, where) => {
      const addresses = cities.flatMap((city) => city.symptoms[name]).sort();
      return `${capital(state)}${when}: ${counted(addresses.length, "server")} in ${where} (${names(addresses)}). ${effect}.`;
    };
    const hit = cities.filter((city) => city.symptoms[name]);
    yield* group(hit.filter((city) => city.isHeard), tone, describe(""));
    yield* group(hit.filter((city) => !city.isHeard && (isOut || name === "observing" || city.has_heavy_loss)), tone, describe(" when last heard"));
  }
  if (unplaced > 0) {
    yield { who: "Readers", tone: "warn", text: `Observing, and draining or known only to other intakes: ${counted(unplaced, "server")}. ${SYMPTOMS.observing.effect}.` };
  }
  yield* group(cities.filter((city) => city.unguarded.length > 0), "bad", (cities) =>
    `No receipt is done because of ${names(cities.flatMap((city) => city.unguarded))}. ` +
    "Mend or stop the cache, and leave its agent running. If the server is off, run larkspur node retire with that name, or revoke it if it is stolen.");
  yield* group(asking, toneOf(asking), (cities, where) =>
    `${sum(cities, observers) > 0 ? "Not confirmed" : "Not serving from cache"}: ${servers(cities, (city) => city.live - city.confirmed)} in ${where}. ` +
    readsIn(cities, `Every read there goes to the origin. ${ifOriginFails(status)} ${OR_503}`));
  yield* group(down, toneOf(down), (cities, where) =>
    `Down or out of touch: ${silent(cities, (city) => city.down)} in ${where}. ` +
    readsIn(cities, `If only an agent or a link has failed, the cache there asks the origin on every read. ${OR_503}`) +
    " If the server is dead, it answers nobody.");
  yield* group(inState(LOSSY_AND_DOWN), toneOf(inState(LOSSY_AND_DOWN)), (cities, where) =>
    `Down or out of touch: ${servers(cities, (city) => longSilent(city).length)} (${names(cities.flatMap(longSilent))}) in ${where}. ` +
    "Others there are heard in spite of heavy loss.");
  yield* group(cities.filter((city) => city.stopped.length > 0), "warn", (cities, where) =>
    `Agent stopped: ${names(cities.flatMap((city) => city.stopped))} in ${where}. ` +
    readsIn(cities, "If the cache still runs, every read there goes to the origin.") +
    " If the server is gone for good, run larkspur node retire with that name.");
  yield* group(cities.filter((city) => city.tone === "unknown"), "unknown", (cities, where) =>
    `This intake cannot tell what readers get in ${where}, with ${servers(cities, (city) => city.servers)}. ` +
    "It lacks a majority, or has just started or woken. If other intakes have a majority, their pages can tell. " +
    readsIn(cities, "If none has, no server gives hits after 10 s."));
  const isLate = (city) => city.state === "lagging" || (city.late > 0 && city.isHeard && !city.has_heavy_loss);
  yield* group(cities.filter(isLate), "warn", (_, where) => `Purges arrive late in ${where}, and receipts wait for them.`);
  yield* group(cities.filter((city) => city.has_heavy_loss && city.isHeard), "warn", (cities, where) =>
    `Heavy packet loss in ${where}, within the last 30 s. While it lasts, purges arrive late there. ` +
    readsIn(cities, "Servers that fall out of touch give no hits."));
  yield* group(inState("heavy loss, or cut off"), "warn", (cities, where) =>
    `Heavy packet loss in ${where}, and now silence. ${readsIn(cities, "If that lasts 10 s, no server there gives hits.")}`);
  yield* group(inState("lossy"), "note", (_, where) => `Packet loss in ${where}. No server there reports late purges.`);
  yield* group(draining, "note", (cities, where) =>
    `Draining: ${servers(cities, (city) => city.draining)} in ${where}. They are still purged, and the figures here leave them out.`);
  if (cities.length + draining.length === 0) yield { who: "Readers", tone: "unknown", text: "No edge has reported to this intake yet." };
  if (cities.length > 0 && unplaced === 0 && !isInDoubt(status.intake) && cities.every((city) => city.out === 0 && !city.has_heavy_loss && Object.keys(city.symptoms).length === 0)) {
    yield { who: "Readers", tone: "good", text: "Every server is serving from cache." };
  }
}

/** One that is joining or leaving counts towards no majority. */
export const voters = (intakes) => intakes.filter((intake) => intake.standing === "voting");

function publisherFinding(status, intakes, servers) {
  const isRefusing = status.trouble || isSlow(status.intake);
  // When this one refuses, those that refuse with it are not the cause.
  const out = intakes.filter((intake) => intake.tone !== "good" && !(isRefusing && intake.state === REFUSING));
  const spare = intakes.length - out.length - (Math.floor(intakes.length / 2) + 1);
  const missing = `${out.length} of ${counted(intakes.length, "intake")} (${names(out.map((intake) => intake.city))})`;
  if (status.intake.state === "disk_failed") {
    return ["bad", `Purges are refused here, since this intake's disk has failed or is full: ${status.details.disk_failure}. Publishers must use another intake.`];
  }
  if (status.intake.is_table_frozen) {
    return ["bad", `Purges are refused, since a revocation may be known only to ${missing}. Start those, or run larkspur intakes give-up.`];
  }
  if (isSlow(status.intake) && spare >= 0) {
    const cause = hasSlowLinks(status.intake) ? "a round trip to a majority of intakes takes over 2 s" : "links or disks are too slow to save them on a majority in 2 s";
    return ["bad", `Purges are refused here, since ${cause}. The other intakes may refuse them too: see their pages.`];
  }
  if (status.trouble && spare >= 0) {
    const advice = intakes.some((intake) => intake.tone === "good") ? "Publishers must use another intake." : "The other intakes refuse them too.";
    return ["bad", `Purges are refused here: ${status.trouble}. ${advice}`];
  }
  if (isRefusing || (spare < 0 && out.every((intake) => intake.state !== REFUSING))) {
    return ["bad", `Purges are refused here, for want of ${missing}. Unless this intake is the one cut off, they are refused everywhere.`];
  }
  if (out.length === 0) return ["good", "Purges are accepted."];
  // An intake that refuses purges of its own still saves those of others.
  if (spare < 0) return ["bad", `Purges are accepted here, but ${missing} refuse them or are not heard.`];
  return spare === 0
    ? ["bad", `Purges are accepted without ${missing}. If one more fails, all are refused. ${withoutLease(servers, status.intake.observing, "Every read then goes to the origin.")}`]
    : ["warn", `Purges are accepted without ${missing}. ${spare} more may fail.`];
}

function* otherFindings(status) {
  for (const line of status.findings) {
    const name = line.split(":", 1)[0];
    const isRetold = RETOLD.includes(name) || SYMPTOMS[name] || (name === "publishers_frozen" && status.intake.is_table_frozen);
    if (!isRetold) yield { who: "Publishers", tone: "bad", text: `${line.replaceAll("`", "")}.` };
  }
}

function* nodeFindings(status, node) {
  const finding = (tone, text) => ({ who: "This node", tone, text });
  if (status.publishers_lost_after !== null) {
    yield finding("bad", "Changes to the publishers may be lost: see larkspur status.");
  }
  for (const error of status.reload_errors) yield finding("warn", `Not reloaded: ${error}`);
  if (node.clock_disagreements.length) {
    yield finding("warn", `Its clock disagrees with that of ${names(node.clock_disagreements.map(({ peer }) => peer))}.`);
  }
}

export function networkFindings(status, intakes, cities) {
  const [tone, text] = publisherFinding(status, voters(intakes), sum(cities, (city) => city.servers));
  const disks = intakes.filter((intake) => intake.disk_failed).map((intake) => intake.city);
  const ofDisks = disks.length ? [{ who: "Intakes", tone: "bad", text: `Disk failed or full: ${names(disks)}. Free some room, or mend the disk and restart.` }] : [];
  const draining = status.intake.cities.filter((city) => city.draining > 0);
  const all = [{ who: "Publishers", tone, text }, ...ofDisks, ...readerFindings(status, cities, draining), ...otherFindings(status), ...nodeFindings(status, status.intake.node)];
  // What has happened comes before what might.
  return (status.trouble ? all : [...all.slice(1), all[0]]).sort(worstFirst);
}

export function edgeFindings(status) {
  const catchingUp = status.edge.catching_up ? " It is reading the purges that it missed." : "";
  const symptoms = status.edge.symptoms.map((name) => SYMPTOMS[name]);
  const readers = symptoms.map(({ state, tone, effect }) => ({ tone, text: `${capital(state)}. ${effect}.` }));
  if (status.edge.symptoms.includes("cache_unguarded")) {
    readers.push({ tone: "bad", text: `${capital(status.details.cache_fault ?? "it has just been mended")}.` });
  }
  if (status.draining) readers.push({ tone: "note", text: "This edge is draining. It asks the load balancer for no readers, and is still purged." });
  if (status.details.holds_reads) {
    readers.push({ tone: "warn", text: "This edge is starting. Reads wait for its first lease, for about 2 s at most." });
  } else if (status.trouble && status.trouble !== "draining" && !symptoms.some((symptom) => symptom.isOut)) {
    const effect = status.details.refuses_reads ? "Every read gets 503." : `Every read goes to the origin. ${ifOriginFails(status)}`;
    const observes = status.edge.symptoms.includes("observing");
    const enforcesSome = status.details.observing?.hosts !== true || !status.details.observing.is_in_force;
    const reads = withoutLease(observes + enforcesSome, Number(observes), effect);
    readers.push(status.details.gate_serving
      ? { tone: "note", text: `This edge is serving from cache, but asks for no readers: ${status.trouble}.` }
      : { tone: "bad", text: `This edge is ${observes ? "not ready" : "not serving from cache"}: ${status.trouble}. ${reads}${catchingUp}` });
  }
  if (readers.length === 0) {
    readers.push({ tone: "good", text: "This edge is serving from cache. Each intake's page shows the whole network." });
  }
  if (status.edge.are_purges_late) readers.push({ tone: "warn", text: "Purges arrive late: some of the latest took over 300 ms." });
  return [...readers.map((finding) => ({ who: "Readers", ...finding })), ...nodeFindings(status, status.edge)].sort(worstFirst);
}
