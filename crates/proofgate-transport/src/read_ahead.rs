//! Reads a socket in large pieces for rustls, which asks for 4 KiB at a time.

use std::{
    io,
    pin::{Pin, pin},
    task::{Context, Poll, ready},
};

use bytes::{Buf, BytesMut};
use tokio::io::{AsyncRead, AsyncReadExt, ReadBuf};

const READ_BYTES: usize = 64 * 1024;

/// A buffer that exists only while bytes are streaming in, so that an idle connection holds none.
#[derive(Default)]
pub(crate) struct ReadAhead {
    unread: BytesMut,
    /// Whether the latest read of the source filled its buffer.
    expects_more: bool,
}

impl ReadAhead {
    /// Does the same as `source.poll_read`.
    pub fn poll_read(
        &mut self,
        source: &mut (impl AsyncRead + Unpin),
        context: &mut Context<'_>,
        output: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if self.unread.is_empty() {
            let mut buffer = std::mem::take(&mut self.unread);
            if !self.expects_more {
                ready!(Pin::new(source).poll_read(context, output))?;
                self.expects_more = output.remaining() == 0;
                return Poll::Ready(Ok(()));
            }
            buffer.reserve(READ_BYTES);
            self.expects_more =
                ready!(pin!(source.read_buf(&mut buffer)).poll(context))? >= READ_BYTES;
            self.unread = buffer;
        }
        let length = self.unread.len().min(output.remaining());
        output.put_slice(&self.unread[..length]);
        self.unread.advance(length);
        Poll::Ready(Ok(()))
    }
}

#[cfg(test)]
mod tests {
    use std::task::Waker;

    use tokio::io::AsyncWriteExt;

    use super::*;

    #[tokio::test]
    async fn bytes_keep_their_order_and_an_idle_stream_holds_no_buffer() {
        let (mut writer, mut source) = tokio::io::duplex(1 << 20);
        let (mut read_ahead, mut context) =
            (ReadAhead::default(), Context::from_waker(Waker::noop()));
        for length in [1, 4096, 4097, 4096 + READ_BYTES, 3 * READ_BYTES + 5] {
            let sent: Vec<_> = (0..length).map(|index| (index % 251) as u8).collect();
            writer.write_all(&sent).await.unwrap();
            let (mut received, mut storage) = (Vec::new(), [0; 4096]);
            loop {
                let mut output = ReadBuf::new(&mut storage);
                match read_ahead.poll_read(&mut source, &mut context, &mut output) {
                    Poll::Ready(result) => result.unwrap(),
                    Poll::Pending => break,
                }
                received.extend_from_slice(output.filled());
            }
            assert_eq!(received, sent);
            assert_eq!(read_ahead.unread.capacity(), 0);
        }
    }
}
