//! The directory that holds a whole consortium: its authority, nodes, operator and banks.

use std::{
    fs,
    net::{Ipv4Addr, SocketAddr},
    os::unix::fs::DirBuilderExt,
    path::{Path, PathBuf},
};

use anyhow::{Context, ensure};
use proofgate_client::ClientConfig;
use proofgate_core::{
    BankId, Consortium, CoordinatorId, Digest, Member, OperatorKey, Principal, PublicKey,
    Registration, Role, SiteId,
};
use proofgate_model::Model;
use proofgate_node::NodeConfig;
use proofgate_transport::pki::{Authority, issue_identity};
use serde::{Deserialize, Serialize};

use super::{
    ports::PortReservation,
    specification::{ClusterSpecification, parse_port},
};
use crate::workload::Topology;

const CONSORTIUM_FILE: &str = "consortium.toml";
/// From the directory of a node or a bank.
const RELATIVE_CONSORTIUM_PATH: &str = "../../consortium.toml";

const SITES_FILE: &str = "sites.toml";
/// Separates the sites of the roles when every node is its own site.
const SITES_PER_ROLE: u32 = 1_000;

/// The contents of `SITES_FILE`.
#[derive(Default, Serialize, Deserialize)]
struct SiteLayout {
    sites: u32,
}

impl Topology {
    /// Returns the site of `node`, whose id counts from 1.
    pub fn get_site(&self, node: Principal) -> SiteId {
        SiteId(match (self.sites, node.role) {
            (0, Role::Ingest) => SITES_PER_ROLE + node.id,
            (0, Role::Verifier) => 2 * SITES_PER_ROLE + node.id,
            (0, _) => node.id,
            (site_count, _) => (node.id - 1) % site_count + 1,
        })
    }
}

/// The directory of one node.
#[derive(Clone, Debug)]
pub struct NodeDirectory {
    /// The node.
    pub node: Principal,
    /// The directory.
    pub path: PathBuf,
}

impl NodeDirectory {
    /// Returns the path of the configuration file.
    pub fn get_config_path(&self) -> PathBuf {
        self.path.join("node.toml")
    }

    /// Returns the path of the directory with the keys.
    pub fn get_identity_path(&self) -> PathBuf {
        self.path.join("identity")
    }

    /// Returns the path of the data directory.
    pub fn get_data_path(&self) -> PathBuf {
        self.path.join("data")
    }

    /// Returns the path of the file with the output of all the node's processes.
    pub fn get_log_path(&self) -> PathBuf {
        self.path.join("node.log")
    }

    /// Reads the configuration, with its paths resolved.
    pub fn load_config(&self) -> anyhow::Result<NodeConfig> {
        Ok(NodeConfig::load(&self.get_config_path())?)
    }

    /// Changes the configuration, from the node's next start on.
    pub fn update_config(&self, change: impl FnOnce(&mut NodeConfig)) -> anyhow::Result<()> {
        let mut config = proofgate_proto::read_toml(&self.get_config_path())?;
        change(&mut config);
        write_toml(&self.get_config_path(), &config)
    }
}

/// The directory of a cluster. Every path in its files is relative, so it can be copied.
#[derive(Clone, Debug)]
pub struct ClusterDirectory(PathBuf);

