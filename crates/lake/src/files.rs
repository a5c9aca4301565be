//! The files of one call or one load, as a coordinator holds them for the statement.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use berth_objects::place::Place;
use berth_sql::literals::{Zone, boolean};
use berth_sql::suffix::NAME_SUFFIX;
use berth_types::{
    Code, Column, ColumnRange, ColumnType, DealtFiles, FileCall, FileFormat, FileTable, Result,
};
use postgres_types::Type;
use tokio::sync::Semaphore;

use crate::deal;
use crate::file::{File, Reach};
use crate::formats::options::{Options, Settled};
use crate::iceberg::{self, Snapshot};
use crate::leftovers::list_data;
use crate::reading::{BadRows, Piece, Purpose, REJECTS, Reading};
use crate::settle::{Findings, Subject};
use crate::survey::{Survey, survey};
use crate::threads::{Memory, apart};

/// Guesses at what a value takes in a file, where its rows have not been counted.
const PACKED_VALUE_BYTES: u64 = 3;
const TEXT_VALUE_BYTES: u64 = 8;
const FILES_OF_PART_MAX: usize = 10_000;
/// Each has threads and footers, which no quota is charged for.
static LISTINGS: Semaphore = Semaphore::const_new(16);
const LISTING_WAIT_MAX: Duration = Duration::from_secs(20);

#[derive(Clone)]
pub struct Files {
    reading: Reading,
    /// Each file whole, with about how many rows it has.
    pieces: Arc<[(Piece, u64)]>,
    notices: Vec<String>,
    is_digested: bool,
}

impl Files {
    /// For a query. `declared` are the columns whose types it gives.
    pub async fn to_query(
        place: Place,
        format: FileFormat,
        options: BTreeMap<String, String>,
        declared: Vec<Column>,
        zone: Zone,
        memory: impl Memory,
    ) -> Result<Files> {
        let (purpose, settled) = (Purpose::QUERY, Settled::default());
        let reading = Reading {
            place,
            format,
            options,
            columns: declared,
            fields: Vec::new(),
            zone,
            purpose,
            bad_rows: BadRows::Fail,
            settled,
        };
        Files::new(reading, memory).await
    }

    /// For these `columns` of a table. If the statement has listed them, the rest are `unlisted`.
    pub async fn to_load(
        place: Place,
        format: FileFormat,
        mut options: BTreeMap<String, String>,
        (columns, unlisted): (Vec<Column>, Option<BTreeSet<String>>),
        zone: Zone,
        memory: impl Memory,
    ) -> Result<Files> {
        let purpose = Purpose::Load { are_listed: unlisted.is_some(), needs_header: false };
        let mut settled = Settled { unlisted: unlisted.unwrap_or_default(), ..Settled::default() };
        if let Some(header) = options.get_mut("header").filter(|it| it.eq_ignore_ascii_case("match")) {
            (*header, settled.header_must_match) = ("true".into(), true);
        }
        let reading = Reading {
            place,
            format,
            options,
            columns,
            fields: Vec::new(),
            zone,
            purpose,
            bad_rows: BadRows::Fail,
            settled,
        };
        Files::new(reading, memory).await
    }

    async fn new(reading: Reading, memory: impl Memory) -> Result<Files> {
        let busy = |_| Code::Busy.error("too many statements are listing files: try again");
        let turn = tokio::time::timeout(LISTING_WAIT_MAX, LISTINGS.acquire()).await.map_err(busy)?;
        apart(move |mut io| {
            let _turn = turn;
            io.memory = Some(Arc::new(parking_lot::Mutex::new(memory)));
            let reach = io.reach(&reading.place);
            Files::listed(&reach, reading)?.settled(&reach)
        })
        .await
    }

    fn listed(reach: &Reach, mut reading: Reading) -> Result<Files> {
        let is_iceberg = reading.format == FileFormat::Iceberg;
        // Workers are given the files, and need not know how they were found.
        let may_guess = is_iceberg.then(|| reading.options.remove("guess_version")).flatten();
        let may_guess = may_guess.map_or(Ok(false), |it| boolean(&it))?;
        reading.parsed_options()?;
        if is_iceberg {
            let Snapshot { fields, pieces } = iceberg::snapshot(reach, may_guess)?;
            reading.fields = fields;
            reading.settled = with_names(&reading, &[])?;
            return Files::of_snapshot(pieces, reading);
        }
        let ((files, mut notices), mut counted) = (list_data(reach)?, Vec::new());
        reading.settled = with_names(&reading, &Vec::from_iter(files.iter().map(|it| (reach, it))))?;
        if reading.is_query() {
            let Survey { columns, guessed, of_folders, rows, notices: more } =
                survey(reach, &reading, &files, &reading.columns)?;
            (reading.columns, reading.purpose, counted) =
                (columns, Purpose::Query { guessed, of_folders }, rows);
            notices.extend(more);
        }
        let piece = |(at, file): (usize, File)| {
            let is_plain =
                reading.format.is_text() && !file.address.ends_with(".gz") && !file.address.ends_with(".zst");
            let row_bytes = reading.columns.len().max(1) as u64
                * if is_plain { TEXT_VALUE_BYTES } else { PACKED_VALUE_BYTES };
            let rows = counted.get(at).copied().flatten().unwrap_or(file.bytes / row_bytes);
            (Piece::whole(file), rows.min(u32::MAX.into()))
        };
        Ok(Files {
            pieces: files.into_iter().enumerate().map(piece).collect(),
            reading,
            notices,
            is_digested: false,
        })
    }

