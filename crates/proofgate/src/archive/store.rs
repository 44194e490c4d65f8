//! The objects of one task, in a directory or in an S3 bucket.

use std::{
    fs::DirBuilder,
    os::unix::fs::{DirBuilderExt, MetadataExt},
    path::PathBuf,
};

use anyhow::{Context, bail, ensure};
use bytes::Bytes;
use futures::TryStreamExt;
use object_store::{
    ClientConfigKey, ObjectStore, ObjectStoreExt, PutMode, RetryConfig, WriteMultipart,
    aws::{AmazonS3Builder, AmazonS3ConfigKey},
    path::Path,
    prefix::PrefixStore,
};
use proofgate_client::refuse_url;
use proofgate_core::{Digest, TaskId, encoding};
use proofgate_transport::pki::sync_directory;

use crate::{
    files::{read_bytes, write_file},
    identity::list_visible_entries,
};

/// A larger object is sent in parts of this size. S3 takes 5 GiB in one request, which the proofs of a round can exceed.
const PART_BYTES: usize = 1 << 30;
/// The limit on one request, which may carry a model of 4 GiB.
const DEFAULT_TIMEOUT: &str = "10m";
const MAX_RETRY_COUNT: usize = 4;
/// Random bytes that tell a directory from one with the same path on another machine.
const ID_FILE_NAME: &str = ".archive-id";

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

    /// Returns the name under which the coordinators keep the progress of the archive at `location`. It needs no access
    /// to a bucket, so a follower can report while that is down.
    pub async fn identify_archive(location: &str) -> anyhow::Result<Digest> {
        let store = Self::open(location, "")?;
        let identity = match &store.backend {
            Backend::Directory(root) => {
                let id = Bytes::from_owner(rand::random::<[u8; 16]>());
                store.create_object(ID_FILE_NAME, id).await?;
                // A copy of the directory has the same file under another inode.
                let inode = root.join(ID_FILE_NAME).metadata()?.ino();
                encoding::encode(&(store.read_object(ID_FILE_NAME).await?, inode))
            }
            Backend::Bucket(_) => {
                let endpoint =
                    AmazonS3Builder::from_env().get_config_value(&AmazonS3ConfigKey::Endpoint);
                encoding::encode(&(endpoint, &store.location))
            }
        };
        Ok(Digest::compute(&identity))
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
                    let mut keys: Vec<String> = keys.try_collect().await?;
                    // A console marks a directory with an empty object `kind/`, which is listed as `kind`.
                    keys.retain(|key| key != kind);
                    anyhow::Ok(keys)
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
            Backend::Bucket(bucket) => put_object(bucket, &key.into(), bytes, PART_BYTES).await,
        };
        result.with_context(|| format!("cannot write {}/{key}", self.location))
    }
}

