//! The objects of one task, in a directory or in an S3 bucket.

use anyhow::{Context, bail, ensure};
use bytes::Bytes;
use futures::TryStreamExt;
use object_store::{
    ClientConfigKey, ObjectStore, ObjectStoreExt, PutMode, RetryConfig,
    aws::{AmazonS3Builder, AmazonS3ConfigKey},
    local::LocalFileSystem,
    path::Path,
    prefix::PrefixStore,
};
use proofgate_core::Digest;

/// The limit on one request, which may carry a model of 4 GiB.
const DEFAULT_TIMEOUT: &str = "10m";
const MAX_RETRY_COUNT: usize = 4;

pub struct Store {
    objects: Box<dyn ObjectStore>,
    /// The URL or the path of the task's objects.
    pub location: String,
}

impl Store {
    /// Opens the objects of `task` under `location`, which is `s3://BUCKET/PREFIX` or a directory. That is created
    /// if `is_writer`.
    pub fn open(location: &str, task: Digest, is_writer: bool) -> anyhow::Result<Self> {
        let task = task.to_string();
        let objects: Box<dyn ObjectStore> = match location.split_once("://") {
            Some(("s3", path)) => {
                let (bucket, prefix) = path.split_once('/').unwrap_or((path, ""));
                ensure!(!bucket.is_empty(), "{location} names no bucket");
                let store = configure_bucket(AmazonS3Builder::from_env(), bucket)?.build()?;
                Box::new(PrefixStore::new(store, Path::parse(prefix)?.join(&*task)))
            }
            None => Box::new(PrefixStore::new(
                open_directory(location, is_writer)?,
                &*task,
            )),
            Some(("file", path)) if path.starts_with('/') => {
                Box::new(PrefixStore::new(open_directory(path, is_writer)?, &*task))
            }
            Some(_) => {
                bail!("the archive is {location}; expected s3://BUCKET/PREFIX or a directory")
            }
        };
        let location = format!("{}/{task}", location.trim_end_matches('/'));
        Ok(Self { objects, location })
    }

    /// Lists the keys that start with `kind/`.
    pub async fn list_keys(&self, kind: &str) -> anyhow::Result<Vec<String>> {
        let keys = (self.objects.list(Some(&kind.into()))).map_ok(|it| it.location.to_string());
        (keys.try_collect().await).with_context(|| format!("cannot list {}/{kind}", self.location))
    }

    pub async fn read_object(&self, key: &str) -> anyhow::Result<Bytes> {
        let read = async { self.objects.get(&Path::parse(key)?).await?.bytes().await };
        (read.await).with_context(|| format!("cannot read {}/{key}", self.location))
    }

    /// Writes an object durably and whole, unless `key` exists. It is then that of another writer.
    pub async fn create_object(&self, key: &str, bytes: Bytes) -> anyhow::Result<()> {
        let (path, mode) = (key.into(), PutMode::Create.into());
        match self.objects.put_opts(&path, bytes.into(), mode).await {
            Ok(_) | Err(object_store::Error::AlreadyExists { .. }) => Ok(()),
            Err(error) => Err(error).context(format!("cannot write {}/{key}", self.location)),
        }
    }
}

fn open_directory(path: &str, is_writer: bool) -> anyhow::Result<LocalFileSystem> {
    let open = || {
        proofgate_client::refuse_url(path.as_ref())?;
        if is_writer {
            std::fs::create_dir_all(path)?;
        }
        anyhow::Ok(LocalFileSystem::new_with_prefix(path)?.with_fsync(true))
    };
    open().with_context(|| format!("cannot open the archive {path}"))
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
