//! Checks a plan against its caller's grants. It is done for every run, so one cached plan serves all who may run it.

use std::collections::BTreeSet;

use berth_catalog::{Privileges, Snapshot};
use berth_sql::change::Needs;
use berth_types::{Result, Table};

use crate::Caller;
use crate::plans::Planned;

impl Caller {
    /// `planned` is valid in `read`. The grants are those of `newest`, which is the same unless `read` is a
    /// transaction's old version.
    pub(crate) fn check(&self, planned: &Planned, read: &Snapshot, newest: &Snapshot) -> Result<()> {
        let (rights, mut checked) = (newest.access.rights(&self.principal)?, BTreeSet::new());
        let target = planned.change.as_ref().map(|change| &change.table);
        if let Some(change) = &planned.change {
            rights.check_table(&change.table, privileges(change.needs))?;
        }
        let is_target = |table: &Table| target.is_some_and(|target| target.id == table.id);
        for table in planned.tables().filter(|table| !is_target(table) && planned.named.contains(&table.name))
        {
            rights.check_read(table, read, &mut checked)?;
        }
        // The rest should be its views' sources, which are checked already. What no view accounts for is its own read.
        for table in planned.tables().filter(|table| !is_target(table) || planned.scans(table.id)) {
            if !checked.contains(&table.id) {
                rights.check_read(table, read, &mut checked)?;
            }
        }
        Ok(())
    }
}

fn privileges(Needs { select, insert, update, delete }: Needs) -> Privileges {
    let each = [
        (select, Privileges::SELECT),
        (insert, Privileges::INSERT),
        (update, Privileges::UPDATE),
        (delete, Privileges::DELETE),
    ];
    each.into_iter().filter(|(is_needed, _)| *is_needed).fold(Privileges::NONE, |all, (_, one)| all | one)
}
