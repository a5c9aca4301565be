//! From what `berth load` is given to plain files on this machine. A file that is remote or compressed is copied to a
//! temporary one when its turn comes, so the disk needs room for one at a time.

use std::collections::{BTreeSet, HashMap};
use std::fs::File;
use std::io::Read;
use std::path::PathBuf;

use anyhow::{Result, bail};
use berth_lake::formats::{self, Readable};
use berth_lake::{Io, Place, apart, folders};
use tempfile::NamedTempFile;

pub struct Source {
    /// As the user would write it.
    pub name: String,
    pub bytes: u64,
    /// The names of the `name=value` folders by which Spark and Hive keep a column out of the files.
    pub partitioned_by: Vec<String>,
    place: Place,
    file: berth_lake::File,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Format {
    Parquet,
    Csv,
    JsonLines,
}

pub struct Plain {
    pub path: PathBuf,
    pub format: Format,
    copy: Option<NamedTempFile>,
}

/// Each address is a file, a folder or a glob, here or in S3. Files are in the order of their names.
pub async fn list(addresses: &[String]) -> Result<Vec<Source>> {
    let (mut all, mut partitioned_by) = (Vec::new(), BTreeSet::new());
    for address in addresses {
        let place = Place::of_client(address)?;
        let listed = place.clone();
        let files = apart(move |io| berth_lake::list(&io.reach(&listed))).await?;
        let source = |file: berth_lake::File| Source {
            name: file.address.clone(),
            bytes: file.bytes,
            partitioned_by: Vec::new(),
            place: place.clone(),
            file,
        };
        let found = Vec::from_iter(files.into_iter().map(source));
        let below =
            found.iter().flat_map(|file| folders::pairs(file.name.strip_prefix(address).unwrap_or_default()));
        partitioned_by.extend(below.map(|(name, _)| name.to_owned()));
        all.extend(found);
    }
    // A folder that an address itself has counts only if the files differ in it, as after the shell's `*`.
    let mut values = HashMap::new();
    for (name, value) in all.iter().flat_map(|file| folders::pairs(&file.name)) {
        partitioned_by.extend((*values.entry(name).or_insert(value) != value).then(|| name.to_owned()));
    }
    for file in &mut all {
        let names = folders::pairs(&file.name).map(|(name, _)| name.to_owned());
        file.partitioned_by = names.filter(|name| partitioned_by.contains(name)).collect();
    }
    Ok(all)
}

impl Source {
    /// Fails if only the name of a folder has the values of one of the `wanted` columns, which the file does not give.
    pub fn check_partitions(&self, wanted: &[String], given: &[String]) -> Result<()> {
        let is_among =
            |name: &str, names: &[String]| names.iter().any(|other| other.eq_ignore_ascii_case(name));
        match self.partitioned_by.iter().find(|name| is_among(name, wanted) && !is_among(name, given)) {
            Some(name) => bail!(
                "column {name} is only in the name of its folder, which is not read: write it into the files, or create the table without it"
            ),
            None => Ok(()),
        }
    }

    pub async fn plain(&self) -> Result<Plain> {
        let (place, file) = (self.place.clone(), self.file.clone());
        let (copy, start) = apart(move |io| Ok(plain_copy(&io, &place, file))).await??;
        let path = copy.as_ref().map_or(self.name.as_ref(), |copy| copy.path()).to_owned();
        let name = self.name.trim_end_matches(".gz").trim_end_matches(".zst");
        let format = match (name.rsplit('.').next(), &start[..]) {
            (Some("csv"), _) => Format::Csv,
            (Some("parquet"), _) | (_, [b'P', b'A', b'R', b'1', ..]) => Format::Parquet,
            (Some("json" | "jsonl" | "ndjson"), _) | (_, [b'{', b'"', ..]) => Format::JsonLines,
            _ => Format::Csv,
        };
        Ok(Plain { path, format, copy })
    }
}

impl Plain {
    pub fn is_a_copy(&self) -> bool {
        self.copy.is_some()
    }
}

impl Readable for Plain {
    fn stream(&self) -> Result<Box<dyn Read + Send>> {
        Ok(Box::new(File::open(&self.path)?))
    }
}

/// None if it is here and plain already. Also gives its first bytes.
fn plain_copy(io: &Io, place: &Place, file: berth_lake::File) -> Result<(Option<NamedTempFile>, Vec<u8>)> {
    let (file, mut copy) = (io.reach(place).open(file)?, None);
    let is_packed = file.is_packed()?;
    let unpacking =
        |error: anyhow::Error| if is_packed { error.context("it cannot be unpacked") } else { error };
    if is_packed || place.is_remote() {
        let copy = copy.insert(NamedTempFile::new()?);
        std::io::copy(&mut file.stream()?, copy).map_err(|error| unpacking(error.into()))?;
    }
    Ok((copy, formats::start_of(&file)?))
}
