// The time that Cluster, Statements and Queries show: the present, or a range of the history.

import { watch } from "./api.js";
import { fill, html } from "./dom.js";
import { names } from "./format.js";

const LIVE = "Live";
const CUSTOM = "From … to";
const MINUTES = { "Last 15 minutes": 15, "Last hour": 60, "Last day": 24 * 60, "Last week": 7 * 24 * 60 };

const stored = () => JSON.parse(sessionStorage.getItem("range")) ?? { name: LIVE };

export const lastMinutes = (minutes) => ({ fromMs: Date.now() - minutes * 60e3, toMs: Date.now() });

/** `{ fromMs, toMs }`, or null for the present. */
export function chosenRange() {
  const range = stored();
  if (range.name === CUSTOM) return range;
  return range.name in MINUTES ? lastMinutes(MINUTES[range.name]) : null;
}

function choose(range) {
  sessionStorage.setItem("range", JSON.stringify(range));
  dispatchEvent(new Event("range"));
}

export function rangePicker() {
  const [{ name }, { fromMs, toMs }] = [stored(), chosenRange() ?? lastMinutes(15)];
  const option = (text) => html("option", { selected: text === name }, text);
  const onchange = ({ target }) => choose({ name: target.value, fromMs, toMs });
  const options = [LIVE, ...Object.keys(MINUTES), CUSTOM].map(option);
  const list = html("select", { id: "range", "aria-label": "Time range", onchange }, options);
  if (name !== CUSTOM) return html("div.range", list);
  const local = (ms) => new Date(ms - new Date(ms).getTimezoneOffset() * 60e3).toISOString().slice(0, 19);
  const field = (label, ms) => html("input", { type: "datetime-local", step: 1, value: local(ms), "aria-label": label });
  const [from, to] = [field("From", fromMs), field("To", toMs)];
  const onclick = () => {
    const range = { name, fromMs: Date.parse(from.value), toMs: Date.parse(to.value) };
    to.setCustomValidity(range.fromMs < range.toMs ? "" : "Give a start, and an end after it");
    if (to.reportValidity()) choose(range);
  };
  return html("div.range", list, from, to, html("button", { onclick }, "Show"));
}

/** Says whose queries the present lacks. */
export function absences(signal) {
  const note = html("p.card.partial", { hidden: true });
  watch("/console/api/absent", 2000, signal, (absent) => {
    note.hidden = absent.length === 0;
    fill(note, `This list is partial: it lacks the queries of ${names(absent)}. A time range reads them from the history.`);
  });
  return note;
}