/// Sends `bytes` in parts if they exceed `part_bytes`.
async fn put_object(
    bucket: &dyn ObjectStore,
    path: &Path,
    bytes: Bytes,
    part_bytes: usize,
) -> anyhow::Result<()> {
    let length = bytes.len() as u64;
    if bytes.len() > part_bytes {
        let upload = bucket.put_multipart(path).await?;
        let mut parts = WriteMultipart::new_with_chunk_size(upload, part_bytes);
        parts.put(bytes);
        return Ok(parts.finish().await.map(drop)?);
    }
    match (bucket.put_opts(path, bytes.into(), PutMode::Create.into())).await {
        // The library also reports this for a conflict with a write that has not completed, and may never.
        Err(error @ object_store::Error::AlreadyExists { .. }) => {
            let found = bucket.head(path).await.map(|it| it.size);
            ensure!(
                found.is_ok_and(|it| it == length),
                "the store reports a conflict, and has no such object of {length} bytes: {error}"
            );
            Ok(())
        }
        result => Ok(result.map(drop)?),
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
    // A bucket with Object Lock refuses a write without a checksum.
    let builder = builder.with_checksum_algorithm(object_store::aws::Checksum::SHA256);
    Ok(builder.with_bucket_name(bucket).with_retry(RetryConfig {
        max_retries: MAX_RETRY_COUNT,
        ..RetryConfig::default()
    }))
}

#[cfg(test)]
mod tests {
    use std::{
        io::{BufRead, BufReader, Read, Write},
        net::TcpListener,
    };

    use super::*;

    /// Serves each request on loopback with the status and the body that `answer` returns for its head and its length.
    fn start_store(answer: fn(&str, usize) -> (u16, &'static str)) -> Box<dyn ObjectStore> {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let builder = AmazonS3Builder::new()
            .with_endpoint(format!("http://{}", listener.local_addr().unwrap()))
            .with_allow_http(true)
            .with_access_key_id("id")
            .with_secret_access_key("secret");
        std::thread::spawn(move || {
            for stream in listener.incoming() {
                let (mut reader, mut head) = (BufReader::new(stream.unwrap()), String::new());
                while reader.read_line(&mut head).unwrap() > 2 {}
                let length = head
                    .lines()
                    .find_map(|it| it.strip_prefix("content-length: "));
                let mut body = vec![0; length.map_or(0, |it| it.parse().unwrap())];
                reader.read_exact(&mut body).unwrap();
                let (status, body) = answer(&head, body.len());
                let (length, stream) = (body.len(), reader.get_mut());
                _ = write!(
                    stream,
                    "HTTP/1.1 {status} X\r\nconnection: close\r\netag: 1\r\ncontent-length: {length}\r\n\r\n{body}"
                );
            }
        });
        Box::new(
            configure_bucket(builder, "rounds")
                .unwrap()
                .build()
                .unwrap(),
        )
    }

    #[tokio::test]
    async fn conflict_counts_as_a_write_only_if_the_object_exists() {
        let bucket = start_store(|head, _| match head.split_once(" HTTP").unwrap().0 {
            "HEAD /rounds/present" => (200, "bytes"),
            "HEAD /rounds/truncated" => (200, "b"),
            "HEAD /rounds/absent" => (404, ""),
            "PUT /rounds/absent" => (409, ""),
            _ => (412, ""),
        });
        for (key, is_written) in [("present", true), ("truncated", false), ("absent", false)] {
            let result = put_object(&bucket, &key.into(), "bytes".into(), PART_BYTES).await;
            assert_eq!(result.is_ok(), is_written, "{key}: {result:?}");
        }
    }

    #[tokio::test]
    async fn each_write_has_a_checksum_and_fits_into_one_request() {
        let bucket = start_store(|head, length| match head.split_once(" HTTP").unwrap().0 {
            line if line.starts_with("PUT")
                && (length > 4 || !head.contains("x-amz-checksum-sha256: ")) =>
            {
                (400, "")
            }
            line if line.contains("?uploads") => (200, "<R><UploadId>1</UploadId></R>"),
            _ => (200, "<R><ETag>1</ETag></R>"),
        });
        for bytes in ["one", "three parts"] {
            put_object(&bucket, &"key".into(), bytes.into(), 4)
                .await
                .unwrap();
        }
    }

    #[tokio::test]
    async fn marker_of_a_directory_is_no_key() {
        let bucket = start_store(|_, _| {
            let body = "<R><Contents><Key>orders/</Key><Size>0</Size><LastModified>2026-01-01T00:00:00Z</LastModified></Contents>\
                <Contents><Key>orders/1</Key><Size>1</Size><LastModified>2026-01-01T00:00:00Z</LastModified></Contents></R>";
            (200, body)
        });
        let (backend, location) = (Backend::Bucket(bucket), String::new());
        let keys = Store { backend, location }.list_keys("orders").await;
        assert_eq!(keys.unwrap(), ["orders/1"]);
    }

    #[test]
    fn bucket_needs_a_named_source_of_credentials() {
        let builder = AmazonS3Builder::new().with_access_key_id("id");
        let error = configure_bucket(builder.clone(), "rounds").unwrap_err();
        assert!(error.to_string().contains("AWS_SECRET_ACCESS_KEY"));
        configure_bucket(builder.with_secret_access_key("secret"), "rounds").unwrap();
    }
}
