//! Frames on a connection: a length, a header and a body.

use std::io;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::{Buf, Bytes, BytesMut};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::mpsc;

use crate::Call;
use crate::backlog::Unsent;

const LENGTH_BYTES: usize = 4;
const HEADER_BYTES: usize = 1 + 2 + 8;
pub const FRAME_BYTES_MAX: usize = 512 << 20;
/// Small, because a worker may have a thousand connections that are nearly always idle.
const READ_BYTES_MIN: usize = 4 << 10;
/// Memory follows the bytes that arrive, not the length that a frame claims.
const READ_BYTES_MAX: usize = 4 << 20;
const WRITE_BYTES_MAX: usize = 64 << 10;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    Call = 0,
    /// A call whose reply nobody waits for.
    Notice = 1,
    Reply = 2,
    /// The answering end sends it straight back, and also sends one unasked while it is slow to receive.
    Probe = 3,
    /// In place of a reply: the call was not run, and the body is a text that says why.
    Refusal = 4,
}

/// How a body is written. A reply has the encoding of its call.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Encoding {
    /// By postcard, which only the same build can read.
    Positional = 0,
    /// By MessagePack with the fields' names, so that a reader can pass over a new field or do without one.
    Tagged = 0x80,
}

pub struct Frame {
    pub kind: Kind,
    pub encoding: Encoding,
    pub number: u16,
    pub id: u64,
    pub body: Bytes,
}

impl Frame {
    pub fn decode<T: DeserializeOwned>(&self) -> Result<T, String> {
        match self.encoding {
            Encoding::Positional => postcard::from_bytes(&self.body).map_err(|error| error.to_string()),
            Encoding::Tagged => rmp_serde::from_slice(&self.body).map_err(|error| error.to_string()),
        }
    }

    pub fn decode_reply<C: Call>(&self) -> Result<C::Reply, String> {
        if C::IS_PORTABLE {
            return self.decode();
        }
        let (mut reply, rest) = postcard::take_from_bytes(&self.body).map_err(|error| error.to_string())?;
        if let Some(payload) = C::payload(&mut reply) {
            *payload = self.body.slice_ref(rest);
        }
        Ok(reply)
    }
}

/// The start of its frame, and the [payload](Call::payload) that ends it.
pub fn encode_reply<C: Call>(encoding: Encoding, id: u64, mut reply: C::Reply) -> (Vec<u8>, Bytes) {
    let payload = C::payload(&mut reply).filter(|_| !C::IS_PORTABLE).map(std::mem::take).unwrap_or_default();
    let mut frame = encode(Kind::Reply, encoding, C::NUMBER, id, &reply);
    set_length(&mut frame, payload.len());
    (frame, payload)
}

pub fn encode(kind: Kind, encoding: Encoding, number: u16, id: u64, body: &impl Serialize) -> Vec<u8> {
    let mut frame = Vec::with_capacity(256);
    frame.extend([0; LENGTH_BYTES]);
    frame.push(kind as u8 | encoding as u8);
    frame.extend(number.to_le_bytes());
    frame.extend(id.to_le_bytes());
    let is_written = match encoding {
        Encoding::Positional => postcard::to_io(body, &mut frame).is_ok(),
        Encoding::Tagged => rmp_serde::encode::write_named(&mut frame, body).is_ok(),
    };
    assert!(is_written, "messages are plain data");
    set_length(&mut frame, 0);
    frame
}

fn set_length(frame: &mut [u8], payload_bytes: usize) {
    let length = u32::try_from(frame.len() - LENGTH_BYTES + payload_bytes).unwrap_or(u32::MAX);
    frame[..LENGTH_BYTES].copy_from_slice(&length.to_le_bytes());
}

pub fn probe() -> Vec<u8> {
    encode(Kind::Probe, Encoding::Positional, 0, 0, &())
}

pub struct Reader<R> {
    source: R,
    buffer: BytesMut,
}

impl<R: AsyncRead + Unpin> Reader<R> {
    pub fn new(source: R) -> Self {
        Reader { source, buffer: BytesMut::new() }
    }

