//! From what `berth load` is given to plain files on this machine. A file that is remote or compressed is copied to a
//! temporary one when its turn comes, so the disk needs room for one at a time.

use std::fs::File;
use std::io::Read;
use std::path::PathBuf;

use anyhow::{Result, bail};
use berth_lake::formats::names::Names;
use berth_lake::formats::options::Options;
use berth_lake::formats::{Readable, folders};
use berth_lake::settle::{Subject, format_of};
use berth_lake::{Io, Place, apart};
use berth_types::FileFormat;
use tempfile::NamedTempFile;
use tokio_postgres::types::Type;

use super::order;

pub struct Source {
    /// As the user would write it.
    pub name: String,
    pub bytes: u64,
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

/// Each address is a file, a folder or a glob, here or in S3. Files are in the order of their names, and a feed's
/// in [that of their numbers](order).
pub async fn list(addresses: &[String], is_feed: bool) -> Result<Vec<Source>> {
    if is_feed {
        order::check_meant(addresses)?;
    }
    let mut all = Vec::new();
    for address in addresses {
        let place = Place::of_client(address)?;
        let listed = place.clone();
        let (mut files, notices) = apart(move |io| berth_lake::list_data(&io.reach(&listed))).await?;
        notices.iter().for_each(|notice| eprintln!("notice: {notice}"));
        if is_feed {
            order::sort(&mut files)?;
        }
        let source = |file: berth_lake::File| Source {
            name: file.address.clone(),
            bytes: file.bytes,
            place: place.clone(),
            file,
        };
        all.extend(files.into_iter().map(source));
    }
    Ok(all)
}

/// `options`, with what holds for all the files. `columns` are none if the table is yet to be made.
/// `key` is that of a load that only deletes.
pub async fn settled(
    inputs: &[Source],
    columns: &[(String, Type)],
    key: Option<Vec<String>>,
    options: &Options,
) -> Result<Options> {
    let files =
        Vec::from_iter(inputs.chunk_by(|one, next| one.place.address == next.place.address).map(|alike| {
            (alike[0].place.clone(), Vec::from_iter(alike.iter().map(|input| input.file.clone())))
        }));
    let (columns, mut options) = (columns.to_vec(), options.clone());
    let settle = move |io: Io| {
        let reached = Vec::from_iter(files.iter().map(|(place, files)| (io.reach(place), files)));
        let files = reached.iter().flat_map(|(reach, files)| files.iter().map(move |file| (reach, file)));
        let files = Vec::from_iter(files);
        options.settled = Subject::of_load(&columns, &options).settle_names(&files)?;
        if !columns.is_empty() {
            let mut subject = Subject::of_load(&columns, &options);
            subject.key = key.as_deref();
            options.settled = subject.settle(&files)?.settled;
        }
        Ok(options)
    };
    Ok(apart(settle).await?)
}

impl Source {
    /// The names of the `name=value` folders by which Spark and Hive keep a column out of the files.
    pub fn partitioned_by(&self, options: &Options) -> Vec<String> {
        options.wanted(folders::names(&self.name), |it| it)
    }

    /// Fails if only the name of a folder has the values of one of the `wanted` columns, which the file does not give.
    pub fn check_partitions(&self, wanted: &[String], given: &[String], options: &Options) -> Result<()> {
        let folders = self.partitioned_by(options);
        let mut found = Names::from_iter(wanted).matched(&folders).into_iter().zip(&folders);
        match found.find_map(|(at, name)| (!given.contains(&wanted[at?])).then_some(name)) {
            Some(name) => bail!(
                "column {name} is only in the name of its folder, which is not read: write it into the files, load them with COPY, or give --ignore {name}"
            ),
            None => Ok(()),
        }
    }

    pub async fn plain(&self) -> Result<Plain> {
        let (place, file) = (self.place.clone(), self.file.clone());
        let (copy, format) = apart(move |io| Ok(plain_copy(&io, &place, file))).await??;
        let path = copy.as_ref().map_or(self.name.as_ref(), |copy| copy.path()).to_owned();
        let format = match format {
            FileFormat::Csv => Format::Csv,
            FileFormat::Json => Format::JsonLines,
            FileFormat::Parquet | FileFormat::Iceberg => Format::Parquet,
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

/// None if it is here and plain already. Also gives its format.
fn plain_copy(io: &Io, place: &Place, file: berth_lake::File) -> Result<(Option<NamedTempFile>, FileFormat)> {
    let (file, mut copy) = (io.reach(place).open(file)?, None);
    let is_packed = file.is_packed()?;
    let unpacking =
        |error: anyhow::Error| if is_packed { error.context("it cannot be unpacked") } else { error };
    if is_packed || place.is_remote() {
        let copy = copy.insert(NamedTempFile::new()?);
        std::io::copy(&mut file.stream()?, copy).map_err(|error| unpacking(error.into()))?;
    }
    Ok((copy, format_of(&file)?))
}
