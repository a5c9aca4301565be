# A view's reader could replace the tables inside it

**How it showed.** A `WITH` query that was named like the internal spelling of a view's table took that table's place, and so
showed the rows that the view hides. `WITH "sales.t"` also hid the table `sales.t`.
A reader who wrote none of the code found it at fcc8f3c.

**Cause.** DataFusion's binder joins a table's name with dots and looks it up among the `WITH` queries first. Clients could write
the character that marks internal names.

**Fix.** Every `WITH` query gets a made-up name. The tokeniser refuses U+0000 and U+0001 in any name, and a string that has one
can no longer stand for a name. New tables, columns and schemas cannot have them either. Only a statement that the resolver has
been through may look a table up by its key, so a Substrait plan cannot.

**Test.** `test_a_views_reader_cannot_replace_its_tables` in `tests/test_roles.py`, `tests/slt/qualified_names.slt`, and those in
`parse/screen.rs`.

**Cost.** An older table or column with U+0001 in its name must be renamed before a query can name it.