    fn settled(mut self, reach: &Reach) -> Result<Files> {
        let reading = &self.reading;
        let (columns, options) = (reading.names_and_types(), reading.parsed_options()?);
        let subject = subject(reading, &columns, &options);
        let Findings { settled, needs_header, notices } =
            subject.settle(&Vec::from_iter(self.files().map(|file| (reach, file))))?;
        self.reading.settled = settled;
        self.notices.extend(notices);
        if let Purpose::Load { needs_header: needed, .. } = &mut self.reading.purpose {
            *needed = needs_header;
        }
        Ok(self)
    }

    /// What is left out of them without the user's having said so.
    pub fn notices(&self) -> &[String] {
        &self.notices
    }

    fn of_snapshot(pieces: Vec<(Piece, u64)>, mut reading: Reading) -> Result<Files> {
        let columns = reading
            .parsed_options()?
            .wanted(&reading.fields, |field| &field.name)
            .into_iter()
            .map(|field| field.column())
            .collect::<Result<Vec<_>>>()?;
        if let Purpose::Query { .. } = reading.purpose {
            if !reading.columns.is_empty() || columns.is_empty() {
                return Err(Code::InvalidSetting
                    .error("a table of Iceberg takes no TYPES, and IGNORE must leave it a column"));
            }
            reading.columns = columns;
        }
        let pieces = pieces.into_iter().map(|(piece, rows)| (piece, rows.min(u32::MAX.into()))).collect();
        Ok(Files { reading, pieces, notices: Vec::new(), is_digested: false })
    }

    /// What the planner is told of them, for this `call`.
    pub fn table(&self, call: FileCall) -> FileTable {
        let (files, rows) = (self.pieces.len() as u64, self.pieces.iter().map(|(_, rows)| rows).sum());
        let mut columns = match self.reading.bad_rows {
            BadRows::Give => REJECTS.map(|(name, kind)| Column::new(name, kind)).into(),
            _ => self.reading.columns.clone(),
        };
        let shown = columns.len();
        let defaults = columns.iter().filter(|column| column.default.is_some()).count();
        columns.extend(
            (0..defaults).map(|at| Column::new(format!("given{NAME_SUFFIX}{at}"), ColumnType::Boolean)),
        );
        FileTable { call, columns, shown, is_digested: self.is_digested, files, rows }
    }

    /// Those that may have a row in the `ranges`, in hash partitions.
    pub fn deal(&self, ranges: &[Vec<ColumnRange>]) -> Result<DealtFiles> {
        deal::deal(&self.reading, &self.pieces, ranges)
    }

    pub fn files(&self) -> impl ExactSizeIterator<Item = &File> {
        self.pieces.iter().map(|(piece, _)| &piece.file)
    }

    pub fn bytes(&self) -> u64 {
        self.files().map(|file| file.bytes).sum()
    }

    /// Of the list, and of its copy in a plan.
    pub fn memory_bytes(&self) -> usize {
        let bytes = |file: &File| 2 * (file.address.len() + file.version.len());
        let of_deletes = |piece: &Piece| piece.deletes.iter().map(|it| bytes(&it.file)).sum::<usize>();
        self.pieces.iter().map(|(piece, _)| size_of::<Piece>() + bytes(&piece.file) + of_deletes(piece)).sum()
    }

    pub fn only(&self, is_kept: impl Fn(&File) -> bool) -> Files {
        Files {
            pieces: self.pieces.iter().filter(|(piece, _)| is_kept(&piece.file)).cloned().collect(),
            ..self.clone()
        }
    }

    pub fn with_bad_rows(&self, bad_rows: BadRows) -> Files {
        Files { reading: Reading { bad_rows, ..self.reading.clone() }, ..self.clone() }
    }

    /// Whether the INSERT that reads them is to give a digest of their values.
    pub fn with_digest(self, is_digested: bool) -> Files {
        Files { is_digested, ..self }
    }

    /// In runs of about so many `bytes`. A file of text keeps only one of the `cores` busy, so a run has one for each.
    pub fn parts(&self, bytes: u64, cores: usize) -> impl Iterator<Item = Files> {
        let (mut rest, files_min) = (&self.pieces[..], if self.reading.format.is_text() { cores } else { 1 });
        std::iter::from_fn(move || {
            let before =
                rest.iter().scan(0, |sum, (piece, _)| Some(std::mem::replace(sum, *sum + piece.file.bytes)));
            let files = before.take(FILES_OF_PART_MAX).take_while(|before| *before < bytes).count();
            let part = rest.split_off(..files.max(files_min).max(1).min(rest.len()))?;
            (!part.is_empty()).then(|| Files {
                reading: self.reading.clone(),
                pieces: part.into(),
                notices: Vec::new(),
                is_digested: self.is_digested,
            })
        })
    }
}

fn subject<'a>(reading: &'a Reading, columns: &'a [(String, Type)], options: &'a Options) -> Subject<'a> {
    let mut subject = Subject::of_load(columns, options);
    (subject.format, subject.fields) = (Some(reading.format), &reading.fields);
    (subject.written_options, subject.is_query) = (Some(&reading.options), reading.is_query());
    subject.are_listed = matches!(reading.purpose, Purpose::Load { are_listed: true, .. });
    subject
}

fn with_names(reading: &Reading, files: &[(&Reach, &File)]) -> Result<Settled> {
    subject(reading, &reading.names_and_types(), &reading.parsed_options()?).settle_names(files)
}
