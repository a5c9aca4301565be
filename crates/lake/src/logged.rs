//! Tables of Delta Lake, Iceberg and Hudi. Their folders keep files that were replaced or deleted, and only a log tells
//! those from the rest. So no file below such a table is read as a plain one.

use std::path::Path;

use berth_objects::place::{Place, unreadable};
use berth_types::{Code, Result};
use futures::{StreamExt, TryStreamExt, future};
use object_store::ObjectStore;

/// Each with the folder that has its log, and how the names of some files in there end.
/// Iceberg's manifests count too, since any number of them may be listed before its metadata.
const FORMATS: [(&str, &str, &[&str]); 3] = [
    ("Delta Lake", "_delta_log", &[""]),
    ("Iceberg", "metadata", &[".metadata.json", "-m0.avro"]),
    ("Hudi", ".hoodie", &[""]),
];
/// A `metadata` folder with none of Iceberg's files among so many is somebody else's.
const NAMES_LOOKED_AT_MAX: usize = 10_000;

fn refuse(format: &str, folder: impl std::fmt::Display) -> Result<()> {
    let advice = match format {
        "Iceberg" => "use read_iceberg, or COPY with FORMAT iceberg",
        _ => "export the table to plain Parquet files in another folder, and load those",
    };
    Err(Code::Unsupported.error(format!(
        "{folder} is a table of {format}, whose files include rows that were replaced or deleted: {advice}"
    )))
}

/// Fails if this very folder is such a table.
pub fn check_folder(folder: &Path) -> Result<()> {
    for (format, log, endings) in FORMATS {
        let log = folder.join(log);
        let listed = log.read_dir().and_then(|entries| entries.take(NAMES_LOOKED_AT_MAX).collect());
        let entries = if_permitted(listed.map_err(|cause| unreadable(&log.to_string_lossy(), cause)))?;
        if entries.iter().any(|entry| ends_in_any(&entry.file_name().to_string_lossy(), endings)) {
            return refuse(format, folder.display());
        }
    }
    Ok(())
}

/// Fails if one of these keys is in the log of such a table.
pub fn check_keys<'a>(bucket: &str, keys: impl Iterator<Item = &'a str>) -> Result<()> {
    for key in keys {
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

/// Fails if `key` lies in such a table. What may not be listed cannot be told, and S3's users often may list only their prefix.
pub async fn check_above(
    place: &Place,
    store: &dyn ObjectStore,
    bucket: &str,
    key: &object_store::path::Path,
) -> Result<()> {
    let mut listings = Vec::new();
    for depth in 0..key.parts().count() {
        for (_, log, _) in FORMATS {
            let folder = object_store::path::Path::from_iter(key.parts().take(depth).chain([log.into()]));
            listings.push(store.list(Some(&folder)).take(NAMES_LOOKED_AT_MAX).try_collect::<Vec<_>>());
        }
    }
    for listed in future::join_all(listings).await {
        let objects = if_permitted(listed.map_err(|error| place.failure(&place.address, error)))?;
        check_keys(bucket, objects.iter().map(|object| object.location.as_ref()))?;
    }
    Ok(())
}

/// Empty if the folder is not there, or may not be listed. After any other failure, nobody knows what it has.
pub fn if_permitted<T>(listed: Result<Vec<T>>) -> Result<Vec<T>> {
    match listed {
        Err(error) if matches!(error.code, Code::UndefinedFile | Code::Forbidden) => Ok(Vec::new()),
        listed => listed,
    }
}

fn ends_in_any(name: &str, endings: &[&str]) -> bool {
    endings.iter().any(|ending| name.ends_with(ending))
}
