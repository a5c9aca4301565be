//! A client's socket as messages. Every future here can be dropped without losing or tearing one.

use std::time::Duration;

use berth_coordinator::Charge;
use berth_types::{Code, Error, Result};
use bytes::{Buf, BytesMut};
use pgwire::messages::copy::{CopyData, MESSAGE_TYPE_BYTE_COPY_DATA};
use pgwire::messages::extendedquery::{
    MESSAGE_TYPE_BYTE_BIND, MESSAGE_TYPE_BYTE_CLOSE, MESSAGE_TYPE_BYTE_FLUSH, MESSAGE_TYPE_BYTE_PARSE,
    MESSAGE_TYPE_BYTE_SYNC, Parse,
};
use pgwire::messages::response::{ErrorResponse, NoticeResponse};
use pgwire::messages::simplequery::{MESSAGE_TYPE_BYTE_QUERY, Query};
use pgwire::messages::startup::ParameterStatus;
use pgwire::messages::{DecodeContext, Message, PgWireFrontendMessage, ProtocolVersion};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::{self, Instant};
use tokio_rustls::TlsAcceptor;

use crate::COPIES_OF_A_REQUEST;
use crate::interrupt::Interrupt;
use crate::socket::Socket;

/// COPY data has no such limit, since it is passed on as it arrives.
const MESSAGE_BYTES_MAX: usize = 16 << 20;
const BYTES_BEFORE_LOGIN_MAX: usize = 10_000;
/// How far ahead we read while a statement runs, to learn that the client has gone.
const READ_AHEAD_BYTES: usize = 256 << 10;
/// Beyond that only writing tells: the first write to a closed socket has it reset, and the second fails.
const PROBE_EVERY: Duration = Duration::from_secs(2);
/// Output is sent once this much has gathered.
const FLUSH_BYTES: usize = 64 << 10;
/// What each buffer of an idle connection keeps.
const IDLE_BYTES: usize = 2048;
/// Buffers of up to this size are not charged, so that a user whose quota is full can still close a cursor.
const FREE_BYTES_MAX: usize = 8 << 10;
/// Such a user's connection may still have ordinary buffers, with one of these.
static OVERDRAFTS: Semaphore = Semaphore::const_new(128);
const OVERDRAFT_BYTES_MAX: usize = 2 * FLUSH_BYTES;
const NOTICE_CHARS_MAX: usize = 16 << 10;

pub struct Wire {
    socket: Box<dyn Socket>,
    pub context: DecodeContext,
    input: BytesMut,
    /// What has yet to come of the CopyData message that is being read.
    copy_bytes_left: usize,
    /// Likewise, of a message that was refused.
    refused_bytes_left: usize,
    /// Whole messages only. The first `sent` bytes have gone.
    pub output: Vec<u8>,
    sent: usize,
    /// All that has been flushed.
    pub flushed_bytes: u64,
    /// Replies that must wait for those of earlier messages.
    held_back: Option<Vec<u8>>,
    /// Set while the input is too full to read more.
    next_probe: Option<Instant>,
    /// After the login: for the largest message, in or out, since the buffers were last shrunk.
    pub charge: Option<Charge>,
    /// What that could not grow to.
    wanted_bytes: Option<usize>,
    overdraft: Option<SemaphorePermit<'static>>,
    pub encrypted: bool,
    /// An error if the last message was a statement that must not be run: it is not UTF-8, or there was no room for it.
    pub acceptance: Result<()>,
    /// Nothing more can be read from it, and the session must end.
    pub broken: bool,
}

/// Appends one message. After an error, `out` ends in part of it.
pub fn frame(kind: u8, body: impl FnOnce(&mut Vec<u8>), out: &mut Vec<u8>) -> Result<()> {
    let start = out.len();
    out.extend([kind, 0, 0, 0, 0]);
    body(out);
    close_frame(&mut out[start..])
}

