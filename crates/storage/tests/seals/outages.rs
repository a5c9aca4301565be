//! Which failed reads of a sealed file start its repair.

use std::path::Path;
use std::process::Command;

use berth_storage::ScrubCursor;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use super::*;

/// Each says whether it has read the file.
type Reader = fn(&Bucket, &Sealed) -> Option<bool>;

const READERS: [(&str, Reader); 5] = [
    ("a scan", |bucket, sealed| Some(bucket.scan(sealed.contents.clone(), Vec::new()).is_ok())),
    ("a scrub", |bucket, _| bucket.store.scrub(ScrubCursor::default(), u64::MAX).map(|_| true)),
    ("a peer", |bucket, sealed| Some(bucket.store.export_range(KEY, sealed.file.id, 0, 1000).is_some())),
    ("a check", |bucket, sealed| Some(bucket.store.verify_staged(KEY, sealed.file.id))),
    ("a backup", |bucket, sealed| {
        let part = sealed.contents.parts().next()?;
        Some(bucket.store.read_live_rows(part, &bucket.table.columns).all(|rows| rows.is_ok()))
    }),
];

struct Sealed {
    path: PathBuf,
    file: SealedFile,
    contents: berth_storage::Contents,
}

/// With one file, which is not open. If it `was_read`, its list of row groups is in memory.
fn sealed(was_read: bool) -> (Bucket, Sealed) {
    let mut bucket = Bucket::new();
    bucket.commit(rows(30_000, 0, |_| Some(0)));
    let (file, path) = (bucket.seal().files[0].clone(), bucket.files().remove(0).0);
    bucket.restart(0);
    if was_read {
        bucket.check();
        let bytes = fs::read(&path).unwrap();
        fs::remove_file(&path).and_then(|()| fs::write(&path, bytes)).unwrap();
    }
    let contents = bucket.contents();
    (bucket, Sealed { path, file, contents })
}

#[test]
fn too_many_open_files_start_no_repair() {
    // The limit is the process's, which other tests share.
    if std::env::var_os("BERTH_TEST_IS_ALONE").is_none() {
        let name = std::thread::current().name().unwrap().to_owned();
        let mut alone = Command::new(std::env::current_exe().unwrap());
        let printed = alone.args(["--exact", &name]).env("BERTH_TEST_IS_ALONE", "1").output().unwrap().stdout;
        let printed = String::from_utf8_lossy(&printed);
        return assert!(printed.contains("ok. 1 passed"), "{printed}");
    }
    let limit = getrlimit(Resource::Nofile);
    for (reader, read) in READERS {
        for was_read in [false, true] {
            let (bucket, sealed) = sealed(was_read);
            setrlimit(Resource::Nofile, Rlimit { current: Some(0), ..limit }).unwrap();
            let has_read = read(&bucket, &sealed);
            setrlimit(Resource::Nofile, limit).unwrap();
            assert!(has_read != Some(true) && bucket.store.damaged_segments() == 0, "{reader}, {was_read}");
            assert_ne!(read(&bucket, &sealed), Some(false), "{reader}, {was_read}");
            bucket.check();
        }
    }
}

#[test]
fn a_file_that_is_gone_or_cut_or_on_a_failing_disk_is_repaired() {
    type Harm = fn(&Path) -> std::io::Result<()>;
    let harms: [(&str, Harm); 3] = [
        ("gone", |_| Ok(())),
        ("cut", |path| fs::write(path, "")),
        // Its first pages give EIO.
        ("failing", |path| std::os::unix::fs::symlink("/proc/self/mem", path)),
    ];
    for (reader, read) in READERS {
        for (harm, replace) in harms {
            let (bucket, sealed) = sealed(true);
            fs::remove_file(&sealed.path).and_then(|()| replace(&sealed.path)).unwrap();
            assert_ne!(read(&bucket, &sealed), Some(true), "{reader}, {harm}");
            assert_eq!(bucket.store.lacking([(KEY, bucket.vote.head)]).len(), 1, "{reader}, {harm}");
        }
    }
}
