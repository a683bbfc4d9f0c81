// The world map. One unit is a degree of longitude.
import { isLand } from "./land.js";

const [WEST, EAST, NORTH, SOUTH] = [-168, 182, 76, -57];
// A plain grid makes the middle latitudes, where most cities are, look squashed.
const STRETCH = 1.22;
const DOT_SPACING = 1.7;
const LABEL_PX = 12;
const SMALLEST_MARKER_PX = 2.5;

function shape(tag, attributes, ...children) {
  const node = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) node.setAttribute(name, value);
  node.append(...children);
  return node;
}

const project = ([latitude, longitude]) => [longitude < WEST ? longitude + 360 : longitude, -latitude * STRETCH];

/** Draws the land, and returns a function that redraws the cities, which it takes worst first. */
export function createMap(svg) {
  let dots = "";
  for (let y = -NORTH * STRETCH; y < -SOUTH * STRETCH; y += DOT_SPACING) {
    for (let x = WEST; x < EAST; x += DOT_SPACING) {
      if (isLand(x, -y / STRETCH)) dots += `M${x.toFixed(1)} ${y.toFixed(1)}h0`;
    }
  }
  const [markers, overlay] = [shape("g", {}), shape("g", {})];
  svg.setAttribute("viewBox", [WEST - 3, -NORTH * STRETCH - 4, EAST - WEST + 6, (NORTH - SOUTH) * STRETCH + 6].join(" "));
  svg.append(shape("path", { class: "land", d: dots }), markers, overlay);

  return (cities) => {
    const unitsPerPx = svg.viewBox.baseVal.width / svg.getBoundingClientRect().width;
    const placed = cities.filter((city) => city.location);
    // The worst are drawn last, so that nothing covers them.
    const served = placed.filter((city) => city.servers > 0).reverse();
    const most = Math.max(...served.map((city) => city.servers));
    // Markers are reused, so that a tooltip outlasts a refresh.
    while (markers.children.length > served.length) markers.lastChild.remove();
    served.forEach((city, index) => {
      const marker = markers.children[index] ?? markers.appendChild(shape("circle", {}, shape("title", {})));
      const [cx, cy] = project(city.location);
      const r = Math.max(0.7 + 1.7 * Math.sqrt(city.servers / most), SMALLEST_MARKER_PX * unitsPerPx);
      for (const [name, value] of Object.entries({ cx, cy, r, class: city.tone })) marker.setAttribute(name, value);
      marker.firstChild.textContent = city.summary;
    });
    overlay.replaceChildren(...placed.filter((city) => city.intake).map(intakeMarker));
    label(overlay, placed.filter((city) => city.tone === "bad" || city.intake), LABEL_PX * unitsPerPx);
  };
}

function intakeMarker(city) {
  const [x, y] = project(city.location);
  const tone = city.intake.tone === "good" ? "intake" : city.intake.tone;
  return shape("rect", { class: tone, x: -2.5, y: -2.5, width: 5, height: 5, transform: `translate(${x} ${y}) rotate(45)` });
}

/** Names each city above or below its marker, unless an earlier name is in the way of both. */
function label(group, cities, size) {
  const taken = [];
  const overlaps = (a, b) => a.x < b.x + b.width && b.x < a.x + a.width && a.y < b.y + b.height && b.y < a.y + a.height;
  for (const city of cities) {
    const [x, y] = project(city.location);
    const text = group.appendChild(shape("text", { "font-size": size, "stroke-width": size / 4 }, city.name));
    const halfWidth = text.getComputedTextLength() / 2;
    text.setAttribute("x", Math.min(Math.max(x, WEST + halfWidth), EAST - halfWidth));
    const fitsAt = (baseline) => {
      text.setAttribute("y", baseline);
      const box = text.getBBox();
      return !taken.some((other) => overlaps(box, other));
    };
    if ([y - 4.5, y + 3.5 + size].some(fitsAt)) taken.push(text.getBBox());
    else text.remove();
  }
}
