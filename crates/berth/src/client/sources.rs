//! From what `berth load` is given to plain files on this machine. A file that is remote or compressed is copied to a
//! temporary one when its turn comes, so the disk needs room for one at a time.

use std::collections::{BTreeSet, HashMap};
use std::fs::File;
use std::io::{BufReader, Read, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use berth_backup::s3;
use futures::TryStreamExt;
use object_store::{ObjectStore, ObjectStoreExt};
use tempfile::NamedTempFile;

use super::lakes;

const SILENCE_MAX: Duration = Duration::from_secs(60);
/// How files begin that would otherwise be taken for CSV in a wrong encoding.
const UNREAD_FORMATS: [(&[u8], &str); 7] = [
    (b"PK\x03\x04", "a workbook or a zip archive"),
    (b"\xd0\xcf\x11\xe0", "a workbook"),
    (b"BZh91AY&", "in bzip2"),
    (b"\xfd7zXZ", "in xz"),
    (b"Obj\x01", "Avro"),
    (b"ORC\x11", "ORC"),
    (b"ARROW1\0", "an Arrow file"),
];

pub struct Source {
    /// As the user would write it.
    pub name: String,
    pub bytes: u64,
    /// The names of the `name=value` folders by which Spark and Hive keep a column out of the files.
    pub partitioned_by: Vec<String>,
    remote: Option<(Arc<dyn ObjectStore>, object_store::path::Path)>,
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

/// Each address is a file, a folder, or `s3://` and a key or a prefix. Files are in the order of their names.
pub async fn list(addresses: &[String]) -> Result<Vec<Source>> {
    let (mut all, mut partitioned_by) = (Vec::new(), BTreeSet::new());
    for address in addresses {
        let found = match address.strip_prefix("s3://") {
            Some(rest) => in_s3(rest).await,
            None => check_above(Path::new(address)).and_then(|()| on_disk(Path::new(address))),
        };
        let mut found = found.with_context(|| format!("cannot read {address}"))?;
        ensure!(!found.is_empty(), "there are no files in {address}");
        found.sort_by(|one, other| one.name.cmp(&other.name));
        let below =
            found.iter().flat_map(|file| partitions(file.name.strip_prefix(address).unwrap_or_default()));
        partitioned_by.extend(below.map(|(name, _)| name.to_owned()));
        all.extend(found);
    }
    // A folder that an address itself has counts only if the files differ in it, as after the shell's `*`.
    let mut values = HashMap::new();
    for (name, value) in all.iter().flat_map(|file| partitions(&file.name)) {
        partitioned_by.extend((*values.entry(name).or_insert(value) != value).then(|| name.to_owned()));
    }
    for file in &mut all {
        let names = partitions(&file.name).map(|(name, _)| name.to_owned());
        file.partitioned_by = names.filter(|name| partitioned_by.contains(name)).collect();
    }
    Ok(all)
}

fn partitions(path: &str) -> impl Iterator<Item = (&str, &str)> {
    path.rsplit('/').skip(1).filter_map(|folder| folder.split_once('='))
}

/// Writers such as Spark leave `_SUCCESS` and `.crc` files beside the data.
fn is_data(name: &str) -> bool {
    !name.starts_with(['.', '_'])
}

fn check_above(path: &Path) -> Result<()> {
    // What has no such path is a pipe, or is missing, and gets an error of its own.
    path.canonicalize().iter().flat_map(|path| path.ancestors().skip(1)).try_for_each(lakes::check_folder)
}

fn on_disk(path: &Path) -> Result<Vec<Source>> {
    let metadata = path.metadata()?;
    if !metadata.is_dir() {
        ensure!(
            metadata.is_file(),
            "it is no regular file; to load from a pipe, use COPY ... FROM STDIN in psql"
        );
        let (name, bytes) = (path.display().to_string(), metadata.len());
        return Ok(vec![Source { name, bytes, partitioned_by: Vec::new(), remote: None }]);
    }
    lakes::check_folder(path)?;
    let mut found = Vec::new();
    for entry in path.read_dir()? {
        let entry = entry?;
        if is_data(&entry.file_name().to_string_lossy()) {
            found.extend(on_disk(&entry.path())?);
        }
    }
    Ok(found)
}

/// The keys and the endpoint come from the `AWS_*` variables, or the machine's role.
async fn in_s3(address: &str) -> Result<Vec<Source>> {
    let (bucket, key) = address.split_once('/').unwrap_or((address, ""));
    let client = object_store::ClientOptions::new().with_timeout_disabled().with_read_timeout(SILENCE_MAX);
    let builder = s3::options_of_command().and_then(|options| s3::builder(bucket, &options, client));
    let store: Arc<dyn ObjectStore> = Arc::new(builder.map_err(anyhow::Error::from_boxed)?.build()?);
    let prefix = object_store::path::Path::parse(key)?;
    let mut objects: Vec<_> = store.list(Some(&prefix)).try_collect().await?;
    lakes::check_keys(bucket, objects.iter().map(|object| object.location.as_ref()))?;
    lakes::check_above(&store, bucket, &prefix).await?;
    // S3's console marks a folder by an empty object, whose last slash the library drops.
    let parents =
        objects.iter().filter_map(|object| Some(object.location.as_ref().rsplit_once('/')?.0.to_owned()));
    let folders = BTreeSet::from_iter(parents.chain([prefix.to_string()]));
    objects.retain(|object| object.size > 0 || !folders.contains(object.location.as_ref()));
    objects.retain(|object| {
        object.location.parts().skip(prefix.parts().count()).all(|part| is_data(part.as_ref()))
    });
    if objects.is_empty() && !key.is_empty() {
        objects.push(store.head(&prefix).await?);
    }
    let source = |object: object_store::ObjectMeta| Source {
        name: format!("s3://{bucket}/{}", object.location),
        bytes: object.size,
        partitioned_by: Vec::new(),
        remote: Some((store.clone(), object.location)),
    };
    Ok(objects.into_iter().map(source).collect())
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
        let mut copy = None;
        if let Some((store, key)) = &self.remote {
            let (file, mut chunks) =
                (copy.insert(NamedTempFile::new()?), store.get(key).await?.into_stream());
            while let Some(chunk) = chunks.try_next().await? {
                file.write_all(&chunk)?;
            }
        }
        let path_of = |copy: &Option<NamedTempFile>| {
            copy.as_ref().map_or(Path::new(&self.name), |file| file.path()).to_owned()
        };
        let file = File::open(path_of(&copy))?;
        let unpacked: Option<Box<dyn Read>> = match start_of(&path_of(&copy))?[..] {
            [0x1f, 0x8b, ..] => Some(Box::new(flate2::bufread::MultiGzDecoder::new(BufReader::new(file)))),
            [0x28, 0xb5, 0x2f, 0xfd, ..] => Some(Box::new(zstd::Decoder::new(file)?)),
            [] | [0x1f] | [0x28] | [0x28, 0xb5] | [0x28, 0xb5, 0x2f]
                if self.name.ends_with(".gz") || self.name.ends_with(".zst") =>
            {
                bail!("it was cut short")
            }
            _ => None,
        };
        if let Some(mut unpacked) = unpacked {
            std::io::copy(&mut unpacked, copy.insert(NamedTempFile::new()?))
                .context("it cannot be unpacked")?;
        }
        let (path, name) = (path_of(&copy), self.name.trim_end_matches(".gz").trim_end_matches(".zst"));
        let start = start_of(&path)?;
        if let Some((_, format)) = UNREAD_FORMATS.iter().find(|(magic, _)| start.starts_with(magic)) {
            bail!("it is {format}, which is not read: save it as CSV or Parquet, plain or in gzip or zstd");
        }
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

fn start_of(path: &Path) -> Result<Vec<u8>> {
    let mut start = Vec::new();
    File::open(path)?.take(8).read_to_end(&mut start)?;
    Ok(start)
}
