//! From a new socket to a session: TLS, then SCRAM, then the client's settings.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::sync::Arc;

use berth_protocol::coordinators::SessionKey;
use berth_rpc::{AnyError, Identity};
use berth_sql::literals::boolean;
use berth_types::{Code, Name, Result};
use pgwire::api::auth::sasl::scram::ScramServerAuth;
use pgwire::api::auth::sasl::{SCRAM_SHA_256_METHOD, SCRAM_SHA_256_PLUS_METHOD};
use pgwire::error::PgWireError;
use pgwire::messages::startup::{
    Authentication, BackendKeyData, NegotiateProtocolVersion, PasswordMessageFamily, SecretKey, Startup,
};
use pgwire::messages::{PgWireFrontendMessage as Received, SslNegotiationMetaMessage as Negotiation};
use tokio::time::timeout;
use tokio_rustls::TlsAcceptor;

use super::connection::Connection;
use super::wire::Wire;
use crate::Frontend;
use crate::audit;
use crate::session::Session;
use crate::settings::Settings;
use crate::socket::{GREETING_TIMEOUT, Socket, is_on_this_machine};
use crate::tls::acceptor;
use crate::users::{Account, Login, Role, refused};

pub struct Security {
    /// If TLS is set up, sessions from other machines must use it.
    tls: Option<TlsAcceptor>,
    scram: ScramServerAuth,
}

impl Security {
    pub fn new(tls: Option<&Identity>) -> Result<Security, AnyError> {
        let mut scram = ScramServerAuth::new();
        if let Some(Err(error)) = tls.map(|tls| scram.configure_certificate(&tls.certificate)) {
            tracing::info!(%error, "logins cannot be bound to this TLS certificate");
        }
        Ok(Security { tls: tls.map(|tls| acceptor(tls, &[b"postgresql"])).transpose()?, scram })
    }
}

/// None for a cancel request, and for a client that was turned away.
pub async fn greet(frontend: Arc<Frontend>, socket: Box<dyn Socket>, client: IpAddr) -> Option<Connection> {
    let greeting = async {
        // One for all of the greeting, since a login is bound to the certificate that the client saw.
        let security = frontend.security.get();
        let mut wire = negotiate(&security, socket).await?;
        let is_exposed = security.tls.is_some() && !wire.encrypted && !is_on_this_machine(client);
        let admitted = match wire.receive().await {
            Ok(Received::Startup(_)) if is_exposed => Err(Code::BadLogin
                .error("this coordinator needs TLS: connect with sslmode=require or verify-full")),
            Ok(Received::Startup(startup)) => start(&frontend, &security, &mut wire, &startup, client).await,
            Ok(Received::CancelRequest(request)) => {
                let key = SessionKey { id: request.pid, secret: request.secret_key.as_i32()? };
                frontend.coordinator.cancel_session(key).await;
                wire.close().await;
                return None;
            }
            Ok(_) => return None,
            Err(error) => Err(error),
        };
        let register = |session: Session| {
            let registered = frontend.coordinator.sessions().register(frontend.connections_max);
            let registration =
                registered.inspect_err(|error| audit::refused_login(&session.user.name, client, error))?;
            Ok((session, registration))
        };
        match admitted.and_then(register) {
            Ok((mut session, registration)) => {
                audit::login(&session.user.name, client, "postgres");
                registration.introduce(&session.user.name, session.user.own().role, client.to_string());
                session.pid = registration.key.id;
                wire.charge = Some(session.quota.empty_charge());
                wire.send(Authentication::Ok);
                wire.send(BackendKeyData::new(registration.key.id, SecretKey::I32(registration.key.secret)));
                Some(Connection::new(wire, session, registration))
            }
            Err(mut error) => {
                if error.code == Code::Unavailable {
                    error.code = Code::CannotConnectNow;
                }
                wire.broken = true;
                wire.send_error(&error);
                wire.close().await;
                None
            }
        }
    };
    timeout(GREETING_TIMEOUT, greeting).await.ok()?
}

