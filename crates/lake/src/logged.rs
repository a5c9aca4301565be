//! Tables of Delta Lake, Iceberg and Hudi. Their folders keep files that were replaced or deleted, and only a log tells
//! those from the rest. So no file below such a table is read as a plain one.

use std::path::Path;

use berth_types::{Code, Result};
use futures::{StreamExt, TryStreamExt, future};
use object_store::ObjectStore;

/// Each with the folder that has its log, and how the names of some files in there end.
const FORMATS: [(&str, &str, &str); 3] =
    [("Delta Lake", "_delta_log", ""), ("Iceberg", "metadata", ".metadata.json"), ("Hudi", ".hoodie", "")];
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
    for (format, log, ending) in FORMATS {
        let mut entries =
            folder.join(log).read_dir().into_iter().flatten().flatten().take(NAMES_LOOKED_AT_MAX);
        if entries.any(|entry| entry.file_name().to_string_lossy().ends_with(ending)) {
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
            FORMATS.iter().find(|(_, log, ending)| parent == Some(log) && key.ends_with(ending))
        {
            return refuse(format, format_args!("s3://{bucket}/{table}"));
        }
    }
    Ok(())
}

/// Fails if `key` lies in such a table. What may not be listed cannot be told, and S3's users often may list only their prefix.
pub async fn check_above(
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
    let listed = future::join_all(listings).await;
    check_keys(bucket, listed.iter().flatten().flatten().map(|object| object.location.as_ref()))
}