    /// `heard` is called whenever bytes arrive: a long frame on a slow link is no silence.
    pub async fn next(&mut self, mut heard: impl FnMut()) -> io::Result<Frame> {
        loop {
            let wanted = match self.buffer.first_chunk() {
                Some(length) => LENGTH_BYTES + u32::from_le_bytes(*length) as usize,
                None => LENGTH_BYTES + HEADER_BYTES,
            };
            if !(LENGTH_BYTES + HEADER_BYTES..=FRAME_BYTES_MAX).contains(&wanted) {
                return Err(io::Error::other(format!("a frame of {wanted} bytes")));
            }
            if self.buffer.len() >= wanted {
                return self.take(wanted);
            }
            self.buffer.reserve((wanted - self.buffer.len()).clamp(READ_BYTES_MIN / 4, READ_BYTES_MAX));
            if self.source.read_buf(&mut self.buffer).await? == 0 {
                return Err(io::Error::new(io::ErrorKind::UnexpectedEof, "it closed the connection"));
            }
            heard();
        }
    }

    /// Whether no part of another frame has been read.
    pub fn is_drained(&self) -> bool {
        self.buffer.is_empty()
    }

    fn take(&mut self, length: usize) -> io::Result<Frame> {
        let mut body = self.buffer.split_to(length).freeze();
        if length > 4 * READ_BYTES_MIN {
            // Otherwise the connection would keep its largest frame's memory for ever.
            self.buffer = BytesMut::from(&self.buffer[..]);
        }
        body.advance(LENGTH_BYTES);
        let (first, tagged) = (body.get_u8(), Encoding::Tagged as u8);
        let encoding = if first & tagged == 0 { Encoding::Positional } else { Encoding::Tagged };
        let kind = match first & !tagged {
            0 => Kind::Call,
            1 => Kind::Notice,
            2 => Kind::Reply,
            3 => Kind::Probe,
            4 => Kind::Refusal,
            other => return Err(io::Error::other(format!("a frame of kind {other}"))),
        };
        Ok(Frame { kind, encoding, number: body.get_u16_le(), id: body.get_u64_le(), body })
    }
}

/// What this process has sent to other nodes.
#[derive(Debug, Clone, Copy)]
pub struct Traffic {
    pub messages: u64,
    pub bytes: u64,
}

static MESSAGES_SENT: AtomicU64 = AtomicU64::new(0);
static BYTES_SENT: AtomicU64 = AtomicU64::new(0);

impl Traffic {
    pub fn sent() -> Traffic {
        Traffic { messages: MESSAGES_SENT.load(Relaxed), bytes: BYTES_SENT.load(Relaxed) }
    }
}

/// A frame that waits to be written.
pub struct Outgoing {
    pub frame: Vec<u8>,
    /// The rest of the frame.
    pub payload: Bytes,
    pub _unsent: Option<Unsent>,
}

impl From<Vec<u8>> for Outgoing {
    fn from(frame: Vec<u8>) -> Outgoing {
        Outgoing { frame, payload: Bytes::new(), _unsent: None }
    }
}

impl Outgoing {
    fn bytes(&self) -> usize {
        self.frame.len() + self.payload.len()
    }

    fn append(&mut self, next: &Outgoing) {
        for part in [&std::mem::take(&mut self.payload), &next.frame[..], &next.payload] {
            self.frame.extend_from_slice(part);
        }
    }
}

/// Writes frames until the queue closes. Frames that wait together share one system call, which is how
/// messages of different queries are batched. `written` hears of each piece that the sink takes.
pub async fn write_all(
    mut sink: impl AsyncWrite + Unpin,
    queue: &mut mpsc::UnboundedReceiver<impl Into<Outgoing>>,
    written: impl Fn(usize),
) -> io::Result<()> {
    while let Some(first) = queue.recv().await {
        let (mut batch, mut large, mut messages): (Outgoing, _, _) = (first.into(), None, 1);
        while large.is_none()
            && batch.bytes() < WRITE_BYTES_MAX
            && let Ok(next) = queue.try_recv().map(Into::<Outgoing>::into)
        {
            match next.bytes() < WRITE_BYTES_MAX {
                true => batch.append(&next),
                false => large = Some(next),
            }
            messages += 1;
        }
        let mut bytes = 0;
        for outgoing in std::iter::once(batch).chain(large) {
            let mut rest = Buf::chain(&outgoing.frame[..], &outgoing.payload[..]);
            while rest.has_remaining() {
                match sink.write_buf(&mut rest).await? {
                    0 => return Err(io::ErrorKind::WriteZero.into()),
                    piece_bytes => written(piece_bytes),
                }
            }
            bytes += outgoing.bytes();
        }
        sink.flush().await?;
        MESSAGES_SENT.fetch_add(messages, Relaxed);
        BYTES_SENT.fetch_add(bytes as u64, Relaxed);
    }
    Ok(())
}
