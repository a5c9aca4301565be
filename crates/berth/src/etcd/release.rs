//! Which release of etcd a binary is. A member writes etcd's log files itself, so it runs only those that were tested.

use std::ops::RangeInclusive;
use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result, ensure};

/// The minor versions of etcd 3.
const SUPPORTED: RangeInclusive<u32> = 4..=7;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Release {
    minor: u32,
}

impl Release {
    pub fn of(binary: &Path) -> Result<Release> {
        let asked = Command::new(binary).env_clear().arg("--version").output();
        let printed = asked.with_context(|| format!("cannot run {}", binary.display()))?.stdout;
        Release::read(&String::from_utf8_lossy(&printed))
            .with_context(|| format!("cannot use {}", binary.display()))
    }

    fn read(printed: &str) -> Result<Release> {
        let version = printed.lines().find_map(|line| line.strip_prefix("etcd Version: "));
        let version = version.context("its --version does not say that it is etcd")?;
        let minor = version.strip_prefix("3.").and_then(|rest| rest.split('.').next()?.parse().ok());
        let minor = minor.unwrap_or(0);
        ensure!(
            SUPPORTED.contains(&minor),
            "it is etcd {version}, and Berth supports 3.{} to 3.{}: name one of those with --etcd-binary",
            SUPPORTED.start(),
            SUPPORTED.end()
        );
        Ok(Release { minor })
    }

    /// The flag with which etcd accepts a peer from an address that is not in its certificate.
    pub fn any_peer_address(self) -> &'static str {
        match self.minor {
            ..=5 => "--experimental-peer-skip-client-san-verification=true",
            _ => "--peer-skip-client-san-verification=true",
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read(version: &str) -> Result<Release> {
        Release::read(&format!("etcd Version: {version}\nGit SHA: Not provided\n"))
    }

    #[test]
    fn the_flag_loses_its_prefix_in_later_releases() {
        assert!(read("3.4.23").unwrap().any_peer_address().starts_with("--experimental-peer"));
        assert!(read("3.7.5").unwrap().any_peer_address().starts_with("--peer"));
    }

    #[test]
    fn an_untested_release_is_refused_by_name() {
        for version in ["3.3.25", "3.8.0-alpha.0", "3.40.1", "4.5.0", "2.3.8"] {
            assert!(read(version).unwrap_err().to_string().contains(version));
        }
        assert!(Release::read("").is_err());
    }
}
