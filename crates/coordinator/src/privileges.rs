//! Checks a plan against its caller's grants. It is done for every run, so one cached plan serves all who may run it.

use std::collections::BTreeSet;

use berth_catalog::{Privileges, Snapshot};
use berth_types::Result;

use crate::Caller;
use crate::plans::Planned;

impl Caller {
    /// `planned` is valid in `read`. The grants are those of `newest`, which is the same unless `read` is a
    /// transaction's old version.
    pub(crate) fn check(&self, planned: &Planned, read: &Snapshot, newest: &Snapshot) -> Result<()> {
        let (rights, mut checked) = (newest.access.rights(&self.principal)?, BTreeSet::new());
        let target = planned.change.as_ref().map(|change| &change.table);
        if let Some(target) = target {
            let reading = if planned.scans(target.id) { Privileges::SELECT } else { Privileges::NONE };
            rights.check_table(target, self.on_target | reading)?;
        }
        let others = || planned.tables().filter(|table| target.is_none_or(|target| target.id != table.id));
        for table in others().filter(|table| planned.named.contains(&table.name)) {
            rights.check_read(table, read, &mut checked)?;
        }
        // The rest are its views' sources, and so are checked already.
        for table in others() {
            if !checked.contains(&table.id) {
                rights.check_read(table, read, &mut checked)?;
            }
        }
        Ok(())
    }
}
