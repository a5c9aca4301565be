//! Arrow Flight SQL. There is no session between calls: a handle or a ticket holds its whole statement, and is
//! run with the rights of whoever presents it.

mod bindings;
mod metadata;
mod statement;

use std::pin::Pin;
use std::sync::Arc;

use arrow::datatypes::Schema;
use arrow::ipc::writer::IpcWriteOptions;
use arrow_flight::encode::{DictionaryHandling, FlightDataEncoderBuilder};
use arrow_flight::flight_service_server::FlightServiceServer;
use arrow_flight::sql::server::{FlightSqlService, PeekableFlightDataStream};
use arrow_flight::sql::*;
use arrow_flight::*;
use berth_coordinator::Quota;
use berth_types::{Error, Result};
use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use prost::Message;
use tonic::{Request, Response, Status, Streaming};

use crate::Frontend;
use crate::http::{REQUEST_BYTES_MAX, grpc_status as status};
use crate::portable::{charge_copies, portable, portable_schema};
use crate::rows::Rows;
use crate::session::Session;
use crate::users::Login;
use bindings::UsedBindings;
use statement::Handle;

type Replies<T> = Pin<Box<dyn Stream<Item = Result<T, Status>> + Send>>;
type Reply<T> = Result<Response<T>, Status>;
type Upload = Request<PeekableFlightDataStream>;

pub struct Flight(Arc<Frontend>, UsedBindings);

pub fn service(frontend: Arc<Frontend>) -> FlightServiceServer<Flight> {
    FlightServiceServer::new(Flight(frontend, UsedBindings::default()))
        .max_decoding_message_size(REQUEST_BYTES_MAX)
}

impl Flight {
    fn session<T>(&self, request: &Request<T>) -> Result<Session, Status> {
        let login = Login::of(request.extensions()).map_err(status)?;
        let mut session = Session::new(self.0.clone(), login).map_err(status)?;
        // It may describe a statement before it runs any.
        session.skip_unusable_schemas();
        Ok(session)
    }

    /// A query is left for DoGet, which a client may repeat. Anything else is run here, once.
    async fn info(&self, handle: Handle, request: Request<FlightDescriptor>) -> Reply<FlightInfo> {
        let session = self.session(&request)?;
        if handle.returns_rows().await.map_err(status)? {
            handle.use_parameters(&session, &self.1).map_err(status)?;
            drop(session);
            return self.ticket_for(TicketStatementQuery { statement_handle: handle.encode() }, request);
        }
        handle.update(session, None, &self.1).await.map_err(status)?;
        let no_rows = FlightInfo::new().try_with_schema(&Schema::empty());
        Ok(Response::new(no_rows.map_err(|error| status(Error::internal(error)))?))
    }

    fn ticket_for(
        &self,
        command: impl ProstMessageExt,
        request: Request<FlightDescriptor>,
    ) -> Reply<FlightInfo> {
        self.session(&request)?;
        let endpoint = FlightEndpoint::new().with_ticket(Ticket::new(command.as_any().encode_to_vec()));
        Ok(Response::new(FlightInfo::new().with_endpoint(endpoint).with_descriptor(request.into_inner())))
    }

    async fn list(&self, command: Command, request: Request<Ticket>) -> Reply<Replies<FlightData>> {
        let login = self.session(&request)?.login.clone();
        let batch = metadata::list(command, self.0.coordinator.catalog(), &login).await.map_err(status)?;
        let encoded = FlightDataEncoderBuilder::new()
            .with_schema(batch.schema())
            .with_dictionary_handling(DictionaryHandling::Resend);
        Ok(Response::new(encoded.build(stream::iter([Ok(batch)])).map_err(Status::from).boxed()))
    }
}

fn send(rows: Rows, quota: Quota) -> Replies<FlightData> {
    let schema = portable_schema(&rows.schema);
    let encoder = FlightDataEncoderBuilder::new().with_schema(schema.clone());
    let batches =
        stream::try_unfold((rows, schema, quota, None), async |(mut rows, schema, quota, last_charge)| {
            drop(last_charge);
            let Some(batch) = rows.next(u64::MAX).await? else { return Ok(None) };
            let charge = quota.patiently(|| charge_copies(&batch, &quota)).await?;
            Ok(Some((portable(&batch, &schema)?, (rows, schema, quota, Some(charge)))))
        });
    encoder.build(batches.map_err(|error| status(error).into())).map_err(Status::from).boxed()
}

fn schema_bytes(schema: &Schema) -> Result<Bytes> {
    let message =
        IpcMessage::try_from(SchemaAsIpc::new(&portable_schema(schema), &IpcWriteOptions::default()));
    Ok(message.map_err(Error::internal)?.0)
}

#[tonic::async_trait]
impl FlightSqlService for Flight {
    type FlightService = Flight;

    async fn do_handshake(
        &self,
        request: Request<Streaming<HandshakeRequest>>,
    ) -> Reply<Replies<HandshakeResponse>> {
        self.session(&request)?;
        let (_, extensions, _) = request.into_parts();
        let token = self.0.token_for(&extensions).await.map_err(status)?;
        let header = format!("Bearer {token}").parse().map_err(|error| status(Error::internal(error)))?;
        let answer = HandshakeResponse { protocol_version: 0, payload: token.into() };
        let mut response = Response::new(stream::iter([Ok(answer)]).boxed());
        response.metadata_mut().insert("authorization", header);
        Ok(response)
    }

    async fn get_flight_info_statement(
        &self,
        command: CommandStatementQuery,
        request: Request<FlightDescriptor>,
    ) -> Reply<FlightInfo> {
        self.info(Handle::new(command.query), request).await
    }

