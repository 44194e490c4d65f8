//! gRPC messages on an HTTP/2 stream: a compression flag, a 32-bit length and the payload.

use std::{future::poll_fn, sync::Arc};

use bytes::{Buf, BufMut, Bytes, BytesMut, buf::Chain};
use h2::{RecvStream, SendStream};
use http::{HeaderMap, HeaderValue};
use proofgate_core::protobuf::{self, Convert, Message as _};
use tonic::Status;

use crate::{Rpc, inbox::Inbox};

/// The ALPN name of a request to relay a connection, and the path under which it is authorized.
pub(crate) const RELAY_PROTOCOL: &str = "proofgate-relay";
/// The ALPN name of a request to relay a connection to an ingest node.
pub(crate) const INGEST_RELAY_PROTOCOL: &str = "proofgate-ingest-relay";
/// The ALPN name of HTTP/2 on a connection of [`BulkClients`](crate::BulkClients).
pub(crate) const BULK_PROTOCOL: &[u8] = b"proofgate-bulk";
/// The ALPN name that a node adds to its ClientHello, so that its handshake precedes those of banks. No server selects it.
pub(crate) const NODE_PROTOCOL: &[u8] = b"proofgate-node";
pub(crate) const CONTENT_TYPE: HeaderValue = HeaderValue::from_static("application/grpc+proto");
/// The version of the protocol that this release implements, and the minimum for a bank or an operator.
pub const PROTOCOL_VERSION: u32 = 4;
/// The request header that holds the caller's [`PROTOCOL_VERSION`].
pub const PROTOCOL_VERSION_HEADER: &str = "proofgate-protocol";
pub(crate) const MAX_HEADER_BYTES: u32 = 16 * 1024;
const PREFIX_BYTES: usize = 5;

/// A prefix and a payload, chained so that the payload is not copied.
pub(crate) type Message = Chain<Bytes, Bytes>;

/// The size limit of a message, and its name in error messages.
#[derive(Clone, Copy)]
pub(crate) struct MessageLimit {
    pub kind: &'static str,
    pub path: &'static str,
    pub max_bytes: usize,
}

impl MessageLimit {
    pub fn for_request<R: Rpc>() -> Self {
        Self {
            kind: "request",
            path: R::PATH,
            max_bytes: R::MAX_REQUEST_BYTES,
        }
    }

    pub fn for_response<R: Rpc>() -> Self {
        Self {
            kind: "response",
            path: R::PATH,
            max_bytes: R::MAX_RESPONSE_BYTES,
        }
    }

    fn check_length(self, length: usize) -> Result<u32, Status> {
        match u32::try_from(length) {
            Ok(checked_length) if length <= self.max_bytes => Ok(checked_length),
            _ => Err(Status::out_of_range(format!(
                "the {} of {} has {length} bytes; the limit is {} bytes",
                self.kind, self.path, self.max_bytes
            ))),
        }
    }

    fn describe_defect(self, defect: impl std::fmt::Display) -> Status {
        Status::invalid_argument(format!("the {} of {} is {defect}", self.kind, self.path))
    }
}

/// Refuses a request whose `headers` state no version of at least [`PROTOCOL_VERSION`].
pub(crate) fn check_protocol_version(headers: &HeaderMap) -> Result<(), Status> {
    let header = headers.get(PROTOCOL_VERSION_HEADER);
    match header.and_then(|value| value.to_str().ok()?.parse().ok()) {
        Some(PROTOCOL_VERSION..) => Ok(()),
        _ => Err(Status::unimplemented(format!(
            "this program is too old for the cluster, which requires protocol version {PROTOCOL_VERSION}; upgrade proofgate to release 0.5 or later"
        ))),
    }
}

pub(crate) fn frame_payload(payload: Bytes, limit: MessageLimit) -> Result<Message, Status> {
    let mut prefix = BytesMut::with_capacity(PREFIX_BYTES);
    prefix.put_u8(0);
    prefix.put_u32(limit.check_length(payload.len())?);
    Ok(prefix.freeze().chain(payload))
}

pub(crate) fn encode_request<R: Rpc>(request: &R) -> Result<Message, Status> {
    let payload = R::RequestMessage::encode_value(request);
    frame_payload(payload.into(), MessageLimit::for_request::<R>())
}

pub(crate) fn encode_response<R: Rpc>(response: &R::Response) -> Result<Message, Status> {
    let payload = R::ResponseMessage::encode_value(response);
    frame_payload(payload.into(), MessageLimit::for_response::<R>())
}