/// Returns the wire before its first real message.
async fn negotiate(security: &Security, socket: Box<dyn Socket>) -> Option<Wire> {
    let mut wire = Wire::new(socket);
    // At most a request for GSS, a request for TLS, and the first message.
    for _ in 0..3 {
        let Received::SslNegotiation(request) = wire.receive().await.ok()? else { return None };
        let tls = match request {
            Negotiation::None => {
                wire.context.awaiting_frontend_ssl = false;
                return Some(wire);
            }
            Negotiation::PostgresSsl(_) if !wire.encrypted => security.tls.as_ref(),
            _ => None,
        };
        wire.output.push(if tls.is_some() { b'S' } else { b'N' });
        wire.flush(GREETING_TIMEOUT).await.ok()?;
        if let Some(tls) = tls {
            wire = wire.start_tls(tls).await?;
        }
    }
    None
}

async fn start(
    frontend: &Arc<Frontend>,
    security: &Security,
    wire: &mut Wire,
    startup: &Startup,
    client: IpAddr,
) -> Result<Session> {
    wire.context.awaiting_frontend_startup = false;
    let extensions: Vec<_> =
        startup.parameters.keys().filter(|name| name.starts_with("_pq_.")).cloned().collect();
    if startup.protocol_number_minor > 0 || !extensions.is_empty() {
        wire.send(NegotiateProtocolVersion::new(Startup::PROTOCOL_VERSION_3_0, extensions));
    }
    let user = startup.parameters.get("user").map_or("", String::as_str);
    let login = log_in(frontend, security, wire, user, client).await?;
    wire.context.authentication_in_progress = false;
    open_session(frontend, login, startup)
        .await
        .inspect_err(|error| audit::refused_login(user, client, error))
}

async fn open_session(frontend: &Arc<Frontend>, login: Login, startup: &Startup) -> Result<Session> {
    let database = startup.parameters.get("database").filter(|name| !name.is_empty());
    database.map_or(Ok(()), |name| Name::check_database(name))?;
    frontend.coordinator.check_welcome(login.role == Role::Admin && login.principal.is_none()).await?;
    if let Some(role) = &login.principal {
        crate::seats::check_cluster(role, &frontend.coordinator).await?;
    }
    let mut session = Session::new(frontend.clone(), login)?;
    apply(&startup.parameters, &mut session.settings)?;
    if session.settings.role().is_some() {
        session.assume_role(&*frontend.coordinator.catalog().sync().await?)?;
    }
    session.keep_settings_as_defaults();
    Ok(session)
}

async fn log_in(
    frontend: &Frontend,
    security: &Security,
    wire: &mut Wire,
    user: &str,
    client: IpAddr,
) -> Result<Login> {
    if let Some(login) = frontend.users.trusted(user) {
        return Ok(login);
    }
    let mut scram = security.scram.clone();
    scram.set_channel_binding_supported(wire.encrypted);
    let bound = scram.supports_channel_binding().then_some(SCRAM_SHA_256_PLUS_METHOD);
    let methods = bound.into_iter().chain([SCRAM_SHA_256_METHOD]).map(String::from).collect();
    if !frontend.users.is_in_file(user) {
        // A role is looked up in the catalog, for which a coordinator that is cut off would wait in vain.
        frontend.coordinator.check_welcome(false).await?;
    }
    let Account { login, verifier, is_provided } = frontend.users.account(user).await?;
    let failed = |error| {
        tracing::info!(user, %error, "a login failed");
        refused(user)
    };
    if is_provided {
        if !wire.encrypted && !is_on_this_machine(client) {
            return Err(refused(user));
        }
        let secret = ask(wire, Authentication::CleartextPassword).await?.into_password().map_err(failed)?;
        return frontend.users.check_provided(Some(user), &secret.password, client).await;
    }

    let first =
        ask(wire, Authentication::SASL(methods)).await?.into_sasl_initial_response().map_err(failed)?;
    let (challenge, scram) = scram
        .on_client_first_message_with_secret(&first.data.unwrap_or_default(), verifier.secret())
        .map_err(failed)?;
    let proof = ask(wire, Authentication::SASLContinue(challenge.into()))
        .await?
        .into_sasl_response()
        .map_err(failed)?;
    let check = || match scram.on_client_final_message(&proof.data) {
        Ok(signature) => Ok(login.map(|login| (login, signature))),
        Err(PgWireError::InvalidPassword(_)) => Ok(None),
        // No password was checked, so it is no guess, and slows nobody.
        Err(error) => {
            audit::failed_login(user, client);
            Err(failed(error))
        }
    };
    let (login, signature) = frontend.users.attempt(user, client, check).await?;
    wire.send(Authentication::SASLFinal(signature.into()));
    Ok(login)
}