/// Fills in the length of a message, which is its bytes 1 to 4.
pub fn close_frame(message: &mut [u8]) -> Result<()> {
    let len =
        i32::try_from(message.len() - 1).map_err(|_| Code::OutOfRange.error("a row is larger than 2 GiB"))?;
    message[1..5].copy_from_slice(&len.to_be_bytes());
    Ok(())
}

impl Wire {
    pub fn new(socket: Box<dyn Socket>) -> Wire {
        let mut context = DecodeContext::new(ProtocolVersion::PROTOCOL3_0);
        context.authentication_in_progress = true;
        Wire {
            socket,
            context,
            input: BytesMut::new(),
            copy_bytes_left: 0,
            refused_bytes_left: 0,
            output: Vec::new(),
            sent: 0,
            held_back: None,
            flushed_bytes: 0,
            next_probe: None,
            charge: None,
            wanted_bytes: None,
            overdraft: None,
            encrypted: false,
            acceptance: Ok(()),
            broken: false,
        }
    }

    /// None if the handshake fails, or if more has already arrived, which TLS would not have protected.
    pub async fn start_tls(self, tls: &TlsAcceptor) -> Option<Wire> {
        if !self.input.is_empty() {
            return None;
        }
        let socket = tls.accept(self.socket).await.ok()?;
        Some(Wire { encrypted: true, ..Wire::new(Box::new(socket)) })
    }

    pub fn fatal(&mut self, code: Code, message: impl Into<String>) -> Error {
        self.broken = true;
        code.error(message)
    }

    pub async fn receive(&mut self) -> Result<PgWireFrontendMessage> {
        self.receive_unless(Interrupt::default).await
    }

    /// A request is charged whole before it is read, so it holds nothing if it must wait for room. Then it asks for an
    /// `interrupt`.
    pub async fn receive_unless(
        &mut self,
        mut interrupt: impl FnMut() -> Interrupt,
    ) -> Result<PgWireFrontendMessage> {
        loop {
            let request = self.next_request();
            let bytes = COPIES_OF_A_REQUEST * request.map_or(0, |(_, bytes)| bytes).max(self.input.len());
            if self.charge_at_least(bytes).is_err()
                && let Err(refusal) = self.patiently(&interrupt(), |wire| wire.charge_at_least(bytes)).await
            {
                return match request.filter(|_| !self.broken) {
                    Some((kind, bytes)) => Ok(self.refuse(kind, bytes, refusal)),
                    None => Err(self.fatal(refusal.code, refusal.message)),
                };
            }
            match self.decode() {
                Ok(Some(message)) => return Ok(message),
                Ok(None) => self.read().await?,
                Err(why) => return Err(self.fatal(Code::ProtocolViolation, why)),
            }
        }
    }

    /// The kind and the whole length of the message that has begun to arrive, if it is a statement or its parameters.
    fn next_request(&self) -> Option<(u8, usize)> {
        let &[kind, len @ ..] = self.input.first_chunk::<5>().filter(|_| self.copy_bytes_left == 0)?;
        let bytes = 1 + u32::from_be_bytes(len) as usize;
        let is_request =
            matches!(kind, MESSAGE_TYPE_BYTE_QUERY | MESSAGE_TYPE_BYTE_PARSE | MESSAGE_TYPE_BYTE_BIND);
        (is_request && (self.input.len()..=5 + MESSAGE_BYTES_MAX).contains(&bytes)).then_some((kind, bytes))
    }

    /// Skips a request unread, and gives an empty one in its place.
    fn refuse(&mut self, kind: u8, bytes: usize, refusal: Error) -> PgWireFrontendMessage {
        (self.refused_bytes_left, self.acceptance) = (bytes, Err(refusal));
        self.drop_refused();
        match kind {
            MESSAGE_TYPE_BYTE_QUERY => PgWireFrontendMessage::Query(Query::new(String::new())),
            _ => PgWireFrontendMessage::Parse(Parse::new(None, String::new(), Vec::new())),
        }
    }

