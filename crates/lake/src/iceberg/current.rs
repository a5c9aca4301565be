//! Which metadata file of an Iceberg table is the current one. Only its catalog knows, so any sign of doubt is an error.

use std::io::{BufReader, Read};
use std::sync::Arc;

use anyhow::Context;
use berth_types::{Code, Result};
use serde::Deserialize;
use serde::de::DeserializeOwned;

use crate::file::{File, Reach};
use crate::formats::Readable;
use crate::listing::list_all;
use crate::threads::side_by_side;

const METADATA_BYTES_MAX: u64 = 256 << 20;
/// By which writers tell the current version to readers without a catalog.
const HINT: &str = "version-hint.text";
const HINT_BYTES_MAX: u64 = 4096;
/// Each commit that lost a race may have left a file with its winner's number. The newest so many are looked at.
const RIVALS_MAX: usize = 16;

#[derive(Default, Deserialize)]
#[serde(rename_all = "kebab-case")]
struct Identity {
    table_uuid: Option<String>,
    last_updated_ms: Option<i64>,
}

/// The place is that file, or the table's folder. There it has the highest number: `v7.metadata.json`, or
/// `00007-UUID.metadata.json`. The second is written before the catalog accepts it, so without a hint it is a guess.
pub fn metadata(reach: &Reach, may_guess: bool) -> Result<File> {
    let (table, mut within) = (&reach.place.address, reach.clone());
    if stem(table).is_some() {
        return reach.file(table);
    }
    Arc::make_mut(&mut within.place).address = format!("{}/metadata/", table.trim_end_matches('/'));
    let none = || {
        Code::UndefinedFile
            .error(format!("{table} is no table of Iceberg: it has no metadata/*.metadata.json"))
    };
    let all =
        list_all(&within).map_err(|error| if error.code == Code::UndefinedFile { none() } else { error })?;
    let mut files = Vec::from_iter(all.iter().filter_map(|file| Some((number(stem(&file.address)?), file))));
    files.sort_by_key(|(number, _)| *number);
    let &(_, highest) = files.last().ok_or_else(none)?;
    // Getting such a name is the commit itself, and the hint is written after that.
    let is_commit =
        |file: &File| stem(&file.address).and_then(|it| it.strip_prefix('v')?.parse::<u64>().ok()).is_some();
    let is_hinted = if is_commit(highest) { None } else { is_hinted(reach, &all, highest)? };
    let is_in_doubt = match &files[..] {
        // The first two are of a table that was dropped and made again, and the last two of a commit that failed.
        [(first, _), (second, _), ..] => {
            first.is_none()
                || first == second
                || files[files.len() - 2].0 == files[files.len() - 1].0
                || is_hinted == Some(false)
                || has_successor(reach, &files, highest)?
        }
        _ => false,
    };
    let is_known = is_hinted == Some(true) || files.iter().all(|(_, file)| is_commit(file));
    if is_in_doubt || !is_known && !may_guess {
        let guess = ", or GUESS_VERSION to read the newest, which a commit that failed may have left";
        return Err(Code::FileError.error(format!(
            "only its catalog knows which metadata file of {table} is current: give that file's address as the place{}",
            if is_in_doubt { "" } else { guess }
        )));
    }
    Ok(highest.clone())
}

pub fn parse<T: DeserializeOwned>(reach: &Reach, file: &File) -> Result<T> {
    let file = reach.open(file.clone())?;
    let parse =
        || anyhow::Ok(serde_json::from_reader(BufReader::new(file.stream()?.take(METADATA_BYTES_MAX)))?);
    parse().context("it is no metadata of Iceberg").map_err(|error| file.blame(error))
}

/// None unless it is the address of a metadata file.
fn stem(address: &str) -> Option<&str> {
    let stem = address.rsplit('/').next()?.trim_end_matches(".gz").strip_suffix(".metadata.json")?;
    Some(stem.trim_end_matches(".gz"))
}

fn number(stem: &str) -> Option<u64> {
    stem.trim_start_matches('v').split(['-', '.']).next()?.parse().ok()
}

/// None if the table has no hint.
fn is_hinted(reach: &Reach, all: &[File], file: &File) -> Result<Option<bool>> {
    let own = stem(&file.address).unwrap_or_default();
    let Some(hint) = all.iter().find(|file| file.address.rsplit('/').next() == Some(HINT)) else {
        return Ok(None);
    };
    let hint = reach.open(hint.clone())?.range(0..hint.bytes.min(HINT_BYTES_MAX))?;
    let hint = String::from_utf8_lossy(hint.trim_ascii());
    Ok(Some(match hint.parse() {
        Ok(hinted) => number(own) == Some(hinted),
        Err(_) => stem(&hint).unwrap_or(hint.trim_end_matches(".gz")) == own,
    }))
}

/// Whether another table was written in this folder after `highest`. Its numbers are below those of the dropped one, or
/// among them.
fn has_successor(reach: &Reach, files: &[(Option<u64>, &File)], highest: &File) -> Result<bool> {
    let rivals = files.chunk_by(|one, next| one.0 == next.0).filter(|alike| alike.len() > 1).flatten();
    let others = rivals.rev().take(RIVALS_MAX).chain(files.first()).map(|(_, file)| *file);
    let identity = |file: &&File| match parse::<Identity>(reach, file) {
        // It has been pruned since it was listed, or its writer died.
        Err(error) if matches!(error.code, Code::UndefinedFile | Code::BadCopyFormat) => {
            Ok(Identity::default())
        }
        parsed => parsed,
    };
    let mut all = side_by_side(&Vec::from_iter(others.chain([highest])), identity)?;
    let Some(own) = all.pop().filter(|own| own.table_uuid.is_some()) else { return Ok(false) };
    let is_another = |it: &&Identity| it.table_uuid.is_some() && it.table_uuid != own.table_uuid;
    Ok(all.iter().filter(is_another).any(|other| other.last_updated_ms >= own.last_updated_ms))
}
