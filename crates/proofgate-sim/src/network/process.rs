//! Child processes that run proxies. A proxy needs two sockets for each connection, so those of
//! thousands of banks exceed the open file limit of one process.

use std::{
    convert::Infallible,
    io::{BufRead, BufReader, Write},
    net::{Ipv4Addr, SocketAddr},
    path::{Path, PathBuf},
    process::{Command, Stdio},
};

use anyhow::Context;
use serde::{Deserialize, Serialize};

use super::{AccessLink, interface::Interface, relay};
use crate::{child::ChildGroup, workload::LinkShare};

/// What a child runs. It reads this from stdin, and answers with the addresses on which it listens.
#[derive(Serialize, Deserialize)]
pub(crate) enum Proxies {
    /// The arguments of [`AccessLink::start`] for each bank.
    Links(Vec<(LinkShare, Option<Ipv4Addr>)>),
    /// The relay from the advertised address of a node to the one on which it listens.
    Node {
        advertised_address: SocketAddr,
        listen_address: SocketAddr,
        interface_path: PathBuf,
    },
}

impl Proxies {
    /// Starts `binary` with these proxies, and returns once they listen.
    pub fn spawn(&self, binary: &Path) -> anyhow::Result<(ChildGroup, Vec<SocketAddr>)> {
        let mut command = Command::new(binary);
        command
            .arg("run-proxies")
            .stdin(Stdio::piped())
            .stdout(Stdio::piped());
        let mut child = ChildGroup::spawn(command).context("cannot start a proxy process")?;
        let mut stdin = child.0.stdin.take().expect("stdin is piped");
        stdin.write_all(&serde_json::to_vec(self)?)?;
        drop(stdin);
        let mut line = String::new();
        BufReader::new(child.0.stdout.take().expect("stdout is piped")).read_line(&mut line)?;
        let addresses = serde_json::from_str(&line).context("a proxy process did not start")?;
        Ok((child, addresses))
    }
}

/// Runs the proxies that stdin describes, until the parent kills this process.
pub async fn run_proxies() -> anyhow::Result<Infallible> {
    let print_addresses = |addresses: &[SocketAddr]| {
        writeln!(std::io::stdout(), "{}", serde_json::to_string(addresses)?)
    };
    match serde_json::from_reader(std::io::stdin().lock()).context("cannot read stdin")? {
        Proxies::Links(links) => {
            let start_link = |(link, local_address)| AccessLink::start(link, local_address);
            let links: Vec<_> = links
                .into_iter()
                .map(start_link)
                .collect::<Result<_, _>>()?;
            print_addresses(&Vec::from_iter(links.iter().map(AccessLink::get_address)))?;
            std::future::pending().await
        }
        Proxies::Node {
            advertised_address,
            listen_address,
            interface_path,
        } => {
            let interface = Interface::map_file(&interface_path)?;
            let listener = relay::bind_listener(advertised_address)?;
            print_addresses(&[advertised_address])?;
            let relay_client = |client| interface.relay_client(client, listen_address);
            Ok(relay::accept_connections(listener, relay_client).await)
        }
    }
}
