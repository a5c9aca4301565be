//! The files that a statement reads or writes, which are added to its plan once the planner has made that.

use std::sync::Arc;

use arrow::datatypes::Schema;
use berth_lake::Files;
use berth_lake::export::receipts_schema;
use berth_planner::views::Note;
use berth_planner::{Plan, ResultReader};
use berth_protocol::writes::ExportOrders;
use berth_types::{Code, FileCall, Fragment, Input, Result};
use bytes::Bytes;

use crate::Charge;
use crate::writing::graph;

pub struct StatementFiles {
    pub read: Vec<(FileCall, Files)>,
    /// Where its rows go, and whether that is one file.
    pub export: Option<(Bytes, bool)>,
    /// What is listed in place of its text, which may hold keys.
    pub shown: String,
    pub charge: Charge,
}

impl std::fmt::Debug for StatementFiles {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        out.write_str(&self.shown)
    }
}

impl StatementFiles {
    pub fn notices(&self) -> impl Iterator<Item = String> {
        self.read.iter().flat_map(|(_, files)| files.notices().iter().cloned())
    }

    pub(crate) fn result_reader(&self) -> ResultReader {
        match self.export {
            None => ResultReader::Client,
            Some((_, false)) => ResultReader::Files,
            Some((_, true)) => ResultReader::OneFile,
        }
    }

    /// The plan is then good for this statement alone, so neither it nor its rows are kept or shared.
    pub(crate) fn add_to(&self, plan: &mut Plan) -> Result<Option<ExportOrders>> {
        (plan.reusable, plan.period) = (false, None);
        for fragment in &mut plan.graph.fragments {
            self.deal(fragment, &mut plan.notes)?;
        }
        let Some((destination, _)) = &self.export else { return Ok(None) };
        if plan.change.is_some() {
            return Err(Code::Unsupported
                .error("an export of a statement that changes or locks rows is not supported"));
        }
        let fields = plan.graph.result().schema.fields().iter().zip(&plan.outputs);
        let fields =
            Vec::from_iter(fields.map(|(field, of)| of.field(field.name(), field.data_type().clone())));
        let mut names = std::collections::HashSet::new();
        if let Some(field) = fields.iter().find(|field| !names.insert(field.name())) {
            return Err(Code::DuplicateColumn
                .error(format!("an export cannot have two columns named \"{}\"", field.name())));
        }
        if fields.is_empty() {
            return Err(Code::Unsupported.error("an export of no columns is not supported"));
        }
        let is_sorted = plan.graph.assembly.is_sorted;
        (plan.graph, plan.outputs) = (graph::of_export(&plan.graph, &receipts_schema())?, Vec::new());
        Ok(Some(ExportOrders {
            destination: destination.clone(),
            columns: Arc::new(Schema::new(fields)),
            is_sorted,
        }))
    }

    fn deal(&self, fragment: &mut Fragment, notes: &mut Vec<Note>) -> Result<()> {
        for input in &mut Arc::make_mut(&mut fragment.program).inputs {
            let Input::Files(scan) = input else { continue };
            let (call, files) = &self.read[scan.table];
            scan.files = Arc::new(files.deal(&scan.ranges)?);
            let text = format!("{call} reads {} of {} files", scan.files.files, files.files().len());
            notes.push(Note { view: String::new(), is_used: true, text });
        }
        fragment.variants.iter_mut().try_for_each(|variant| self.deal(&mut variant.fragment, &mut Vec::new()))
    }
}
