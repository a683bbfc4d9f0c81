// Figures and lists as words.

export const count = (number) => Math.round(number).toLocaleString("en");

export const counted = (number, one, many = `${one}s`) => `${count(number)} ${number === 1 ? one : many}`;

export function duration(ms) {
  if (ms < 1000) return `${ms} ms`;
  if (ms < 120_000) return `${(ms / 1000).toFixed(1)} s`;
  return ms < 7_200_000 ? `${count(ms / 60_000)} min` : `${count(ms / 3_600_000)} h`;
}

/** `total` counts those whose names are not known too. */
export function names(all, total = all.length) {
  const first = all.slice(0, 4);
  const shown = total > Math.min(all.length, 5) ? [...first, `${total - first.length} more`] : all;
  return new Intl.ListFormat("en-GB").format(shown);
}
