//! Lets a member on a shared host send from its own address, so that a firewall can cut it off.
//!
//! etcd cannot bind its outgoing connections, which on loopback then all come from 127.0.0.1. It does honour
//! `HTTPS_PROXY` for all but loopback addresses. So members get made-up addresses, and reach them through
//! this proxy, which passes on bytes that it cannot read.

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;

use anyhow::{Context, Result};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::time::timeout;

use super::RETRY;
use super::members::{ANSWER_TIMEOUT, Members};

const REQUEST_BYTES_MAX: u64 = 4096;

pub async fn serve(listener: TcpListener, from: IpAddr, members: Arc<Members>) {
    loop {
        let Ok((etcd, _)) = listener.accept().await else {
            tokio::time::sleep(RETRY).await;
            continue;
        };
        let members = members.clone();
        tokio::spawn(async move {
            if let Err(error) = relay(etcd, from, &members).await {
                tracing::debug!(%error, "a relayed connection ended");
            }
        });
    }
}

async fn relay(mut etcd: TcpStream, from: IpAddr, members: &Members) -> Result<()> {
    let target = timeout(ANSWER_TIMEOUT, read_target(&mut etcd)).await??;
    let socket = TcpSocket::new_v4()?;
    socket.bind(SocketAddr::new(from, 0))?;
    let mut peer = timeout(ANSWER_TIMEOUT, socket.connect(members.relayed_address(&target)?)).await??;
    etcd.set_nodelay(true)?;
    peer.set_nodelay(true)?;
    etcd.write_all(b"HTTP/1.1 200 OK\r\n\r\n").await?;
    let ((mut from_etcd, mut to_etcd), (mut from_peer, mut to_peer)) = (etcd.split(), peer.split());
    // When either end closes, both do: a peer that is cut off would never close its own.
    tokio::select! {
        copied = tokio::io::copy(&mut from_etcd, &mut to_peer) => copied?,
        copied = tokio::io::copy(&mut from_peer, &mut to_etcd) => copied?,
    };
    Ok(())
}

/// Reads `CONNECT HOST:PORT HTTP/1.1` and its headers, after which etcd waits for the reply.
async fn read_target(etcd: &mut TcpStream) -> Result<String> {
    let mut lines = BufReader::new(etcd.take(REQUEST_BYTES_MAX)).lines();
    let request = lines.next_line().await?.unwrap_or_default();
    while lines.next_line().await?.is_some_and(|header| !header.is_empty()) {}
    let target = request.strip_prefix("CONNECT ").and_then(|rest| rest.split(' ').next());
    Ok(target.context("not a CONNECT request")?.into())
}