    fn drop_refused(&mut self) {
        let bytes = self.refused_bytes_left.min(self.input.len());
        self.input.advance(bytes);
        self.refused_bytes_left -= bytes;
    }

    /// Waits for the next message to begin, which a client that wants an answer has sent.
    pub async fn next_is_sync(&mut self) -> Result<bool> {
        while self.input.is_empty() {
            self.read().await?;
        }
        Ok(self.has_sync_next())
    }

    /// Whether a Sync has arrived, with nothing but Flush and Close before it.
    pub fn has_sync_next(&self) -> bool {
        let mut rest = &self.input[..];
        while let Some(&[MESSAGE_TYPE_BYTE_FLUSH | MESSAGE_TYPE_BYTE_CLOSE, len @ ..]) =
            rest.first_chunk::<5>()
        {
            rest = rest.get(1 + u32::from_be_bytes(len) as usize..).unwrap_or_default();
        }
        rest.first() == Some(&MESSAGE_TYPE_BYTE_SYNC)
    }

    pub fn has_input(&self) -> bool {
        !self.input.is_empty()
    }

    /// Whether another statement of the extended protocol has begun to arrive.
    pub fn has_next_statement(&self) -> bool {
        matches!(self.input.first(), Some(&(MESSAGE_TYPE_BYTE_BIND | MESSAGE_TYPE_BYTE_PARSE)))
    }

    /// Keeps what [`Wire::send`] is given from now on. Returns the bytes that it has kept so far.
    pub fn hold_back(&mut self) -> usize {
        self.held_back.get_or_insert_default().len()
    }

    pub fn holds_back_much(&self) -> bool {
        self.held_back.as_ref().is_some_and(|replies| replies.len() >= OVERDRAFT_BYTES_MAX)
    }

    pub fn take_held_back(&mut self) -> Vec<u8> {
        self.held_back.take().unwrap_or_default()
    }

    /// Runs `work`, and drops it at once if the client leaves.
    pub async fn watch<T>(&mut self, work: impl Future<Output = Result<T>>) -> Result<T> {
        let mut work = std::pin::pin!(work);
        loop {
            tokio::select! {
                biased;
                result = &mut work => return result,
                checked = self.check_client() => checked?,
            }
        }
    }

    async fn check_client(&mut self) -> Result<()> {
        if self.input.len() < READ_AHEAD_BYTES && self.charge_at_least(self.input.len()).is_ok() {
            return self.read().await;
        }
        self.probe().await
    }

    async fn probe(&mut self) -> Result<()> {
        time::sleep_until(*self.next_probe.get_or_insert_with(|| Instant::now() + PROBE_EVERY)).await;
        self.next_probe = None;
        if self.output.is_empty() {
            // The protocol allows this message at any time, and the setting never changes.
            self.send(ParameterStatus::new("integer_datetimes".to_owned(), "on".to_owned()));
        }
        // A client need not read while it sends.
        self.flush(Duration::MAX).await
    }

    async fn read(&mut self) -> Result<()> {
        self.next_probe = None;
        let expected = if self.copy_bytes_left > 0 { FLUSH_BYTES } else { self.input.len().min(FLUSH_BYTES) };
        self.input.reserve(expected.max(IDLE_BYTES / 2));
        match self.socket.read_buf(&mut self.input).await {
            Ok(1..) => {
                self.drop_refused();
                Ok(())
            }
            _ => Err(self.fatal(Code::Cancelled, "the client has closed the connection")),
        }
    }

    fn charge_at_least(&mut self, bytes: usize) -> Result<()> {
        let Some(charge) = self.charge.as_mut().filter(|_| bytes > FREE_BYTES_MAX) else { return Ok(()) };
        let is_ordinary = bytes <= OVERDRAFT_BYTES_MAX;
        if is_ordinary && self.overdraft.is_some() {
            return Ok(());
        }
        // In steps, since this is asked for each row.
        let bytes = bytes.next_multiple_of(FREE_BYTES_MAX);
        charge.grow_to(bytes).or_else(|refusal| {
            self.wanted_bytes = Some(bytes);
            self.overdraft =
                Some(is_ordinary.then(|| OVERDRAFTS.try_acquire().ok()).flatten().ok_or(refusal)?);
            Ok(())
        })
    }