    async fn get_flight_info_prepared_statement(
        &self,
        command: CommandPreparedStatementQuery,
        request: Request<FlightDescriptor>,
    ) -> Reply<FlightInfo> {
        self.info(Handle::decode(&command.prepared_statement_handle).map_err(status)?, request).await
    }

    async fn do_get_statement(
        &self,
        ticket: TicketStatementQuery,
        request: Request<Ticket>,
    ) -> Reply<Replies<FlightData>> {
        let session = self.session(&request)?;
        let quota = session.quota.clone();
        let rows = async { Handle::decode(&ticket.statement_handle)?.query(session).await };
        let replies = send(rows.await.map_err(status)?, quota);
        // The session has ended at the first rows. The query counts against its role's limit until the last.
        let role = Login::of(request.extensions()).map_err(status)?.principal;
        let seat = role
            .map(|role| self.0.users.seats.take(&role, &self.0.coordinator))
            .transpose()
            .map_err(status)?;
        let seated = stream::unfold((replies, seat), async |(mut replies, seat)| {
            Some((replies.next().await?, (replies, seat)))
        });
        Ok(Response::new(seated.fuse().boxed()))
    }

    async fn do_put_statement_update(
        &self,
        command: CommandStatementUpdate,
        request: Upload,
    ) -> Result<i64, Status> {
        Handle::new(command.query).update(self.session(&request)?, None, &self.1).await.map_err(status)
    }

    async fn do_put_prepared_statement_update(
        &self,
        command: CommandPreparedStatementUpdate,
        request: Upload,
    ) -> Result<i64, Status> {
        let session = self.session(&request)?;
        let handle = Handle::decode(&command.prepared_statement_handle).map_err(status)?;
        handle.update(session, Some(request.into_inner()), &self.1).await.map_err(status)
    }

    async fn do_put_prepared_statement_query(
        &self,
        command: CommandPreparedStatementQuery,
        request: Upload,
    ) -> Result<DoPutPreparedStatementResult, Status> {
        let session = self.session(&request)?;
        let bound = async {
            Handle::decode(&command.prepared_statement_handle)?.bind(&session, request.into_inner()).await
        };
        Ok(DoPutPreparedStatementResult {
            prepared_statement_handle: Some(bound.await.map_err(status)?.encode()),
        })
    }

    async fn do_put_statement_ingest(
        &self,
        command: CommandStatementIngest,
        request: Upload,
    ) -> Result<i64, Status> {
        statement::ingest(command, self.session(&request)?, request.into_inner()).await.map_err(status)
    }

    async fn do_action_create_prepared_statement(
        &self,
        action: ActionCreatePreparedStatementRequest,
        request: Request<Action>,
    ) -> Result<ActionCreatePreparedStatementResult, Status> {
        let (session, handle) = (self.session(&request)?, Handle::new(action.query));
        let (parameters, columns) = handle.describe(&session).await.map_err(status)?;
        Ok(ActionCreatePreparedStatementResult {
            prepared_statement_handle: handle.encode(),
            dataset_schema: schema_bytes(&columns).map_err(status)?,
            parameter_schema: schema_bytes(&parameters).map_err(status)?,
        })
    }

    async fn do_action_close_prepared_statement(
        &self,
        _: ActionClosePreparedStatementRequest,
        _: Request<Action>,
    ) -> Result<(), Status> {
        Ok(())
    }

    async fn get_flight_info_catalogs(
        &self,
        command: CommandGetCatalogs,
        request: Request<FlightDescriptor>,
    ) -> Reply<FlightInfo> {
        self.ticket_for(command, request)
    }

    async fn do_get_catalogs(
        &self,
        command: CommandGetCatalogs,
        request: Request<Ticket>,
    ) -> Reply<Replies<FlightData>> {
        self.list(Command::CommandGetCatalogs(command), request).await
    }

    async fn get_flight_info_schemas(
        &self,
        command: CommandGetDbSchemas,
        request: Request<FlightDescriptor>,
    ) -> Reply<FlightInfo> {
        self.ticket_for(command, request)
    }

    async fn do_get_schemas(
        &self,
        command: CommandGetDbSchemas,
        request: Request<Ticket>,
    ) -> Reply<Replies<FlightData>> {
        self.list(Command::CommandGetDbSchemas(command), request).await
    }

    async fn get_flight_info_tables(
        &self,
        command: CommandGetTables,
        request: Request<FlightDescriptor>,
    ) -> Reply<FlightInfo> {
        self.ticket_for(command, request)
    }

    async fn do_get_tables(
        &self,
        command: CommandGetTables,
        request: Request<Ticket>,
    ) -> Reply<Replies<FlightData>> {
        self.list(Command::CommandGetTables(command), request).await
    }

    async fn get_flight_info_table_types(
        &self,
        command: CommandGetTableTypes,
        request: Request<FlightDescriptor>,
    ) -> Reply<FlightInfo> {
        self.ticket_for(command, request)
    }

    async fn do_get_table_types(
        &self,
        command: CommandGetTableTypes,
        request: Request<Ticket>,
    ) -> Reply<Replies<FlightData>> {
        self.list(Command::CommandGetTableTypes(command), request).await
    }

    async fn get_flight_info_sql_info(
        &self,
        command: CommandGetSqlInfo,
        request: Request<FlightDescriptor>,
    ) -> Reply<FlightInfo> {
        self.ticket_for(command, request)
    }

    async fn do_get_sql_info(
        &self,
        command: CommandGetSqlInfo,
        request: Request<Ticket>,
    ) -> Reply<Replies<FlightData>> {
        self.list(Command::CommandGetSqlInfo(command), request).await
    }

    async fn register_sql_info(&self, _: i32, _: &SqlInfo) {}
}
