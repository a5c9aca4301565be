// Numbers as people read them.

const threeDigits = new Intl.NumberFormat("en", { maximumSignificantDigits: 3 });

export const count = (number) => Math.round(number).toLocaleString("en");

export const plural = (number, one, many = `${one}s`) => `${count(number)} ${number === 1 ? one : many}`;

export const sum = (items, of) => items.reduce((total, item) => total + of(item), 0);

export function time(us) {
  if (us === null) return "–";
  if (us === 0) return "0 ms";
  if (us < 50) return "< 0.1 ms";
  if (us < 9_950) return `${(us / 1e3).toFixed(1).replace(".0", "")} ms`;
  if (us < 999_500) return `${Math.round(us / 1e3)} ms`;
  if (us < 120e6) return `${threeDigits.format(us / 1e6)} s`;
  return `${threeDigits.format(us / 60e6)} min`;
}

export function bytes(number) {
  const power = Math.min(4, Math.floor(Math.log2(Math.max(1, number)) / 10));
  return `${threeDigits.format(number / 1024 ** power)} ${["B", "KiB", "MiB", "GiB", "TiB"][power]}`;
}

/** With its day, unless that is today. */
export function clock(unixS) {
  const moment = new Date(unixS * 1000);
  const isToday = moment.toDateString() === new Date().toDateString();
  return moment.toLocaleTimeString("en-GB", isToday ? {} : { day: "numeric", month: "short" });
}

/** Statements for a list, each without the middle of a long beginning that another has too. */
export function distinguished(statements) {
  const [KEPT, CONTEXT, LONGEST] = [16, 8, 400];
  const texts = statements.map((sql) => sql.replace(/\s+/g, " "));
  const shared = (a, b) => {
    let at = 0;
    while (at < a.length && a[at] === b[at]) at += 1;
    return a === b ? 0 : at;
  };
  return texts.map((text) => {
    const from = Math.max(...texts.map((other) => shared(text, other))) - CONTEXT;
    return (from > 4 * KEPT ? `${text.slice(0, KEPT)} … ${text.slice(from)}` : text).slice(0, LONGEST);
  });
}

/** The least round number that is no less. */
export function roundUp(number, steps = [1, 2, 3, 4, 6, 8, 10]) {
  const unit = 10 ** Math.floor(Math.log10(number));
  return unit * (steps.find((step) => step * unit >= number) ?? 10);
}

export function names(all, most = 3) {
  const more = all.length > most ? [`${all.length - most} more`] : [];
  return new Intl.ListFormat("en-GB").format([...all.slice(0, most), ...more]);
}

export const byName = new Intl.Collator("en", { numeric: true }).compare;
