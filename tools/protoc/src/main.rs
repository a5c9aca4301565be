use std::os::unix::process::CommandExt;
use std::process::Command;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let mut protoc = Command::new(protoc_bin_vendored::protoc_bin_path()?);
    protoc.args(std::env::args_os().skip(1)).arg("-I").arg(protoc_bin_vendored::include_path()?);
    Err(protoc.exec().into())
}
