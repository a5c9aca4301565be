//! Keeps a spare of the catalog for the coordinators, which only they can read. It may be lost.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::Path;
use std::sync::Arc;

use berth_protocol::members::{FetchSpare, KeepSpare};
use berth_rpc::Router;
use berth_types::{Error, Version};
use parking_lot::Mutex;

use crate::Replicas;
use crate::folder::SPARE;

impl Replicas {
    pub(crate) fn route_spares(self: &Arc<Self>, router: &mut Router) {
        let (this, newest) = (self.clone(), Arc::new(Mutex::new(Version(0))));
        router.on(move |KeepSpare { to, version, spare }| {
            let (this, newest, path) = (this.clone(), newest.clone(), this.config.data_dir.join(SPARE));
            let keep = move || {
                let mut newest = newest.lock();
                if version >= *newest {
                    replace(&path, &spare)?;
                    *newest = version;
                }
                Ok::<_, io::Error>(())
            };
            async move {
                this.check_addressee(to)?;
                this.on_disk(move |_| keep()).await?.map_err(Error::internal)
            }
        });
        let this = self.clone();
        // Also before it has joined, which it cannot until the era is settled.
        router.on(move |FetchSpare| {
            let (this, path) = (this.clone(), this.config.data_dir.join(SPARE));
            async move {
                match this.on_disk(|_| fs::read(path)).await? {
                    Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
                    read => Ok(Some(read.map_err(Error::internal)?.into())),
                }
            }
        });
    }
}

fn replace(path: &Path, contents: &[u8]) -> io::Result<()> {
    let next = path.with_extension("next");
    let mut file = File::create(&next)?;
    file.write_all(contents).and_then(|()| file.sync_all()).inspect_err(|_| drop(fs::remove_file(&next)))?;
    fs::rename(next, path)?;
    File::open(path.parent().expect("it is a file"))?.sync_all()
}
