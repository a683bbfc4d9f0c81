// The table of cities, with its filter and order.
import { element, find, showRows } from "./dom.js";
import { count, duration, names } from "./text.js";

// Intakes do not follow lag past the staleness bound.
const LONGEST_LAG_MS = 10_000;

export const lag = (ms) => (ms >= LONGEST_LAG_MS ? "10 s +" : duration(ms));
// What a silent city last said no longer holds.
const ifHeard = (text) => (city) => (city.isHeard ? text(city) : "–");
const highestFirst = (value) => (a, b) => value(b) - value(a);

// Each has a heading, its text for a city, and an order. Cities come worst first, and ties stay so.
const COLUMNS = [
  ["City", (city) => city.name, (a, b) => a.name.localeCompare(b.name)],
  ["State", (city) => city.state, () => 0],
  ["From cache", (city) => `${city.tone === "unknown" ? "?" : city.confirmed} / ${city.servers}`, highestFirst((city) => city.out)],
  ["Down", ifHeard((city) => (city.tone === "unknown" ? "?" : count(city.down))), highestFirst((city) => city.down)],
  ["Lag", (city) => (city.hasLag ? lag(city.lag_ms) : "–"), highestFirst((city) => city.lag_ms)],
  ["Loss", ifHeard((city) => `${city.loss_percent.toFixed(1)}%`), highestFirst((city) => city.loss_percent)],
  ["Repairs/s", ifHeard((city) => count(city.repaired_frames_per_s)), highestFirst((city) => city.repaired_frames_per_s)],
  ["Publishers", ifHeard((city) => `version ${city.table_version}`), highestFirst((city) => -city.table_version)],
  ["Silent for", (city) => duration(city.silent_ms), highestFirst((city) => city.silent_ms)],
  ["Servers not heard", (city) => names(Object.keys(city.silent)), highestFirst((city) => Object.keys(city.silent).length)],
];

export const summary = (city) => COLUMNS.map(([heading, text]) => `${heading}: ${text(city)}`).join("\n");

const plain = (text) => text.normalize("NFD").replace(/\p{M}/gu, "").replace(/[-_\s]+/g, " ").trim().toLowerCase();

/** Returns a function that shows the cities. */
export function createTable(citiesWithServer) {
  let [cities, sortColumn, homes] = [[], COLUMNS[1], new Set()];
  const emptyRow = () => element("tr", {}, ...COLUMNS.map((_, index) => element(index ? "td" : "th", {})));
  const show = (newCities = cities) => {
    cities = newCities;
    const wanted = plain(find("#filter").value);
    const matches = (city) => homes?.has(city.name) || plain(`${city.name} ${city.state} ${Object.keys(city.silent).join(" ")}`).includes(wanted);
    const shown = cities.filter(matches).sort(sortColumn[2]);
    find("#no-match").hidden = shown.length > 0 || !wanted || !homes;
    showRows(find("tbody"), shown.map((city) => [city.name, city.tone, ...COLUMNS.map(([, text]) => text(city))]), emptyRow);
    COLUMNS.forEach((column, index) => {
      find("thead tr").children[index].ariaSort = column === sortColumn ? "other" : null;
    });
  };
  for (const column of COLUMNS) {
    const onclick = () => {
      sortColumn = column;
      show();
    };
    find("thead tr").append(element("th", {}, element("button", { onclick }, column[0])));
  }
  find("#filter").oninput = async ({ target }) => {
    const typed = target.value;
    homes = null;
    show();
    const found = typed.trim() ? await citiesWithServer(typed.trim()) : [];
    if (target.value !== typed) return;
    homes = new Set(found);
    show();
  };
  return show;
}
