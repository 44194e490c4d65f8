//! The request and the response of every RPC.

use bytes::Bytes;
use proofgate_core::protobuf::{Convert, DecodeError, Message};
use proofgate_node::rpc;
use proofgate_proto::{bank, operator};
use proofgate_transport::Rpc;

/// Decodes a message and encodes its value again.
pub type Transcoder = fn(&[u8]) -> Result<Vec<u8>, DecodeError>;

macro_rules! list_rpcs {
    ($($rpc:ty),+) => {
        &[$((<$rpc>::PATH, [
            transcode_message::<<$rpc as Rpc>::RequestMessage, $rpc>,
            transcode_message::<<$rpc as Rpc>::ResponseMessage, <$rpc as Rpc>::Response>,
        ])),+]
    };
}

/// The path of each RPC, with the transcoders of its request and of its response.
pub const RPCS: &[(&str, [Transcoder; 2])] = list_rpcs! {
    bank::SignRefusal, bank::ListOrders, bank::ListTasks, operator::FindOrder, operator::GetChainHead, operator::SignCharter,
    bank::GetRound, bank::Commit, bank::Submit, bank::GetOutcomes, bank::GetRevocation, bank::AwaitCertificate,
    bank::SignRevocation, bank::RelayRefusal, bank::HasLeftUnsealed, proofgate_proto::link_probe::GetRoundRequirements,
    proofgate_proto::link_probe::ProbeDownload, proofgate_proto::link_probe::ProbeUpload,
    bank::ListCertificates, bank::GetAnnouncement, proofgate_proto::upload::Upload,
    proofgate_proto::blob::ReadBlob, proofgate_proto::blob::SubscribeToResult, rpc::PushResult, bank::ReadProof,
    operator::Operate, operator::LoadModel, operator::GetStatus, operator::GetAdministration,
    rpc::Heartbeat, rpc::ProposeBatches, rpc::TakeProofs, rpc::ComputeFold, rpc::ReduceRange, rpc::LeaseWork, rpc::ReportVerdicts,
    rpc::AdmitUpload, rpc::ListHeldBodies, rpc::GetBankSilence, rpc::ReadBody, rpc::FetchProofs, rpc::SumRange, rpc::Propose,
    rpc::IsPublicBlob, rpc::GetReadIndex, rpc::FlushHeaders, rpc::CheckMaskClaims, rpc::ReleaseMaskSum,
    rpc::EncryptMaskSum, rpc::StoreBlob,
    rpc::Join, rpc::GetWriteClaim, rpc::RaftAppend, rpc::RaftVote, rpc::RaftTransfer,
    rpc::RaftSnapshot, rpc::GetCommitteeChanges, rpc::ListRenewedClients, rpc::GetRestartOrder, rpc::GetRestart,
    proofgate_proto::renewal::GetRenewals, proofgate_proto::renewal::PublishRenewals, proofgate_proto::renewal::ListIdentities,
    bank::GetPromotion, operator::AddProposal, operator::ListProposals,
    operator::GetRetained, operator::ReportArchived, operator::ReadState, operator::ReadTranscript, operator::LimitSeals, operator::SignReceipts,
    operator::SignAnnouncement, operator::Freeze, operator::Resolve, operator::InstallRestart, rpc::SignLogged,
    rpc::RewriteOrderRecord,
    rpc::GetWitnessedHead, rpc::ListHeldRounds,
    rpc::AttestSuccessor, rpc::VoteForSuccessor, rpc::AwaitSealSignature, rpc::AwaitCertificateSignature, rpc::HasSignedModel,
    operator::ListRevokedCoordinators, operator::GetRoundDetail, operator::ListBankOutcomes, rpc::SyncHistory
};

/// A value that one node decodes is encoded again for the log or for another node, where it must
/// decode to the same.
pub fn transcode_message<M: Message + Convert<T>, T>(bytes: &[u8]) -> Result<Vec<u8>, DecodeError> {
    let encoded = M::encode_value(&M::decode_value(Bytes::copy_from_slice(bytes))?);
    let value = M::decode_value(encoded.clone().into()).expect("an encoded value decodes");
    assert_eq!(M::encode_value(&value), encoded);
    Ok(encoded)
}

/// The first byte of `input` selects the message type.
pub fn check_message(input: &[u8]) -> bool {
    input.split_first().is_some_and(|(&selector, bytes)| {
        RPCS[usize::from(selector / 2) % RPCS.len()].1[usize::from(selector % 2)](bytes).is_ok()
    })
}
