//! The messages of COPY, to the client and from it.

use arrow::ipc::writer::StreamWriter;
use berth_sql::values::Encoder;
use berth_types::{Code, Error, Result};
use pgwire::messages::PgWireFrontendMessage as Received;
use pgwire::messages::copy::{
    CopyDone, CopyInResponse, CopyOutResponse, MESSAGE_TYPE_BYTE_COPY_DATA as COPY_DATA,
};

use super::Connection;
use super::results::{Formats, column_count, format_code};
use crate::copy::{DelimitedWriter, Format};
use crate::interrupt::Interrupt;
use crate::portable::{portable, portable_schema};
use crate::rows::Rows;
use crate::session::CopyIn;

impl Connection {
    pub async fn copy_out(&mut self, mut rows: Rows, format: &Format, interrupt: &Interrupt) -> Result<u64> {
        let (count, code) = (column_count(&rows.schema)?, format_code(format.form()));
        self.wire.send(CopyOutResponse::new(code as i8, count, vec![code; count as usize]));
        let sent = match format {
            Format::Arrow => interrupt.guard(self.copy_out_arrow(rows)).await?,
            Format::Delimited(dialect) => {
                let mut output = DelimitedWriter::new(dialect.clone());
                if output.has_header() {
                    self.wire.send_with(COPY_DATA, |out| output.header(&rows.schema, out))?;
                }
                let body =
                    move |columns: &[Encoder], row: usize, out: &mut Vec<u8>| output.row(columns, row, out);
                self.send_each(COPY_DATA, body, &mut rows, &Formats::default(), u64::MAX, interrupt).await?
            }
        };
        self.wire.send(CopyDone::new());
        Ok(sent)
    }

    async fn copy_out_arrow(&mut self, mut rows: Rows) -> Result<u64> {
        let schema = portable_schema(&rows.schema);
        let mut writer = StreamWriter::try_new(Vec::new(), &schema).map_err(Error::internal)?;
        let mut sent = 0;
        while let Some(batch) = self.wire.watch(rows.next(u64::MAX)).await? {
            sent += batch.num_rows() as u64;
            writer.write(&portable(&batch, &schema)?).map_err(Error::internal)?;
            self.wire.send_with(COPY_DATA, |out| out.append(writer.get_mut()))?;
            self.flush().await?;
        }
        writer.finish().map_err(Error::internal)?;
        self.wire.send_with(COPY_DATA, |out| out.append(writer.get_mut())).map(|()| sent)
    }

    pub async fn copy_in(&mut self, mut load: CopyIn) -> Result<u64> {
        let code = format_code(load.form);
        self.wire.send(CopyInResponse::new(code as i8, load.columns as i16, vec![code; load.columns]));
        self.flush().await?;
        loop {
            match self.receive_in_time().await? {
                Received::CopyData(data) => self.wire.watch(load.push(&mut self.session, &data.data)).await?,
                Received::CopyDone(_) => return self.wire.watch(load.finish(&mut self.session)).await,
                Received::CopyFail(fail) => {
                    return Err(Code::Cancelled.error(format!("COPY from stdin failed: {}", fail.message)));
                }
                Received::Flush(_) | Received::Sync(_) => {}
                _ => {
                    let message = "unexpected message during COPY from stdin";
                    return Err(self.wire.fatal(Code::ProtocolViolation, message));
                }
            }
        }
    }
}
