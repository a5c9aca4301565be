use std::sync::{Arc, mpsc};
use std::thread::{self, ThreadId};
use std::time::{Duration, Instant};

use arrow::array::{ArrayRef, Int64Array, RecordBatch};
use berth_exchange::{SpillDisk, SpillFile};
use berth_types::Result;

fn file_of(mib: usize, disk: Arc<SpillDisk>) -> Result<SpillFile> {
    let noise = (0..(mib << 17) as i64).map(|n| n.wrapping_mul(0x5851_f42d_4c95_7f2d));
    let values: ArrayRef = Arc::new(Int64Array::from_iter_values(noise));
    let mut file = SpillFile::create(disk)?;
    file.append(RecordBatch::try_from_iter([("n", values)]).unwrap().into()).map(|_| file)
}

#[test]
fn only_a_large_file_is_closed_on_another_thread() {
    struct Witness(mpsc::Sender<ThreadId>);
    impl Drop for Witness {
        fn drop(&mut self) {
            _ = self.0.send(thread::current().id());
        }
    }
    for (mib, is_closed_here) in [(1, true), (5, false)] {
        // The file has the last reference to its disk, and that to the witness.
        let (sender, closer) = mpsc::channel();
        let witness = Witness(sender);
        let spare = move || Some(&witness).map_or(0, |_| u64::MAX);
        drop(file_of(mib, SpillDisk::new(std::env::temp_dir(), u64::MAX, spare)).unwrap());
        assert_eq!(closer.recv().unwrap() == thread::current().id(), is_closed_here);
    }
}

#[test]
fn a_large_file_gives_its_room_back() {
    let disk = SpillDisk::new(std::env::temp_dir(), 8 << 20, || u64::MAX);
    let first = file_of(5, disk.clone()).unwrap();
    assert!(file_of(5, disk.clone()).is_err());
    drop(first);
    let began = Instant::now();
    while file_of(5, disk.clone()).is_err() {
        assert!(began.elapsed() < Duration::from_secs(60));
        thread::sleep(Duration::from_millis(10));
    }
}