impl ClusterDirectory {
    /// Lays out a cluster in `path`, which must be empty or absent. The reservations keep other
    /// local clusters from choosing its ports.
    pub fn create(
        path: &Path,
        specification: &ClusterSpecification,
    ) -> anyhow::Result<(Self, Vec<PortReservation>)> {
        specification.validate()?;
        let creation = fs::DirBuilder::new()
            .recursive(true)
            .mode(0o700)
            .create(path)
            .and_then(|()| fs::read_dir(path));
        let entry_count = creation
            .with_context(|| format!("cannot create {}", path.display()))?
            .count();
        ensure!(entry_count == 0, "{} is not empty", path.display());
        let (directory, mut reservations) = (Self(std::path::absolute(path)?), Vec::new());
        let authority = Authority::create(&directory.get_authority_path())?;
        let Topology {
            coordinators,
            verifiers,
            ingest_nodes,
            ..
        } = specification.topology;
        let mut members = Vec::new();
        for (role, node_count, addresses) in [
            (
                Role::Coordinator,
                coordinators,
                &specification.coordinator_addresses[..],
            ),
            (Role::Ingest, ingest_nodes, &specification.ingest_addresses),
            (Role::Verifier, verifiers, &[]),
        ] {
            for id in 1..=node_count {
                let (node, address) = (Principal::new(role, id), addresses.get(id as usize - 1));
                members.extend(directory.create_node(
                    node,
                    address,
                    specification.topology.threads_per_verifier,
                    &mut reservations,
                )?);
            }
        }
        let operator_path = directory.get_operator_config_path();
        let key = create_client(
            &authority,
            &operator_path,
            Principal::new(Role::Operator, 1),
            "../consortium.toml",
        )?;
        for id in 1..=specification.bank_count {
            directory.issue_bank(&authority, BankId(id))?;
        }
        write_toml(&directory.get_settings_path(), &specification.settings)?;
        fs::write(directory.get_model_path(), specification.model.as_bytes())?;
        let sites = specification.topology.sites;
        write_toml(&directory.0.join(SITES_FILE), &SiteLayout { sites })?;
        let floor = (specification.settings).resolve_min_participants(specification.bank_count, 1);
        let operators = vec![OperatorKey { id: 1, key }];
        let consortium = Consortium::new(Digest(rand::random()), members, operators, floor)
            .with_approvals(1, Default::default());
        consortium.validate()?;
        write_toml(&directory.get_consortium_path(), &consortium)?;
        for member in &consortium.coordinators {
            proofgate_node::format_coordinator(
                &directory.get_node(member.id.into()).load_config()?,
            )?;
        }
        Ok((directory, reservations))
    }

    /// Opens a directory that [`Self::create`] has laid out.
    pub fn open(path: &Path) -> anyhow::Result<Self> {
        ensure!(
            Self::exists(path),
            "{} has no {CONSORTIUM_FILE}; create the cluster with `proofgate init`",
            path.display()
        );
        Ok(Self(std::path::absolute(path)?))
    }

    /// Returns whether `path` holds a cluster.
    pub fn exists(path: &Path) -> bool {
        path.join(CONSORTIUM_FILE).exists()
    }

    /// Creates the identity and the configuration of `node`. For a coordinator, it returns its entry in a committee.
    pub(super) fn create_node(
        &self,
        node: Principal,
        address: Option<&String>,
        verifier_threads: usize,
        reservations: &mut Vec<PortReservation>,
    ) -> anyhow::Result<Option<Member>> {
        let mut reserve_address = || -> anyhow::Result<_> {
            let reservation = PortReservation::reserve_any()?;
            let address = SocketAddr::from((Ipv4Addr::LOCALHOST, reservation.get_port()));
            reservations.push(reservation);
            Ok(Some(address))
        };
        let mut config = NodeConfig {
            consortium: RELATIVE_CONSORTIUM_PATH.into(),
            monitor_address: reserve_address()?,
            ..NodeConfig::default()
        };
        match (node.role, address) {
            (Role::Verifier, _) => config.verifier_threads = verifier_threads.try_into().ok(),
            (_, Some(address)) => {
                config.listen_address = Some((Ipv4Addr::UNSPECIFIED, parse_port(address)?).into())
            }
            (_, None) => config.listen_address = reserve_address()?,
        }
        let address = address
            .cloned()
            .or(config.listen_address.map(|address| address.to_string()));
        config.advertised_address = address.clone().filter(|_| node.role == Role::Ingest);
        let directory = self.get_node(node);
        fs::create_dir_all(directory.get_data_path())?;
        let signing_key = issue_identity(
            &self.load_authority()?,
            &directory.get_identity_path(),
            node,
        )?;
        write_toml(&directory.get_config_path(), &config)?;
        let Some(address) = address.filter(|_| node.role == Role::Coordinator) else {
            return Ok(None);
        };
        let wrapping_key = proofgate_node::create_wrapping_key(&directory.get_identity_path())?;
        Ok(Some(Member {
            id: CoordinatorId(node.id),
            address,
            signing_key,
            wrapping_key,
        }))
    }

    /// Creates the identity and the configuration of `bank`, without enrolling it.
    pub fn issue_bank(&self, authority: &Authority, bank: BankId) -> anyhow::Result<PublicKey> {
        create_client(
            authority,
            &self.get_bank_config_path(bank),
            bank.into(),
            RELATIVE_CONSORTIUM_PATH,
        )
    }

    /// Loads the certificate authority.
    pub fn load_authority(&self) -> anyhow::Result<Authority> {
        Ok(Authority::load(&self.get_authority_path())?)
    }

    /// Returns the absolute path of the directory.
    pub fn get_path(&self) -> &Path {
        &self.0
    }

