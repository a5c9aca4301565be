//! A log whose disk or pipe may hang, and must not then stop the node.
//!
//! Whoever logs a line waits until it is written, so that a kill loses none. Once one takes too long, lines queue instead.

use std::io::{self, Write};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, mpsc};
use std::time::Duration;

const WAIT_MAX: Duration = Duration::from_secs(1);
/// Further lines are dropped, as they are on a full disk.
const QUEUED_BYTES_MAX: usize = 16 << 20;

pub struct Sink {
    /// Each with a sender that is dropped once it is written.
    lines: mpsc::Sender<(Vec<u8>, mpsc::SyncSender<()>)>,
    backlog: Arc<Backlog>,
}

#[derive(Default)]
struct Backlog {
    bytes: AtomicUsize,
    is_late: AtomicBool,
}

impl Sink {
    pub fn start(mut out: impl Write + Send + 'static) -> io::Result<Arc<Sink>> {
        let (lines, queued) = mpsc::channel();
        let sink = Arc::new(Sink { lines, backlog: Arc::default() });
        let backlog = sink.backlog.clone();
        std::thread::Builder::new().name("log".into()).spawn(move || {
            for (line, _written) in queued {
                _ = out.write_all(&line);
                backlog.bytes.fetch_sub(line.len(), Relaxed);
            }
        })?;
        Ok(sink)
    }
}

impl Write for &Sink {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let Backlog { bytes, is_late } = &*self.backlog;
        if bytes.load(Relaxed) > QUEUED_BYTES_MAX {
            return Err(io::ErrorKind::TimedOut.into());
        }
        if bytes.fetch_add(line.len(), Relaxed) == 0 {
            is_late.store(false, Relaxed);
        }
        let (written, wait) = mpsc::sync_channel(0);
        _ = self.lines.send((line.to_vec(), written));
        if !is_late.load(Relaxed) && wait.recv_timeout(WAIT_MAX) == Err(mpsc::RecvTimeoutError::Timeout) {
            is_late.store(true, Relaxed);
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
