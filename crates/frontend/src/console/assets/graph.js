// The fragments, from those that read tables on the left to the result on the right.

import { html, svg } from "./dom.js";
import { plural, time } from "./format.js";

const [WIDTH, HEIGHT, GAP_X, GAP_Y] = [216, 84, 104, 16];

export function graph(fragments, selected, select) {
  const places = lay(fragments);
  const width = Math.max(...places.map(({ x }) => x)) + WIDTH;
  const height = Math.max(...places.map(({ y }) => y)) + HEIGHT;
  const edges = fragments.flatMap(({ reads, index }) =>
    [...new Set(reads)].map((from) => edge(fragments[from], places[from], places[index])),
  );
  const node = (fragment) => {
    const { x, y } = places[fragment.index];
    const style = { left: `${x}px`, top: `${y}px`, width: `${WIDTH}px`, height: `${HEIGHT}px` };
    const { name, attempts, firsts, startUs, endUs, outline } = fragment;
    return html(
      "button.node",
      { style, "aria-pressed": String(fragment === selected), onclick: () => select(fragment) },
      html("span", html("b", `Fragment ${name}`), attempts.length > 0 && time(endUs - startUs)),
      html("code", operators(outline)),
      html("small", firsts.length ? plural(firsts.length, "instance") : "no instance on workers"),
    );
  };
  return html("div.scroll", html("div.graph", svg("svg", { width, height }, edges), fragments.map(node)));
}

/** The operators that say most about a fragment, from the leaves up. */
function operators(outline) {
  const telling = /^(scan \S+|top \d+|sort|window|union)|^[a-z -]*?\b(join|aggregate)\b/;
  const lines = outline
    .split("\n")
    .map((line) => line.trim())
    .reverse();
  const words = lines
    .map((line) => line.match(telling))
    .filter(Boolean)
    .map((found) => found[1] ?? found[2]);
  return [...new Set(words)].join(" › ") || lines.at(-1);
}

/** A fragment is one column before its nearest reader, and level with it if there is room. */
function lay(fragments) {
  const depths = fragments.map(() => 0);
  for (const { reads, index } of fragments.toReversed()) {
    for (const from of reads) depths[from] = Math.max(depths[from], depths[index] + 1);
  }
  const [columns, rows, freeRows] = [Math.max(...depths), [], []];
  const visit = (index, leastRow) => {
    if (index in rows) return;
    rows[index] = Math.max(leastRow, freeRows[depths[index]] ?? 0);
    freeRows[depths[index]] = rows[index] + 1;
    for (const from of fragments[index].reads) visit(from, rows[index]);
  };
  for (const { index } of fragments.toReversed()) visit(index, 0);
  return depths.map((depth, index) => ({
    x: (columns - depth) * (WIDTH + GAP_X),
    y: rows[index] * (HEIGHT + GAP_Y),
  }));
}

function edge(source, from, to) {
  const [x1, y1, x2, y2] = [from.x + WIDTH, from.y + HEIGHT / 2, to.x, to.y + HEIGHT / 2];
  const bend = x2 - 24;
  const rows = source.rows.toLocaleString("en", { notation: "compact" });
  return [
    svg("path", {
      d: `M${x1},${y1}H${bend - 8}C${bend},${y1} ${bend},${y2} ${bend + 8},${y2}H${x2 - 2}m-5,-4l5,4l-5,4`,
    }),
    source.done.length > 0 &&
      svg("text", { x: x1 + 8, y: y1 - 7 }, `${rows} ${source.rows === 1 ? "row" : "rows"}`),
  ];
}
