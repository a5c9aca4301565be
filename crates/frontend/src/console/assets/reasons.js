// Why queries waited, and where their answers came from, in words.

/** A label, and a sentence. */
export const WAITS = {
  overload: ["overload", "Its role or resource group sent queries faster than they were answered, so it was held back."],
  "busy-workers": ["busy workers", "The workers had enough work queueing already."],
  "work-in-flight": ["work in flight", "The cluster had as much work in flight as it admits (work-in-flight)."],
  "running-max": ["running-max", "Its coordinator had as many queries running as it admits (running-max)."],
  "group-concurrency": ["its group's limit", "Its resource group was at its limit of concurrency."],
  "identical-query": ["an identical query", "It waited to take the rows of an identical query."],
};

export const SOURCES = {
  result: ["kept result", "It took the result of an identical query, and ran nothing."],
  summary: ["summary", "A summary served it."],
  "summary-and-rows": ["partly summary", "A summary served part of it."],
  rows: ["rows", "No summary served it."],
};

export function whyItWaited({ waited_for, resource_group }) {
  const sentence = WAITS[waited_for]?.[1] ?? "";
  return waited_for === "group-concurrency" ? sentence.replace("group", () => `group, ${resource_group},`) : sentence;
}

/** As a finding. Null if that is not known. */
export function whatServed({ served_by, why_no_summary }) {
  if (!SOURCES[served_by]) return null;
  const isWhole = ["result", "summary"].includes(served_by);
  const detail = !isWhole && why_no_summary ? `It read rows, since ${why_no_summary}.` : "";
  return { title: SOURCES[served_by][1], detail, tone: isWhole ? "good" : "plain" };
}
