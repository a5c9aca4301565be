# Borrowed columns: joined labels beside the facts

## The problem

A fifth of [Monday's](monday-workload.md) tiles join two tables of facts, mostly for a label or two of the parent. The [join](joins-of-facts.md) takes 7 to 12 ns for each row of either side,
and a summary spares it only to a dashboard that has run before. Tables that were flattened by hand took 0.49 to 0.63 of the time for plain sums, but a feed changes both sides every second.

## The options

| Option | |
|---|---|
| Positions: for each fact, where its partner is stored | One column serves every label, and a model interpreter took 24 ms a page with it, against 20 with labels. But an upsert moves the parent, so each query must still look all facts' keys up among the moved rows, and read the parent's columns. I put that at 4 ns a fact, where a label is 0.3. Not built |
| Labels, stamped with the parent's head, and a mask of the facts whose partner has changed since | It needs the old head's rows, which a seal has replaced, and rules for older versions and private heads. Not built |
| Labels of the parent's sealed files alone, with changed keys joined as usual | No state. But each query reads the keys of all deleted rows and tests all facts, and an update of any column counts. Not built |
| **Labels, stamped with a digest of the parent's rows in their range of keys** | One rule, which names no version. An update of another column changes no digest, and neither does a seal |

The join stays in the plan, and the worker gives it only the row groups that have no columns. So grants, links, splits and the corrections of summaries see the tables that they saw before.
