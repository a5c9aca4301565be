//! Where a sealed file's bytes go as they are made: to memory while it might fit in a pack, and then to disk.

use std::io::{self, Write};

use berth_types::SegmentId;
use bytes::Bytes;

use crate::log::files::{OWN_FILE_BYTES_MIN, Temporary, id_of};
use crate::{Purpose, Store};

pub(super) struct Output<'a> {
    store: &'a Store,
    hasher: blake3::Hasher,
    buffer: Vec<u8>,
    file: Option<Temporary>,
}

pub(super) enum Written {
    Small(Bytes),
    Large(Temporary),
}

impl Output<'_> {
    pub fn new(store: &Store) -> Output<'_> {
        Output { store, hasher: blake3::Hasher::new(), buffer: Vec::new(), file: None }
    }

    /// With its name and its length.
    pub fn finish(mut self) -> io::Result<(Written, SegmentId, u32)> {
        self.flush()?;
        let length = u32::try_from(self.hasher.count()).map_err(|_| io::ErrorKind::InvalidData)?;
        let written = self.file.map_or_else(|| Written::Small(self.buffer.into()), Written::Large);
        Ok((written, id_of(self.hasher.finalize()), length))
    }
}

impl Write for Output<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.hasher.update(bytes);
        if self.buffer.len() + bytes.len() < OWN_FILE_BYTES_MIN as usize {
            self.buffer.extend(bytes);
            return Ok(bytes.len());
        }
        if self.file.is_none() {
            self.file = Some(self.store.create_temporary(Purpose::Replace)?);
        }
        self.flush()?;
        self.file.iter_mut().try_for_each(|file| file.write_all(bytes))?;
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        if let Some(file) = &mut self.file {
            file.write_all(&self.buffer)?;
            self.buffer.clear();
        }
        Ok(())
    }
}