async fn ask(wire: &mut Wire, question: Authentication) -> Result<PasswordMessageFamily> {
    wire.send(question);
    wire.flush(GREETING_TIMEOUT).await?;
    match wire.receive().await? {
        Received::PasswordMessageFamily(answer) => Ok(answer),
        _ => Err(Code::ProtocolViolation.error("expected a password message")),
    }
}

/// Whether a login may ask for this in vain: no answer depends on it, or Berth behaves so anyway. Drivers send their
/// machine's encoding of their own accord, and go by the one that they are then told.
fn is_harmless(name: &str, value: &str) -> bool {
    const NAMES: &str = "user database options client_encoding plan_cache_mode synchronous_commit idle_session_timeout \
        deadlock_timeout client_connection_check_interval cursor_tuple_fraction default_statistics_target \
        effective_cache_size effective_io_concurrency escape_string_warning lc_messages temp_buffers temp_file_limit \
        constraint_exclusion force_parallel_mode hash_mem_multiplier parallel_leader_participation";
    const PREFIXES: &str = "debug_ enable_ geqo gin_ jit_ log_ max_parallel_ min_parallel_ tcp_ track_";
    const SUFFIXES: &str = "_collapse_limit _cost _mem";
    let is_so_anyway = match name {
        "array_nulls" => boolean(value) == Ok(true),
        "default_transaction_deferrable" | "replication" | "transform_null_equals" => {
            boolean(value) == Ok(false)
        }
        "backslash_quote" => value == "safe_encoding",
        "lc_monetary" | "lc_numeric" | "lc_time" => matches!(value, "C" | "C.UTF-8" | "POSIX"),
        "session_replication_role" => value == "origin",
        _ => false,
    };
    is_so_anyway
        || NAMES.split_whitespace().any(|known| name == known)
        || PREFIXES.split(' ').any(|prefix| name.starts_with(prefix))
        || SUFFIXES.split(' ').any(|suffix| name.ends_with(suffix))
        || name.contains('.') && !name.starts_with("berth.")
}

/// Any other setting that cannot be had refuses the login, as does any that the user put in `options`.
fn apply(parameters: &BTreeMap<String, String>, settings: &mut Settings) -> Result<()> {
    for (name, value) in parameters {
        let name = name.to_lowercase();
        match settings.set(&name, value) {
            Err(error)
                if matches!(error.code, Code::Unsupported | Code::UndefinedObject)
                    && is_harmless(&name, value) => {}
            applied => applied?,
        }
    }
    let options = parameters.get("options").map_or("", String::as_str).replace("\\ ", "\0");
    for option in options.split_whitespace().filter(|word| *word != "-c") {
        let assignment = option.strip_prefix("--").or(option.strip_prefix("-c")).unwrap_or(option);
        let invalid =
            || Code::InvalidSetting.error(format!("expected -c name=value in options, found {option}"));
        let (name, value) = assignment.split_once('=').ok_or_else(invalid)?;
        settings.set(&name.to_lowercase().replace('-', "_"), &value.replace('\0', " "))?;
    }
    Ok(())
}
