//! Tables of Delta Lake, Iceberg and Hudi. Their folders keep files that were replaced or deleted, and only a log tells
//! those from the rest. So no file below such a table is read as a plain one.

use std::path::Path;
use std::sync::LazyLock;

use berth_objects::place::{Place, unreadable};
use berth_types::{Code, Error, Result};
use futures::{StreamExt, TryStreamExt, future};
use object_store::ObjectStore;
use object_store::path::Path as Key;
use regex::Regex;

use crate::file::File;

/// Each with the folder that has its log, and how the names of some files in there end.
/// Iceberg's manifests count too, since any number of them may be listed before its metadata.
const FORMATS: [(&str, &str, &[&str]); 3] = [
    ("Delta Lake", "_delta_log", &[""]),
    ("Iceberg", "metadata", &[".metadata.json", "-m0.avro"]),
    ("Hudi", ".hoodie", &[""]),
];
/// A `metadata` folder with none of Iceberg's files among so many is somebody else's.
const NAMES_LOOKED_AT_MAX: usize = 10_000;

/// The writers of such tables give each file a UUID.
static UUID: LazyLock<Regex> =
    LazyLock::new(|| Regex::new("[0-9a-f]{8}(-[0-9a-f]{4}){3}-").expect("a valid pattern"));

fn refuse(format: &str, folder: impl std::fmt::Display) -> Result<()> {
    let advice = match format {
        "Iceberg" => "use read_iceberg, or COPY with FORMAT iceberg",
        _ => "export the table to plain Parquet files in another folder, and load those",
    };
    Err(Code::Unsupported.error(format!(
        "{folder} is a table of {format}, whose files include rows that were replaced or deleted: {advice}"
    )))
}

/// Fails if this very folder is such a table. Anybody may have a private `metadata`, so that refusal is only kept in `unlisted`.
pub fn check_folder(folder: &Path, unlisted: &mut Option<Error>) -> Result<()> {
    for (format, log, endings) in FORMATS {
        let log = folder.join(log);
        let listed = log.read_dir().and_then(|entries| entries.take(NAMES_LOOKED_AT_MAX).collect());
        let entries = match if_present(listed.map_err(|cause| unreadable(&log.to_string_lossy(), cause))) {
            Err(error) if error.code == Code::Forbidden && format == "Iceberg" => {
                *unlisted = Some(error);
                continue;
            }
            listed => listed?,
        };
        if entries.iter().any(|entry| ends_in_any(&entry.file_name().to_string_lossy(), endings)) {
            return refuse(format, folder.display());
        }
    }
    Ok(())
}

/// Fails with the refusal that [`check_folder`] has kept, if a table's writer may have named one of the files.
pub fn check_unlisted(unlisted: Option<Error>, files: &[File]) -> Result<()> {
    let is_suspect = |file: &File| file.address.rsplit('/').next().is_some_and(|name| UUID.is_match(name));
    unlisted.filter(|_| files.iter().any(is_suspect)).map_or(Ok(()), Err)
}

/// Fails if one of these keys is in the log of such a table, or marks a partition of Hudi.
pub fn check_keys<'a>(bucket: &str, keys: impl Iterator<Item = &'a str>) -> Result<()> {
    for key in keys {
        // Its folders may have any names, so nothing else points to its log.
        if let Some((partition, _)) = key.split_once("/.hoodie_partition_metadata") {
            return refuse("Hudi", format_args!("s3://{bucket}/{partition}, or a folder above it,"));
        }
        let mut parts = key.rsplitn(3, '/').skip(1);
        let (parent, table) = (parts.next(), parts.next().unwrap_or_default());
        if let Some((format, ..)) =
            FORMATS.iter().find(|(_, log, endings)| parent == Some(log) && ends_in_any(key, endings))
        {
            return refuse(format, format_args!("s3://{bucket}/{table}"));
        }
    }
    Ok(())
}

/// Fails if `key`, where the `files` are, lies in such a table.
///
/// S3's users often may list only their prefix. That is enough, unless the files' names point to a table above it.
pub async fn check_above(
    place: &Place,
    store: &dyn ObjectStore,
    (bucket, key): (&str, &Key),
    files: &[File],
) -> Result<()> {
    let mut listings = Vec::new();
    for depth in 0..key.parts().count() {
        for (_, log, _) in FORMATS {
            let folder = Key::from_iter(key.parts().take(depth).chain([log.into()]));
            let listing = store.list(Some(&folder)).take(NAMES_LOOKED_AT_MAX).try_collect::<Vec<_>>();
            listings.push(async move { (depth, folder, listing.await) });
        }
    }
    for (depth, folder, listed) in future::join_all(listings).await {
        let is_suspect =
            || files.iter().any(|file| depth_of_table(&file.address).is_some_and(|it| it <= depth));
        match listed.map_err(|error| place.failure(&format!("s3://{bucket}/{folder}"), error)) {
            Err(error) if error.code == Code::Forbidden && !is_suspect() => {}
            listed => check_keys(bucket, if_present(listed)?.iter().map(|object| object.location.as_ref()))?,
        }
    }
    Ok(())
}

/// How many folders below its bucket the log of a file's table would be. None if no table's writer has named it.
fn depth_of_table(address: &str) -> Option<usize> {
    let mut names = address.strip_prefix("s3://")?.rsplit('/');
    let name = names.next().filter(|name| UUID.is_match(name))?;
    let mut folders = names.skip_while(|folder| folder.contains('=')).peekable();
    // Iceberg's, which names no file as Spark and Delta Lake do. It may spread them over folders named by a hash's bits.
    let is_hash =
        |folder: &&str| [4, 8].contains(&folder.len()) && folder.bytes().all(|it| b"01".contains(&it));
    if !name.starts_with("part-") {
        while folders.next_if(is_hash).is_some() {}
        folders.next_if_eq(&"data");
    }
    folders.count().checked_sub(1)
}

/// Of a log. Empty if it is not there. After any other failure, nobody knows what it has.
pub fn if_present<T>(listed: Result<Vec<T>>) -> Result<Vec<T>> {
    match listed {
        Err(error) if error.code == Code::UndefinedFile => Ok(Vec::new()),
        listed => listed.map_err(|error| error.at("a log may say that some of the files do not count")),
    }
}

fn ends_in_any(name: &str, endings: &[&str]) -> bool {
    endings.iter().any(|ending| name.ends_with(ending))
}
