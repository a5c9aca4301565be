//! A node's log: one event a line, as JSON unless a person is watching.

mod sink;

use std::io::IsTerminal;
use std::path::PathBuf;

use anyhow::{Context, Result, anyhow};
use berth_frontend::AUDIT_TARGET;
use tracing::Level;
use tracing_subscriber::filter::Targets;
use tracing_subscriber::layer::SubscriberExt;
use tracing_subscriber::util::SubscriberInitExt;
use tracing_subscriber::{Layer, fmt};

use self::sink::Sink;
use crate::files;

#[derive(clap::Args)]
#[group(id = "logging")]
pub struct Args {
    /// Which events to log, such as `debug` or `warn,berth_controller=info`
    #[arg(long, default_value = "warn,berth=info")]
    log: String,
    /// [default: text on a terminal, json elsewhere]
    #[arg(long)]
    log_format: Option<Format>,
    /// Append to this file instead of writing to standard error
    #[arg(long)]
    pub log_file: Option<PathBuf>,
    // Keeps the audit lines whatever `log` says; its cost was not measured. Off, since the log has them too.
    // Set it where they must be kept apart, or for longer. See journal/roles.md.
    /// Also append a coordinator's logins, refusals, DDL and grants to this file, whatever --log says
    #[arg(long)]
    pub audit_file: Option<PathBuf>,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Format {
    Json,
    Text,
}

impl Args {
    pub fn start(&self) -> Result<()> {
        let filter: Targets = self.log.parse().with_context(|| format!("cannot read --log {}", self.log))?;
        let is_watched = self.log_file.is_none() && std::io::stderr().is_terminal();
        let writer = match &self.log_file {
            Some(path) => Sink::start(files::open_log(path)?)?,
            None => Sink::start(std::io::stderr())?,
        };
        // A full disk must not turn into a panic over a line that could not be written.
        let lines = fmt::layer().with_writer(writer).with_ansi(is_watched).log_internal_errors(false);
        let lines = match self.log_format.unwrap_or(if is_watched { Format::Text } else { Format::Json }) {
            Format::Json => lines.json().flatten_event(true).with_span_list(false).boxed(),
            Format::Text => lines.boxed(),
        };
        let audit = self.audit_file.as_deref().map(files::open_log).transpose()?;
        let audit = audit.map(Sink::start).transpose()?.map(|sink| {
            let lines =
                fmt::layer().json().flatten_event(true).with_span_list(false).log_internal_errors(false);
            lines.with_writer(sink).with_filter(Targets::new().with_target(AUDIT_TARGET, Level::INFO))
        });
        let both = filter.clone().with_target(AUDIT_TARGET, Level::INFO);
        tracing_subscriber::registry()
            .with(lines.with_filter(filter))
            .with(audit)
            .with(both)
            .try_init()
            .map_err(|error| anyhow!(error))?;
        std::panic::set_hook(Box::new(|panic| {
            tracing::error!(backtrace = %std::backtrace::Backtrace::capture(), "{panic}");
        }));
        Ok(())
    }
}
