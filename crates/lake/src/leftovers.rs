//! Files that lie among a place's data but are no part of it, which only their neighbours or a log can tell.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::io::{BufRead, BufReader};

use anyhow::Context;
use berth_types::{Code, Result};
use glob::Pattern;
use serde::Deserialize;

use crate::file::{File, Reach};
use crate::formats::Readable;
use crate::listing::{list, list_all};
use crate::logged::if_present;
use crate::threads::side_by_side;

/// Where a stream of Spark lists the files of each batch that it has committed.
const STREAM_LOG: &str = "_spark_metadata";

/// A line of that log.
#[derive(Deserialize)]
struct Logged {
    path: String,
}

/// The files of a place, in the order of their names, and notices of those that are left out.
pub fn list_data(reach: &Reach) -> Result<(Vec<File>, Vec<String>)> {
    let (mut files, place) = (list(reach)?, &reach.place.address);
    let mut notices = drop_hidden(&mut files, place)?;
    notices.extend(drop_uncommitted(&mut files, reach)?);
    if files.is_empty() {
        let why = notices.first().map_or("names that begin with _ are left out", String::as_str);
        return Err(Code::UndefinedFile.error(format!("there are no files in {place}: {why}")));
    }
    Ok((files, notices))
}

/// `_day=1/` gives a column, and `_old_year=2025/` beside `year=2025/` has been set aside. Fails if a folder may be either.
fn drop_hidden(files: &mut Vec<File>, place: &str) -> Result<Vec<String>> {
    let written = Vec::from_iter(
        place.split('/').filter(|name| name.starts_with('_')).map(|it| (it, Pattern::new(it))),
    );
    let is_hidden = |name: &str| {
        let is_written = || {
            written.iter().any(|(own, glob)| *own == name || glob.as_ref().is_ok_and(|it| it.matches(name)))
        };
        name.starts_with('_') && name.contains('=') && !is_written()
    };
    files.retain(|file| !is_hidden(name_of(&file.address)));
    if !files.iter().any(|file| file.address.split('/').any(is_hidden)) {
        return Ok(Vec::new());
    }
    let set_aside = set_aside(files, &is_hidden);
    files.retain(|file| steps(&file.address).all(|(above, _)| !set_aside.contains(above)));
    check_all_are_columns(files, &is_hidden)?;
    let others = if set_aside.len() > 1 { ", and others like it," } else { "" };
    let notice =
        |folder| format!("{folder}{others} is taken for a folder that was set aside, and is left out");
    Ok(set_aside.first().map(notice).into_iter().collect())
}

/// Each name in an address, after all that stands before it.
fn steps(address: &str) -> impl Iterator<Item = (&str, &str)> {
    let starts = [0].into_iter().chain(address.match_indices('/').map(|(at, _)| at + 1));
    starts.zip(address.split('/')).map(|(start, name)| (&address[..start], name))
}

fn column_of(folder: &str) -> Option<&str> {
    folder.split_once('=').map(|(column, _)| column).filter(|column| !column.is_empty())
}

/// An empty file is a marker, and tells nothing of where the data is.
fn with_data(files: &[File]) -> impl Iterator<Item = &str> {
    files.iter().filter(|file| file.bytes > 0).map(|file| &*file.address)
}

/// Hidden folders that have a prefix before the column of another folder of their level. Each ends with a slash.
fn set_aside(files: &[File], is_hidden: &dyn Fn(&str) -> bool) -> BTreeSet<String> {
    let mut columns = HashMap::<_, HashSet<_>>::new();
    let folders = HashSet::<_>::from_iter(files.iter().flat_map(|it| steps(folder_of(&it.address))));
    for (above, name) in &folders {
        columns.entry(level(above)).or_default().extend(column_of(name));
    }
    let is_set_aside = |(above, name): &(&str, &str)| {
        let own = column_of(name).unwrap_or_default();
        let mut ends = own.match_indices(['_', '.', '-']).flat_map(|(at, _)| [&own[at..], &own[at + 1..]]);
        is_hidden(name) && ends.any(|end| end != own && columns[&level(above)].contains(end))
    };
    folders.into_iter().filter(is_set_aside).map(|(above, name)| format!("{above}{name}/")).collect()
}