    /// Returns the path of the certificate authority's directory.
    pub fn get_authority_path(&self) -> PathBuf {
        self.0.join("ca")
    }

    /// Returns the path of `consortium.toml`.
    pub fn get_consortium_path(&self) -> PathBuf {
        self.0.join(CONSORTIUM_FILE)
    }

    /// Returns the path of the initial settings.
    pub fn get_settings_path(&self) -> PathBuf {
        self.0.join("settings.toml")
    }

    /// Reads the initial model.
    pub fn load_model(&self) -> anyhow::Result<Model> {
        let path = self.get_model_path();
        let bytes = fs::read(&path).with_context(|| format!("cannot read {}", path.display()))?;
        Model::decode(bytes.into()).with_context(|| path.display().to_string())
    }

    /// Returns the path of the initial model.
    pub fn get_model_path(&self) -> PathBuf {
        self.0.join("model.safetensors")
    }

    /// Returns the path of the configuration of `operator-1`.
    pub fn get_operator_config_path(&self) -> PathBuf {
        self.0.join("operator/operator.toml")
    }

    /// Returns the path of the configuration of `bank`.
    pub fn get_bank_config_path(&self, bank: BankId) -> PathBuf {
        self.0.join(format!("banks/{bank}/bank.toml"))
    }

    /// Returns the directory of `node`.
    pub fn get_node(&self, node: Principal) -> NodeDirectory {
        NodeDirectory {
            node,
            path: self.0.join(format!("nodes/{node}")),
        }
    }

    /// Lists the nodes that have a directory.
    pub fn list_nodes(&self) -> anyhow::Result<Vec<NodeDirectory>> {
        Ok(self
            .parse_entries("nodes")?
            .into_iter()
            .map(|node| self.get_node(node))
            .collect())
    }

    /// Lists the nodes that have a directory, with their keys and sites.
    pub fn list_registrations(&self) -> anyhow::Result<Vec<(Principal, Registration)>> {
        // A directory of version 1 has no such file.
        let path = Some(self.0.join(SITES_FILE)).filter(|path| path.exists());
        let layout: Option<SiteLayout> = path
            .as_deref()
            .map(proofgate_proto::read_toml)
            .transpose()?;
        let topology = Topology {
            sites: layout.unwrap_or_default().sites,
            ..Topology::default()
        };
        let read_registration = |directory: NodeDirectory| {
            let key = read_key(&directory.get_identity_path())?;
            let site = topology.get_site(directory.node);
            Ok((directory.node, Registration { key, site }))
        };
        self.list_nodes()?
            .into_iter()
            .map(read_registration)
            .collect()
    }

    /// Lists the banks that have a directory, with their keys.
    pub fn list_banks(&self) -> anyhow::Result<Vec<(BankId, PublicKey)>> {
        let read_bank = |id| {
            let path = self.get_bank_config_path(BankId(id));
            Ok((BankId(id), read_key(&path.with_file_name("identity"))?))
        };
        self.parse_entries("banks")?
            .into_iter()
            .map(read_bank)
            .collect()
    }

    fn parse_entries<T: std::str::FromStr + Ord>(
        &self,
        subdirectory: &str,
    ) -> anyhow::Result<Vec<T>> {
        let path = self.0.join(subdirectory);
        let entries =
            fs::read_dir(&path).with_context(|| format!("cannot list {}", path.display()))?;
        let mut values: Vec<T> = entries
            .filter_map(|entry| entry.ok()?.file_name().to_str()?.parse().ok())
            .collect();
        values.sort();
        Ok(values)
    }
}

fn read_key(identity_directory: &Path) -> anyhow::Result<PublicKey> {
    let path = identity_directory.join(proofgate_transport::pki::CERTIFICATE_FILE);
    let pem =
        fs::read_to_string(&path).with_context(|| format!("cannot read {}", path.display()))?;
    Ok(proofgate_transport::pki::inspect_certificate(&pem)?.public_key)
}

fn create_client(
    authority: &Authority,
    config_path: &Path,
    principal: Principal,
    consortium_path: &str,
) -> anyhow::Result<PublicKey> {
    let key = issue_identity(
        authority,
        &config_path.with_file_name("identity"),
        principal,
    )?;
    write_toml(
        config_path,
        &ClientConfig {
            consortium: consortium_path.into(),
            ..ClientConfig::default()
        },
    )?;
    Ok(key)
}

fn write_toml(path: &Path, value: &impl Serialize) -> anyhow::Result<()> {
    fs::write(path, toml::to_string(value)?)
        .with_context(|| format!("cannot write {}", path.display()))
}
