//! The request and the response of every RPC.

use proofgate_core::encoding::{decode, encode};
use proofgate_node::rpc;
use proofgate_proto::{bank, operator};
use proofgate_transport::Rpc;
use serde::{Serialize, de::DeserializeOwned};

use super::Target;

macro_rules! list_rpcs {
    ($($rpc:ty),+) => {
        &[$((<$rpc>::PATH, [check_round_trip::<$rpc>, check_round_trip::<<$rpc as Rpc>::Response>])),+]
    };
}

/// The path of each RPC, with the checks of its request and of its response.
pub const RPCS: &[(&str, [Target; 2])] = list_rpcs! {
    bank::SignRefusal, bank::ListOrders, operator::FindOrder, operator::GetChainHead, operator::SignCharter,
    bank::GetRound, bank::Commit, bank::Submit, bank::GetOutcomes, bank::GetRevocation, bank::AwaitCertificate,
    bank::ListCertificates, bank::GetAnnouncement, proofgate_proto::upload::Upload,
    proofgate_proto::blob::ReadBlob, proofgate_proto::blob::SubscribeToResult, rpc::PushResult, bank::ReadProof,
    operator::Operate, operator::LoadModel, operator::GetStatus, operator::GetAdministration,
    rpc::Heartbeat, rpc::ReportBodies, rpc::StoreFold, rpc::ReduceRange, rpc::LeaseWork, rpc::ReportVerdicts,
    rpc::AdmitUpload, rpc::ReadBody, rpc::FetchProofs, rpc::SumRange, rpc::Propose,
    rpc::GetReadIndex, rpc::FlushHeaders, rpc::CheckMaskClaims, rpc::ReleaseMaskSum,
    rpc::EncryptMaskSum, rpc::StoreBlob,
    rpc::Join, rpc::GetWriteClaim, rpc::RaftAppend, rpc::RaftVote, rpc::RaftTransfer,
    rpc::RaftSnapshot, rpc::GetCommitteeChanges, rpc::GetRestart,
    operator::ReadState, operator::Freeze, operator::Resolve, operator::InstallRestart, rpc::SignLogged,
    rpc::AwaitSealSignature, rpc::AwaitCertificateSignature
};

/// Decodes a prefix of `bytes`. A value that one node decodes is encoded again for the log or for
/// another node, where it must decode too.
pub fn check_round_trip<T: Serialize + DeserializeOwned>(bytes: &[u8]) -> bool {
    let Ok((value, _)) = postcard::take_from_bytes::<T>(bytes) else {
        return false;
    };
    let mut encoded = encode(&value);
    assert_eq!(
        encode(&decode::<T>(&encoded).expect("an encoded value decodes")),
        encoded
    );
    assert!(encoded.is_empty() || decode::<T>(&encoded[..encoded.len() - 1]).is_err());
    encoded.push(0);
    assert!(decode::<T>(&encoded).is_err());
    true
}

/// The first byte of `input` selects the message type.
pub fn check_message(input: &[u8]) -> bool {
    input.split_first().is_some_and(|(&selector, bytes)| {
        RPCS[usize::from(selector / 2) % RPCS.len()].1[usize::from(selector % 2)](bytes)
    })
}
