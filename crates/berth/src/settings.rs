//! A node's settings come from flags, then `BERTH_*` variables, then a TOML file, then defaults.
//!
//! Each is declared once, as a flag. Its variable and its key in the file follow from the flag's name.

use std::ffi::OsString;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use clap::{Command, Parser};

const NODE_COMMANDS: [&str; 3] = ["coordinator", "worker", "catalog"];

/// The outer error is about the file, and the inner one about usage.
pub fn parse<P: Parser>(argv: Vec<OsString>) -> Result<Result<P, clap::Error>> {
    let mut command = P::command();
    if let Some(&name) = NODE_COMMANDS.iter().find(|&&name| argv.get(1).is_some_and(|given| given == name)) {
        let mut node = with_variables(command.find_subcommand(name).expect("a node's command").clone());
        if let Some(path) = config_path(&node, &argv[1..]) {
            node = with_file(node, &path).with_context(|| format!("cannot use {}", path.display()))?;
        }
        command = command.mut_subcommand(name, |_| node);
    }
    Ok(command.try_get_matches_from(argv).and_then(|matches| P::from_arg_matches(&matches)))
}

fn with_variables(node: Command) -> Command {
    node.mut_args(|flag| match flag.get_long() {
        Some(long) => {
            let variable = format!("BERTH_{}", long.to_uppercase().replace('-', "_"));
            flag.env(&*variable.leak())
        }
        None => flag,
    })
}

fn config_path(node: &Command, argv: &[OsString]) -> Option<PathBuf> {
    let lenient = node.clone().mut_args(|flag| flag.required(false));
    lenient.try_get_matches_from(argv).ok()?.remove_one("config")
}

fn with_file(mut node: Command, path: &Path) -> Result<Command> {
    for (key, value) in std::fs::read_to_string(path)?.parse::<toml::Table>()? {
        let long = key.replace('_', "-");
        let Some(flag) = node.get_arguments().find(|flag| flag.get_long() == Some(&long)) else {
            bail!("there is no setting `{key}`: `berth {} --help` lists them", node.get_name());
        };
        let id = flag.get_id().clone();
        node = node.mut_arg(id, |flag| flag.default_values(words(value)).required(false));
    }
    Ok(node)
}

fn words(value: toml::Value) -> Vec<&'static str> {
    match value {
        toml::Value::Array(values) => values.into_iter().flat_map(words).collect(),
        toml::Value::String(text) => vec![text.leak()],
        other => vec![other.to_string().leak()],
    }
}

/// Reads a size such as `512MiB` or `4GB`.
pub fn bytes(text: &str) -> Result<usize, String> {
    Ok(text.parse::<bytesize::ByteSize>()?.as_u64() as usize)
}
