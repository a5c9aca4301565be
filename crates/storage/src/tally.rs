//! What a scan holds: pages, decoded columns and batches. It asks before it makes more.

use berth_types::Result;

pub(crate) type Hold = dyn FnMut(usize) -> Result<()> + Send;

#[derive(Default)]
pub(crate) struct Tally {
    bytes: usize,
    pub hold: Option<Box<Hold>>,
}

impl Tally {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn add(&mut self, bytes: usize) -> Result<()> {
        self.set(self.bytes + bytes)
    }

    pub fn set(&mut self, bytes: usize) -> Result<()> {
        self.bytes = bytes;
        self.hold.as_mut().map_or(Ok(()), |hold| hold(bytes))
    }
}
