//! Reads bulk data from a socket in few, large pieces. rustls asks for 4 to 18 KiB at a time.
//!
//! `journal/bodies-in-memory.md` has the gain of each measure.

use std::{
    io,
    pin::{Pin, pin},
    task::{Context, Poll, ready},
    time::Duration,
};

use rustix::buffer::spare_capacity;
use tokio::{
    io::{AsyncRead, AsyncReadExt, ReadBuf},
    net::TcpStream,
    time::{Instant, Sleep, sleep},
};

use crate::socket::set_low_water_mark;

/// It exceeds a body that goes with its call, so such a body is never delayed.
const READ_BYTES: usize = 128 * 1_024;
/// After a read of this length, more bytes are likely to follow.
const MIN_BULK_BYTES: usize = 4_096;
/// The longest time for which the bytes of an upload wait in the kernel for further ones.
const COALESCING_DELAY: Duration = Duration::from_millis(5);

/// A buffer that exists only while bytes are streaming in, so that an idle connection holds none.
#[derive(Default)]
pub(crate) struct ReadAhead {
    buffer: Vec<u8>,
    /// The first unread byte of `buffer`.
    position: usize,
    is_streaming: bool,
    /// Whether a long upload should wake its task once per [`READ_BYTES`] or [`COALESCING_DELAY`], not per packet.
    pub coalesces: bool,
    /// The bytes since the latest write, or since the upload has paused.
    pub unanswered_bytes: usize,
    /// Set while the socket's low-water mark is raised.
    coalescing_timer: Option<Pin<Box<Sleep>>>,
}

impl ReadAhead {
    /// Does the same as `socket.poll_read`.
    pub fn poll_read(
        &mut self,
        socket: &mut TcpStream,
        context: &mut Context<'_>,
        output: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if self.position == self.buffer.len() {
            self.position = 0;
            if std::mem::take(&mut self.buffer).len() >= READ_BYTES {
                // HTTP/2 would decrypt all that the socket has. The handlers get this part while it is in the cache.
                ready!(pin!(tokio::task::yield_now()).poll(context));
            }
            if !self.is_streaming && self.coalescing_timer.is_none() {
                let initial_length = output.filled().len();
                ready!(Pin::new(socket).poll_read(context, output))?;
                self.record_read(output.filled().len() - initial_length);
                return Poll::Ready(Ok(()));
            }
            self.buffer = ready!(self.poll_bulk(socket, context))?;
            self.record_read(self.buffer.len());
        }
        let unread = &self.buffer[self.position..];
        let length = unread.len().min(output.remaining());
        output.put_slice(&unread[..length]);
        self.position += length;
        Poll::Ready(Ok(()))
    }

    fn record_read(&mut self, byte_count: usize) {
        self.is_streaming = byte_count >= MIN_BULK_BYTES;
        self.unanswered_bytes += byte_count;
    }

    fn poll_bulk(
        &mut self,
        socket: &mut TcpStream,
        context: &mut Context<'_>,
    ) -> Poll<io::Result<Vec<u8>>> {
        if self.coalesces && self.unanswered_bytes >= READ_BYTES && self.coalescing_timer.is_none()
        {
            set_low_water_mark(socket, READ_BYTES as i32);
            self.coalescing_timer = Some(Box::pin(sleep(COALESCING_DELAY)));
        }
        let is_due =
            (self.coalescing_timer.as_mut()).is_some_and(|it| it.as_mut().poll(context).is_ready());
        if !is_due {
            ready!(socket.poll_read_ready(context))?;
        }
        let mut buffer = Vec::with_capacity(READ_BYTES);
        // The socket is not ready below its mark, so this bypasses the runtime.
        if is_due
            && rustix::io::read(&*socket, spare_capacity(&mut buffer)).or_else(ignore_empty)? == 0
        {
            set_low_water_mark(socket, 1);
            (self.coalescing_timer, self.unanswered_bytes) = (None, 0);
        }
        if buffer.is_empty() {
            ready!(pin!(socket.read_buf(&mut buffer)).poll(context))?;
        }
        if let Some(timer) = &mut self.coalescing_timer {
            timer.as_mut().reset(Instant::now() + COALESCING_DELAY);
        }
        Poll::Ready(Ok(buffer))
    }
}

fn ignore_empty(error: rustix::io::Errno) -> io::Result<usize> {
    match error {
        rustix::io::Errno::AGAIN => Ok(0),
        error => Err(error.into()),
    }
}

#[cfg(test)]
mod tests {
    use std::future::poll_fn;

    use tokio::{io::AsyncWriteExt, net::TcpListener};

    use super::*;

    #[tokio::test]
    async fn bytes_keep_their_order_and_an_idle_connection_holds_no_buffer_and_no_mark() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut sender = (TcpStream::connect(listener.local_addr().unwrap()).await).unwrap();
        let (mut socket, _) = listener.accept().await.unwrap();
        let mut read_ahead = ReadAhead {
            coalesces: true,
            ..ReadAhead::default()
        };
        let mut read_piece = async |read_ahead: &mut ReadAhead| {
            let mut storage = [0; MIN_BULK_BYTES];
            let mut output = ReadBuf::new(&mut storage);
            (poll_fn(|context| read_ahead.poll_read(&mut socket, context, &mut output)).await)
                .unwrap();
            output.filled().to_vec()
        };
        for length in [1, 4_096, 4_097, READ_BYTES + 1, 1, 20 * READ_BYTES + 5, 1] {
            let (sent, mut received) = (
                Vec::from_iter((0..length).map(|it| (it % 251) as u8)),
                Vec::new(),
            );
            let receive = async {
                while received.len() < length {
                    received.extend(read_piece(&mut read_ahead).await);
                }
            };
            tokio::join!(sender.write_all(&sent), receive).0.unwrap();
            assert!(received == sent);
            loop {
                let read = tokio::time::timeout(COALESCING_DELAY, read_piece(&mut read_ahead));
                assert!(read.await.is_err());
                if read_ahead.coalescing_timer.is_none() {
                    break;
                }
            }
            assert_eq!(read_ahead.buffer.capacity(), 0);
        }
        sender.write_all(&[7; 2 * READ_BYTES + 1]).await.unwrap();
        drop(sender);
        let mut received_count = 0;
        while let piece @ [_, ..] = &read_piece(&mut read_ahead).await[..] {
            received_count += piece.len();
        }
        assert_eq!(received_count, 2 * READ_BYTES + 1);
    }
}