pub(crate) fn convert_stream_error(error: h2::Error) -> Status {
    Status::unavailable(format!("the stream was interrupted: {error}"))
}

/// Waits until the peer's window covers the data queued on `stream` and little of it is unsent.
pub(crate) async fn wait_for_capacity(stream: &mut SendStream<Message>) -> Result<(), h2::Error> {
    stream.reserve_capacity(1);
    while stream.capacity() == 0 {
        let capacity = poll_fn(|context| stream.poll_capacity(context)).await;
        capacity.ok_or(h2::Reason::STREAM_CLOSED)??;
    }
    Ok(())
}

/// Returns the next frame of `stream`, and opens the window for as many bytes.
pub(crate) async fn receive_frame(stream: &mut RecvStream) -> Result<Option<Bytes>, Status> {
    let frame = stream.data().await;
    let frame = frame.transpose().map_err(convert_stream_error)?;
    let length = frame.as_ref().map_or(0, Bytes::len);
    let released = stream.flow_control().release_capacity(length);
    released.map_err(convert_stream_error)?;
    Ok(frame)
}

enum FrameSource {
    Stream(RecvStream),
    Inbox(Arc<Inbox>),
}

/// Reads the messages of one stream. Every method is cancellation safe.
pub(crate) struct MessageReader {
    source: FrameSource,
    /// Received bytes that are not yet part of `partial`.
    unread: Bytes,
    /// The received part of the current prefix or payload.
    partial: Vec<u8>,
    /// The length of the current payload, once its prefix is complete.
    payload_length: Option<usize>,
}

impl MessageReader {
    pub fn new(stream: RecvStream) -> Self {
        Self {
            source: FrameSource::Stream(stream),
            unread: Bytes::new(),
            partial: Vec::new(),
            payload_length: None,
        }
    }

    /// Reads all further bytes through an inbox, which it returns.
    pub fn attach_inbox(self) -> (Self, Arc<Inbox>) {
        let inbox = match self.source {
            FrameSource::Stream(stream) => Inbox::new(stream),
            FrameSource::Inbox(inbox) => inbox,
        };
        let source = FrameSource::Inbox(inbox.clone());
        (Self { source, ..self }, inbox)
    }

    async fn receive_frame(&mut self) -> Result<Option<Bytes>, Status> {
        match &mut self.source {
            FrameSource::Stream(stream) => receive_frame(stream).await,
            FrameSource::Inbox(inbox) => inbox.take_segment().await,
        }
    }

    /// Returns the next `length` bytes, or `None` if the stream ends first.
    async fn read_exact(&mut self, length: usize) -> Result<Option<Bytes>, Status> {
        loop {
            if self.partial.is_empty() && self.unread.len() >= length {
                return Ok(Some(self.unread.split_to(length)));
            }
            if !self.unread.is_empty() {
                let missing_count = length - self.partial.len();
                self.partial.reserve_exact(missing_count);
                self.partial.put((&mut self.unread).take(missing_count));
            }
            if self.partial.len() == length {
                return Ok(Some(std::mem::take(&mut self.partial).into()));
            }
            match self.receive_frame().await? {
                Some(frame) => self.unread = frame,
                None => return Ok(None),
            }
        }
    }

    /// Returns the length of the current payload, or `None` if the sender ended the stream between two messages.
    pub async fn read_length(&mut self, limit: MessageLimit) -> Result<Option<usize>, Status> {
        if self.payload_length.is_none() {
            match self.read_exact(PREFIX_BYTES).await? {
                Some(mut prefix) if prefix[0] == 0 => {
                    prefix.advance(1);
                    self.payload_length = Some(prefix.get_u32() as usize);
                }
                Some(_) => return Err(limit.describe_defect("compressed, which is unsupported")),
                None if self.partial.is_empty() => return Ok(None),
                None => return Err(limit.describe_defect("truncated in its length prefix")),
            }
        }
        let length = self.payload_length.expect("the prefix is complete");
        limit.check_length(length)?;
        Ok(Some(length))
    }