    /// For output that is about to be made.
    pub fn make_room(&mut self, bytes: usize) -> Result<()> {
        self.charge_at_least(self.output.len() + bytes)
    }

    /// Repeats `step`, which must leave no trace if it fails, while other users have the memory that it needs.
    pub async fn patiently(
        &mut self,
        interrupt: &Interrupt,
        mut step: impl FnMut(&mut Wire) -> Result<()>,
    ) -> Result<()> {
        loop {
            self.wanted_bytes = None;
            match (step(self), self.wanted_bytes) {
                (Err(_), Some(bytes)) => Box::pin(self.wait_for_room(bytes, interrupt)).await?,
                (outcome, _) => return outcome,
            }
        }
    }

    async fn wait_for_room(&mut self, bytes: usize, interrupt: &Interrupt) -> Result<()> {
        let charge = self.charge.as_ref().expect("only a charge is refused");
        let (quota, held_bytes) = (charge.quota().clone(), charge.bytes());
        let mut waiting =
            std::pin::pin!(interrupt.guard(quota.patiently(|| quota.extension(held_bytes, bytes))));
        let more = loop {
            tokio::select! {
                biased;
                more = &mut waiting => break more?,
                probed = self.probe() => probed?,
            }
        };
        self.charge.as_mut().expect("it was there above").absorb(more);
        Ok(())
    }

    /// pgwire decodes whole messages. This checks a length before they gather, and hands COPY data on in pieces.
    fn decode(&mut self) -> Result<Option<PgWireFrontendMessage>, String> {
        let framed = !self.context.awaiting_frontend_startup && self.copy_bytes_left == 0;
        if framed {
            let Some((&[kind, len @ ..], body)) = self.input.split_first_chunk::<5>() else {
                return Ok(None);
            };
            let len = i32::from_be_bytes(len).checked_sub(4).and_then(|len| usize::try_from(len).ok());
            let logging_in = self.context.authentication_in_progress;
            let most = if logging_in { BYTES_BEFORE_LOGIN_MAX } else { MESSAGE_BYTES_MAX };
            match len {
                Some(len @ 1..) if kind == MESSAGE_TYPE_BYTE_COPY_DATA && !logging_in => {
                    self.input.advance(5);
                    self.copy_bytes_left = len;
                }
                Some(len) if len <= most => {
                    self.acceptance = check_encoding(kind, body.get(..len).unwrap_or_default())
                }
                _ => {
                    return Err(format!(
                        "a message may have {most} bytes at most: use COPY to send many rows"
                    ));
                }
            }
        }
        if self.copy_bytes_left == 0 {
            return PgWireFrontendMessage::decode(&mut self.input, &self.context)
                .map_err(|error| error.to_string());
        }
        let data = self.input.split_to(self.copy_bytes_left.min(self.input.len())).freeze();
        self.copy_bytes_left -= data.len();
        Ok((!data.is_empty()).then(|| PgWireFrontendMessage::CopyData(CopyData::new(data))))
    }

    pub fn send(&mut self, message: impl Message) {
        let mut bytes = BytesMut::with_capacity(1 + message.message_length());
        match message.encode(&mut bytes) {
            Ok(()) => self.held_back.as_mut().unwrap_or(&mut self.output).extend_from_slice(&bytes),
            Err(_) => self.broken = true,
        }
    }

    /// Sends a message whose body is written in place, which spares rows an allocation and a copy.
    pub fn send_with(&mut self, kind: u8, body: impl FnOnce(&mut Vec<u8>)) -> Result<()> {
        let start = self.output.len();
        let framed =
            frame(kind, body, &mut self.output).and_then(|()| self.charge_at_least(self.output.len()));
        framed.inspect_err(|_| self.output.truncate(start))
    }