/// They are if all data lies in such folders, and each stands only beside folders of its own column.
fn check_all_are_columns(files: &[File], is_hidden: &dyn Fn(&str) -> bool) -> Result<()> {
    let hidden = BTreeMap::from_iter(with_data(files).flat_map(steps).filter(|(_, name)| is_hidden(name)));
    for address in with_data(files) {
        let beside = steps(address).find_map(|(above, name)| {
            hidden.get_key_value(above).filter(|it| column_of(it.1) != column_of(name))
        });
        let elsewhere = || hidden.first_key_value().filter(|_| !address.split('/').any(is_hidden));
        if let Some((above, name)) = beside.or_else(elsewhere) {
            let column = column_of(name).unwrap_or_default();
            return Err(Code::FileError.error(format!(
                "{above}{name} may be a part of the data, or have been set aside from {address}: name the folders to \
                 read in the place, by {column}=* or [!_]*"
            )));
        }
    }
    Ok(())
}

/// Of a folder that has this path `above` it: its table, and how deep it lies in that.
fn level(above: &str) -> (&str, usize) {
    let names = above.split_inclusive('/').rev().skip_while(|name| name.contains('='));
    (&above[..names.map(str::len).sum()], above.matches('/').count())
}

fn folder_of(address: &str) -> &str {
    address.rsplit_once('/').map_or("", |(folder, _)| folder)
}

/// A batch that failed is run again, and its first files stay.
fn drop_uncommitted(files: &mut Vec<File>, reach: &Reach) -> Result<Vec<String>> {
    let of_spark = files.iter().filter(|file| is_of_spark(file));
    let tables = Vec::from_iter(BTreeSet::from_iter(of_spark.map(|file| table_of(file).to_owned())));
    let logs = side_by_side(&tables, |table| committed(reach, table))?;
    let (logs, mut dropped) =
        (HashMap::<_, _>::from_iter(tables.iter().map(String::as_str).zip(logs)), BTreeSet::new());
    files.retain(|file| match logs.get_key_value(table_of(file)) {
        Some((table, Some(names))) if is_of_spark(file) && !names.contains(name_of(&file.address)) => {
            dropped.insert(table);
            false
        }
        _ => true,
    });
    let notice = |table| format!("files that {table}{STREAM_LOG} does not list as committed are left out");
    Ok(dropped.into_iter().map(notice).collect())
}

/// Their names, each of which has a UUID. None if no stream writes there.
fn committed(reach: &Reach, table: &str) -> Result<Option<HashSet<String>>> {
    let log = reach.io.reach(&reach.place.for_own_check(format!("{table}{STREAM_LOG}/")));
    let numbered =
        |file: File| Some((name_of(&file.address).trim_end_matches(".compact").parse::<u64>().ok()?, file));
    let batches = Vec::from_iter(if_present(list_all(&log))?.into_iter().filter_map(numbered));
    // A compacted one has all those before it.
    let first = batches.iter().filter(|(_, file)| file.address.ends_with(".compact")).map(|it| it.0).max();
    let mut names = HashSet::new();
    for (_, file) in batches.iter().filter(|(number, _)| Some(*number) >= first) {
        let file = log.open(file.clone())?;
        let mut read = || {
            // The first line is the version.
            for line in BufReader::new(file.stream()?).lines().skip(1) {
                // The parser's error would quote the line.
                let logged = serde_json::from_str::<Logged>(&line?).ok().context("a line names no file")?;
                names.insert(name_of(&logged.path).to_owned());
            }
            anyhow::Ok(())
        };
        read().context("it is no log of a stream of Spark").map_err(|error| file.blame(error))?;
    }
    Ok((!batches.is_empty()).then_some(names))
}

fn name_of(address: &str) -> &str {
    address.rsplit('/').next().unwrap_or(address)
}

/// `part-00000-UUID-c000.snappy.parquet`, or with `.c000`.
fn is_of_spark(file: &File) -> bool {
    name_of(&file.address).strip_prefix("part-").is_some_and(|rest| rest.matches('-').count() >= 5)
}

/// The folder above those of its partition, with a last slash.
fn table_of(file: &File) -> &str {
    level(file.address.trim_end_matches(|it| it != '/')).0
}
