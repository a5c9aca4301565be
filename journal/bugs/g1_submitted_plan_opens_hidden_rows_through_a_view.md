# A submitted plan opened hidden rows through a view

**How it showed.** An admin's view gave the best-paid person of each department. A role that a policy bound submitted `SELECT * FROM best`, and got six other people's rows.
An outside test of rights found it at c10d57bf.

**Cause.** Each instance computes the view on its own buckets. The guard was that a plan needs `SELECT` on the tables under its views, and a role that a policy binds has that.

**Fix.** The rules that a plan is made with name its *opaque* views: those that read anything that the role may not, by a grant or by a policy. A submitted plan with one is refused. Each run compares the rules, so a kept plan is refused too.

**Test.** `tests/test_opaque_views.py`.

**Cost.** None.