    /// Returns the next bytes of any payload as soon as they arrive, without a copy, or `None` at the end of the stream.
    pub async fn read_piece(&mut self, limit: MessageLimit) -> Result<Option<Bytes>, Status> {
        while let Some(missing_count) = self.read_length(limit).await? {
            if missing_count > 0 && self.unread.is_empty() {
                let frame = self.receive_frame().await?;
                self.unread = frame.ok_or_else(|| limit.describe_defect("truncated"))?;
            }
            let piece = self.unread.split_to(missing_count.min(self.unread.len()));
            self.payload_length = Some(missing_count - piece.len()).filter(|&count| count > 0);
            if !piece.is_empty() {
                return Ok(Some(piece));
            }
        }
        Ok(None)
    }

    /// Returns the next payload, or `None` if the sender ended the stream between two messages.
    pub async fn read_payload(&mut self, limit: MessageLimit) -> Result<Option<Bytes>, Status> {
        let Some(length) = self.read_length(limit).await? else {
            return Ok(None);
        };
        let Some(payload) = self.read_exact(length).await? else {
            let count = self.partial.len();
            return Err(limit.describe_defect(format!("truncated at {count} of {length} bytes")));
        };
        self.payload_length = None;
        Ok(Some(payload))
    }

    pub async fn read_trailers(&mut self) -> Result<Option<HeaderMap>, Status> {
        match &mut self.source {
            FrameSource::Stream(stream) => stream.trailers().await.map_err(convert_stream_error),
            FrameSource::Inbox(_) => Ok(None),
        }
    }

    /// Buffers incoming bytes until the stream ends. More than `max_bytes` are an error.
    pub async fn prefetch(&mut self, max_bytes: usize) -> Result<(), Status> {
        while self.unread.len() <= max_bytes {
            let Some(frame) = self.receive_frame().await? else {
                return Ok(());
            };
            let mut buffer = Vec::from(std::mem::take(&mut self.unread));
            buffer.reserve_exact(frame.len());
            buffer.put(frame);
            self.unread = buffer.into();
        }
        Err(Status::resource_exhausted(format!(
            "an upload may send at most {max_bytes} bytes before the response headers"
        )))
    }
}

pub(crate) fn decode_request<R: Rpc>(payload: Option<Bytes>) -> Result<R, Status> {
    decode_payload::<R::RequestMessage, _>(payload, MessageLimit::for_request::<R>())
}

pub(crate) fn decode_response<R: Rpc>(payload: Option<Bytes>) -> Result<R::Response, Status> {
    decode_payload::<R::ResponseMessage, _>(payload, MessageLimit::for_response::<R>())
}

/// Decodes the `payload` of a message that the stream must contain.
fn decode_payload<M: protobuf::Message + Convert<T>, T>(
    payload: Option<Bytes>,
    limit: MessageLimit,
) -> Result<T, Status> {
    let payload = payload.ok_or_else(|| limit.describe_defect("missing"))?;
    M::decode_value(payload).map_err(|error| limit.describe_defect(format!("malformed: {error}")))
}

/// The header in which a bank or an operator names the cluster of its `consortium.toml`, in hexadecimal.
pub(crate) const CLUSTER_HEADER: &str = "proofgate-cluster";

pub(crate) fn encode_cluster_id(cluster_id: proofgate_core::Digest) -> HeaderValue {
    (cluster_id.to_string().try_into()).expect("hexadecimal digits are a valid header")
}

/// Refuses a request whose `headers` name another cluster than `expected`.
pub(crate) fn check_cluster(
    headers: &HeaderMap,
    expected: Option<&HeaderValue>,
) -> Result<(), Status> {
    match (headers.get(CLUSTER_HEADER), expected) {
        (Some(found), Some(expected)) if found != expected => {
            Err(Status::unauthenticated(format!(
                "consortium.toml has another cluster_id than this node's {expected:?}, as after a restore; get the current file from the operator, and keep the old one for its receipts"
            )))
        }
        _ => Ok(()),
    }
}

/// The header that names the task of a request, in hexadecimal. A request without it is for the default task.
pub(crate) const TASK_HEADER: &str = "proofgate-task";

/// Returns the task that `headers` name.
pub(crate) fn parse_task(
    headers: &http::HeaderMap,
) -> Result<Option<proofgate_core::TaskId>, Status> {
    let parse = |value: &http::HeaderValue| {
        (value.to_str().ok().and_then(|text| text.parse().ok())).ok_or_else(|| {
            Status::invalid_argument(format!("{TASK_HEADER} is not 64 hexadecimal digits"))
        })
    };
    headers.get(TASK_HEADER).map(parse).transpose()
}