    /// `messages` are from [`frame`].
    pub fn send_framed(&mut self, messages: &mut Vec<u8>) -> Result<()> {
        self.make_room(messages.len())?;
        match self.output.is_empty() {
            true => self.output = std::mem::take(messages),
            false => self.output.append(messages),
        }
        Ok(())
    }

    pub fn send_error(&mut self, error: &Error) {
        let severity = if self.broken { "FATAL" } else { "ERROR" };
        let mut fields = report(severity, error.code.sqlstate(), &error.message);
        if let Some(berth_types::Position::InRequest(place)) = error.position {
            fields.push((b'P', place.to_string()));
        }
        // By this routine JDBC and asyncpg know to prepare the statement again, and to run it.
        fields.extend((error.message == CHANGED_RESULT).then(|| (b'R', "RevalidateCachedQuery".into())));
        self.send(ErrorResponse::new(fields));
    }

    pub fn send_notice(&mut self, message: &str) {
        self.send(NoticeResponse::new(report("NOTICE", "00000", message)));
    }

    pub fn is_full(&self) -> bool {
        self.output.len() >= FLUSH_BYTES
    }

    /// Gives up on a client that takes nothing for as long as `timeout`.
    pub async fn flush(&mut self, timeout: Duration) -> Result<()> {
        loop {
            let unsent = &self.output[self.sent..];
            let step = async {
                if unsent.is_empty() {
                    self.socket.flush().await.map(|()| 0)
                } else {
                    self.socket.write(unsent).await
                }
            };
            match time::timeout(timeout, step).await {
                Ok(Ok(len @ 1..)) => self.sent += len,
                Ok(Ok(0)) if unsent.is_empty() => break,
                _ => return Err(self.fatal(Code::Cancelled, "the client has stopped reading")),
            }
        }
        self.flushed_bytes += self.output.len() as u64;
        self.output.clear();
        self.sent = 0;
        Ok(())
    }

    /// Sends what is left, and ends TLS properly: libpq takes anything else for a failure.
    pub async fn close(mut self) {
        const TIMEOUT: Duration = Duration::from_secs(1);
        if self.flush(TIMEOUT).await.is_ok() {
            let _ = time::timeout(TIMEOUT, self.socket.shutdown()).await;
        }
    }

    /// Gives back what a large statement or result made the buffers grow to.
    pub fn shrink(&mut self) {
        self.output.shrink_to(IDLE_BYTES);
        if self.input.is_empty() && self.input.try_reclaim(2 * IDLE_BYTES) {
            self.input = BytesMut::new();
        }
        if self.input.is_empty() {
            self.overdraft = None;
        }
        if let Some(charge) = self.charge.as_mut().filter(|charge| charge.bytes() > 0) {
            self.input = BytesMut::from(&self.input[..]);
            charge.shrink_to(COPIES_OF_A_REQUEST * self.input.len());
        }
    }
}

/// pgwire would replace what is not UTF-8, and an INSERT would store the damage.
fn check_encoding(kind: u8, body: &[u8]) -> Result<()> {
    let mut strings = body.split(|byte| *byte == 0).take(2);
    if matches!(kind, MESSAGE_TYPE_BYTE_QUERY | MESSAGE_TYPE_BYTE_PARSE)
        && strings.any(|text| std::str::from_utf8(text).is_err())
    {
        return Err(
            Code::InvalidEncoding.error("the statement is not UTF-8, which is the only client encoding")
        );
    }
    Ok(())
}

pub const CHANGED_RESULT: &str = "cached plan must not change result type";

fn report(severity: &str, sqlstate: &str, message: &str) -> Vec<(u8, String)> {
    let message = message.chars().filter(|c| *c != '\0').take(NOTICE_CHARS_MAX).collect();
    vec![(b'S', severity.into()), (b'V', severity.into()), (b'C', sqlstate.into()), (b'M', message)]
}
