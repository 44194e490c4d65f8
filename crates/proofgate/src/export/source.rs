//! Where an export gets its blobs and proofs: from a running cluster, or from data directories.

use anyhow::ensure;
use bytes::Bytes;
use proofgate_client::{Error, RetainedData, Session};
use proofgate_core::{Announcement, BlobRef};

/// Returns only bytes that match their hash.
pub trait Source {
    /// Reads `blob`. If it `is_due`, the cluster should have it, whether or not `retained` lists it.
    async fn read_blob(
        &mut self,
        retained: &RetainedData,
        blob: BlobRef,
        is_due: bool,
    ) -> anyhow::Result<Bytes>;

    /// Reads the proof of each of the encoded `participants`.
    async fn read_proofs(
        &mut self,
        retained: &RetainedData,
        announcement: &Announcement,
        participants: &[u8],
    ) -> anyhow::Result<Vec<Bytes>>;
}

/// Downloads from the nodes, unless that would fail slowly.
pub struct ClusterSource<'a> {
    session: &'a Session,
    /// Whether the coordinators have stopped answering, so that each further download would time out.
    pub has_timed_out: bool,
    /// Whether the download of a blob that no coordinator has listed has timed out.
    has_unlisted_timed_out: bool,
}

impl<'a> ClusterSource<'a> {
    pub fn new(session: &'a Session) -> Self {
        Self {
            session,
            has_timed_out: false,
            has_unlisted_timed_out: false,
        }
    }
}

impl Source for ClusterSource<'_> {
    async fn read_blob(
        &mut self,
        retained: &RetainedData,
        blob: BlobRef,
        is_due: bool,
    ) -> anyhow::Result<Bytes> {
        ensure!(!self.has_timed_out, "an earlier download has timed out");
        let is_listed = retained.is_stored(blob);
        ensure!(
            is_listed
                || (is_due && retained.quorum_error.is_none() && !self.has_unlisted_timed_out),
            "no coordinator that answers stores blob {}",
            blob.hash
        );
        let result = self.session.download(&retained.sources, blob).await;
        if let Err(Error::Timeout { .. }) = result {
            self.has_timed_out = is_listed;
            self.has_unlisted_timed_out |= !is_listed;
        }
        Ok(result?)
    }

    async fn read_proofs(
        &mut self,
        retained: &RetainedData,
        announcement: &Announcement,
        participants: &[u8],
    ) -> anyhow::Result<Vec<Bytes>> {
        ensure!(!self.has_timed_out, "an earlier download has timed out");
        let download = (self.session).fetch_proofs(announcement, participants, &retained.sources);
        Ok(download.await?)
    }
}
