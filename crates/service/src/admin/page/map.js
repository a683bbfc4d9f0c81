// The world map. One unit is a degree of longitude.
import { isLand } from "./land.js";

const [WEST, EAST, NORTH, SOUTH] = [-168, 182, 76, -57];
// A plain grid makes the middle latitudes, where most cities are, look squashed.
const STRETCH = 1.22;
const DOT_SPACING = 1.7;

function shape(tag, attributes, ...children) {
  const node = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) node.setAttribute(name, value);
  node.append(...children);
  return node;
}

const project = ([latitude, longitude]) => [longitude < WEST ? longitude + 360 : longitude, -latitude * STRETCH];

/** Draws the land, and returns a function that redraws the cities. */
export function createMap(svg) {
  let dots = "";
  for (let y = -NORTH * STRETCH; y < -SOUTH * STRETCH; y += DOT_SPACING) {
    for (let x = WEST; x < EAST; x += DOT_SPACING) {
      if (isLand(x, -y / STRETCH)) dots += `M${x.toFixed(1)} ${y.toFixed(1)}h0`;
    }
  }
  const [markers, intakes] = [shape("g", {}), shape("g", {})];
  svg.setAttribute("viewBox", [WEST - 3, -NORTH * STRETCH - 4, EAST - WEST + 6, (NORTH - SOUTH) * STRETCH + 6].join(" "));
  svg.append(shape("path", { class: "land", d: dots }), markers, intakes);

  return (cities) => {
    const placed = cities.filter((city) => city.location).sort((a, b) => b.servers - a.servers);
    const served = placed.filter((city) => city.servers > 0);
    // Markers are reused, so that a tooltip outlasts a refresh.
    while (markers.children.length > served.length) markers.lastChild.remove();
    served.forEach((city, index) => {
      const marker = markers.children[index] ?? markers.appendChild(shape("circle", {}, shape("title", {})));
      const [cx, cy] = project(city.location);
      const r = 0.7 + 1.7 * Math.sqrt(city.servers / served[0].servers);
      for (const [name, value] of Object.entries({ cx, cy, r, class: city.tone })) marker.setAttribute(name, value);
      marker.firstChild.textContent = city.summary;
    });
    intakes.replaceChildren(...placed.filter((city) => city.intake).flatMap(intakeMarker));
  };
}

function intakeMarker(city, _, all) {
  const [x, y] = project(city.location);
  const tone = city.intake.tone === "good" ? "intake" : city.intake.tone;
  const crowds = (other) => {
    const [otherX, otherY] = project(other.location);
    return Math.abs(otherX - x) < 22 && otherY < y && otherY > y - 9;
  };
  return [
    shape("rect", { class: tone, x: -2.5, y: -2.5, width: 5, height: 5, transform: `translate(${x} ${y}) rotate(45)` }),
    shape("text", { x, y: all.some(crowds) ? y + 7.4 : y - 4.8 }, city.name),
  ];
}
