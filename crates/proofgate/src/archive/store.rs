//! The objects of one task, in a directory or in an S3 bucket.

use std::{fs::DirBuilder, os::unix::fs::DirBuilderExt, path::PathBuf};

use anyhow::{Context, bail, ensure};
use bytes::Bytes;
use futures::TryStreamExt;
use object_store::{
    ClientConfigKey, ObjectStore, ObjectStoreExt, PutMode, RetryConfig,
    aws::{AmazonS3Builder, AmazonS3ConfigKey},
    path::Path,
    prefix::PrefixStore,
};
use proofgate_client::refuse_url;
use proofgate_core::TaskId;
use proofgate_transport::pki::sync_directory;

use crate::{
    files::{read_bytes, write_file},
    identity::list_visible_entries,
};

/// The limit on one request, which may carry a model of 4 GiB.
const DEFAULT_TIMEOUT: &str = "10m";
const MAX_RETRY_COUNT: usize = 4;

pub struct Store {
    backend: Backend,
    /// The URL or the path of the task's objects.
    pub location: String,
}

enum Backend {
    Directory(PathBuf),
    Bucket(Box<dyn ObjectStore>),
}

impl Store {
    /// Opens the objects of `task` under `location`, which is `s3://BUCKET/PREFIX` or a directory.
    pub fn open(location: &str, task: &str) -> anyhow::Result<Self> {
        let backend = match location.split_once("://") {
            Some(("s3", path)) => {
                let (bucket, prefix) = path.split_once('/').unwrap_or((path, ""));
                ensure!(!bucket.is_empty(), "{location} names no bucket");
                let store = configure_bucket(AmazonS3Builder::from_env(), bucket)?.build()?;
                let prefix = Path::parse(format!("{}/{task}", prefix.trim_end_matches('/')))?;
                Backend::Bucket(Box::new(PrefixStore::new(store, prefix)))
            }
            Some(("file", path)) if path.starts_with('/') => {
                Backend::Directory(PathBuf::from(path).join(task))
            }
            None if !location.is_empty() => {
                refuse_url(location.as_ref()).context(location.to_owned())?;
                Backend::Directory(PathBuf::from(location).join(task))
            }
            _ => bail!("the archive is {location:?}; expected s3://BUCKET/PREFIX or a directory"),
        };
        let location = format!("{}/{task}", location.trim_end_matches('/'));
        Ok(Self { backend, location })
    }

    /// Lists the tasks of any cluster that have objects under `location`.
    pub async fn list_tasks(location: &str) -> anyhow::Result<Vec<TaskId>> {
        let list = async {
            anyhow::Ok(match Self::open(location, "")?.backend {
                Backend::Directory(root) if !root.try_exists()? => Vec::new(),
                Backend::Directory(root) => {
                    let paths = list_visible_entries(&root)?;
                    Vec::from_iter(
                        paths
                            .iter()
                            .filter_map(|it| it.file_name()?.to_str()?.parse().ok()),
                    )
                }
                Backend::Bucket(bucket) => {
                    let prefixes = bucket.list_with_delimiter(None).await?.common_prefixes;
                    Vec::from_iter(prefixes.iter().filter_map(|it| it.filename()?.parse().ok()))
                }
            })
        };
        (list.await).with_context(|| format!("cannot list {location}"))
    }

    /// Lists the keys that start with `kind/`.
    pub async fn list_keys(&self, kind: &str) -> anyhow::Result<Vec<String>> {
        let list = async {
            match &self.backend {
                Backend::Directory(root) if !root.join(kind).try_exists()? => Ok(Vec::new()),
                Backend::Directory(root) => {
                    let paths = list_visible_entries(&root.join(kind))?;
                    let names = paths.iter().filter_map(|path| path.file_name());
                    Ok(names
                        .map(|name| format!("{kind}/{}", name.display()))
                        .collect())
                }
                Backend::Bucket(bucket) => {
                    let keys = (bucket.list(Some(&kind.into()))).map_ok(|it| it.location.into());
                    anyhow::Ok(keys.try_collect().await?)
                }
            }
        };
        (list.await).with_context(|| format!("cannot list {}/{kind}", self.location))
    }

    pub async fn read_object(&self, key: &str) -> anyhow::Result<Bytes> {
        match &self.backend {
            Backend::Directory(root) => Ok(read_bytes(&root.join(key))?.into()),
            Backend::Bucket(bucket) => {
                let read = async { bucket.get(&Path::parse(key)?).await?.bytes().await };
                (read.await).with_context(|| format!("cannot read {}/{key}", self.location))
            }
        }
    }

    /// Writes an object durably and whole, unless `key` exists. Another writer has then written the same bytes.
    pub async fn create_object(&self, key: &str, bytes: Bytes) -> anyhow::Result<()> {
        let result = match &self.backend {
            Backend::Directory(root) if root.join(key).exists() => Ok(()),
            Backend::Directory(root) => {
                let path = std::path::absolute(root.join(key))?;
                // Only the owner may read the models, unless the directory exists with another mode.
                (DirBuilder::new().recursive(true).mode(0o700).create(root))
                    .with_context(|| format!("cannot create {}", self.location))?;
                write_file(&path, bytes)?;
                // Those of the kind, the task and the archive may be new too.
                let mut directories = path.ancestors().skip(1).take(3);
                directories
                    .try_for_each(sync_directory)
                    .map_err(anyhow::Error::from)
            }
            Backend::Bucket(bucket) => {
                match (bucket.put_opts(&key.into(), bytes.into(), PutMode::Create.into())).await {
                    Ok(_) | Err(object_store::Error::AlreadyExists { .. }) => Ok(()),
                    Err(error) => Err(error.into()),
                }
            }
        };
        result.with_context(|| format!("cannot write {}/{key}", self.location))
    }
}

/// Without credentials, the library would wait for the metadata service of EC2, on any machine.
fn configure_bucket(builder: AmazonS3Builder, bucket: &str) -> anyhow::Result<AmazonS3Builder> {
    use AmazonS3ConfigKey::*;
    let sources = [
        &[AccessKeyId, SecretAccessKey][..],
        &[WebIdentityTokenFile, RoleArn],
        &[ContainerCredentialsRelativeUri],
        &[ContainerCredentialsFullUri, ContainerAuthorizationTokenFile],
        &[MetadataEndpoint],
    ];
    let is_set = |key| builder.get_config_value(key).is_some();
    ensure!(
        sources.iter().any(|keys| keys.iter().all(is_set)),
        "no credentials for the bucket {bucket}; set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or another source that docs/archive.md lists"
    );
    let timeout = std::env::var("AWS_TIMEOUT").unwrap_or(DEFAULT_TIMEOUT.into());
    let builder = builder.with_config(Client(ClientConfigKey::Timeout), timeout);
    Ok(builder.with_bucket_name(bucket).with_retry(RetryConfig {
        max_retries: MAX_RETRY_COUNT,
        ..RetryConfig::default()
    }))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bucket_needs_a_named_source_of_credentials() {
        let builder = AmazonS3Builder::new().with_access_key_id("id");
        let error = configure_bucket(builder.clone(), "rounds").unwrap_err();
        assert!(error.to_string().contains("AWS_SECRET_ACCESS_KEY"));
        configure_bucket(builder.with_secret_access_key("secret"), "rounds").unwrap();
    }
}
