//! What a call is sent counts from the socket until the call ends.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker};

use bytes::Bytes;
use hyper::body::{Body, Frame, Incoming};
use parking_lot::Mutex;
use switchyard_limits::Charge;
use tonic::Status;

use super::{Call, Kind, busy};
use crate::framed::PREFIX_BYTES;
use crate::limits::CODEC_BUFFER_BYTES;
use crate::room::Caller;

pub struct RequestBody {
    body: Incoming,
    bell: Arc<Bell>,
    call: Arc<Call>,
    lengths: Lengths,
    _decoder: Charge,
}

/// Stands in for the reader's waker, to learn of data that arrives while the reader does something else.
struct Bell {
    caller: Arc<Caller>,
    state: Mutex<Reader>,
}

enum Reader {
    /// It has read all that has come.
    Waiting(Waker),
    Behind,
    /// As `Behind`, and more has come since it last began to read.
    Rung,
    Gone,
}

impl RequestBody {
    pub(super) fn new(body: Incoming, call: &Arc<Call>) -> Self {
        let caller = &call.caller;
        let bell = Arc::new(Bell { caller: caller.clone(), state: Mutex::new(Reader::Gone) });
        bell.change(&mut bell.state.lock(), Reader::Behind);
        let allowance = if call.kind == Kind::Stream { &caller.all } else { &caller.calls };
        let _decoder = allowance.charge(CODEC_BUFFER_BYTES);
        Self { body, bell, call: call.clone(), lengths: Lengths::default(), _decoder }
    }

    /// The decoder makes room for a message as soon as its length is announced.
    fn take(&mut self, data: &[u8]) -> Result<(), Status> {
        let Call { caller, kind, sort, request, .. } = &*self.call;
        let unread = &mut caller.hidden.lock().unread;
        unread.set(unread.bytes().saturating_sub(data.len()));
        let (bytes, bytes_max, request) =
            (self.lengths.longest(data), kind.request_bytes_max(), &mut request.lock());
        if bytes > bytes_max {
            return Err(Status::out_of_range(format!("a request has up to {bytes_max} bytes, not {bytes}")));
        }
        if bytes > request.bytes() && *kind != Kind::Stream && caller.is_greedy_for(*sort, bytes) {
            return Err(busy());
        }
        request.raise_to(bytes);
        Ok(())
    }
}

impl Body for RequestBody {
    type Data = Bytes;
    type Error = Status;

    fn poll_frame(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<Option<Result<Frame<Bytes>, Status>>> {
        let bell = Waker::from(self.bell.clone());
        self.bell.change(&mut self.bell.state.lock(), Reader::Behind);
        let polled = Pin::new(&mut self.body).poll_frame(&mut Context::from_waker(&bell));
        if polled.is_pending() {
            match &mut *self.bell.state.lock() {
                // The connection may run on another thread.
                Reader::Rung => cx.waker().wake_by_ref(),
                state => drop(self.bell.change(state, Reader::Waiting(cx.waker().clone()))),
            }
        }
        polled.map(|frame| {
            Some(
                frame?
                    .map_err(|error| Status::from_error(error.into()))
                    .and_then(|frame| self.take(frame.data_ref().map_or(&[], |data| data)).map(|()| frame)),
            )
        })
    }
}

impl Drop for RequestBody {
    fn drop(&mut self) {
        self.bell.change(&mut self.bell.state.lock(), Reader::Gone);
    }
}

impl Bell {
    /// Returns the old state.
    fn change(&self, state: &mut Reader, new: Reader) -> Reader {
        let hidden = &mut *self.caller.hidden.lock();
        hidden.unread_calls += usize::from(matches!(new, Reader::Behind | Reader::Rung));
        hidden.unread_calls -= usize::from(matches!(state, Reader::Behind | Reader::Rung));
        if hidden.unread_calls == 0 {
            hidden.unread.set(0);
        }
        std::mem::replace(state, new)
    }
}

impl Wake for Bell {
    fn wake(self: Arc<Self>) {
        let state = &mut *self.state.lock();
        if !matches!(state, Reader::Gone)
            && let Reader::Waiting(reader) = self.change(state, Reader::Rung)
        {
            reader.wake();
        }
    }
}

/// Finds the lengths of gRPC messages in a stream of bytes, however it is cut.
#[derive(Default)]
struct Lengths {
    prefix_bytes: usize,
    length: u32,
    bytes_to_skip: usize,
}

impl Lengths {
    /// Of those whose prefix ends in `data`.
    fn longest(&mut self, mut data: &[u8]) -> usize {
        let mut longest = 0;
        loop {
            let skipped = self.bytes_to_skip.min(data.len());
            self.bytes_to_skip -= skipped;
            let Some((byte, rest)) = data[skipped..].split_first() else { return longest };
            (data, self.length) = (rest, self.length << 8 | u32::from(*byte));
            self.prefix_bytes = (self.prefix_bytes + 1) % PREFIX_BYTES;
            if self.prefix_bytes == 0 {
                self.bytes_to_skip = self.length as usize;
                longest = longest.max(self.bytes_to_skip);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_length_is_found_wherever_the_bytes_are_cut() {
        let bytes = [0, 0, 0, 0, 2, 9, 9, 0, 0, 0, 0, 0, 0, 0, 1, 0, 3, 9];
        for cut in 0..bytes.len() {
            let mut lengths = Lengths::default();
            assert_eq!(lengths.longest(&bytes[..cut]).max(lengths.longest(&bytes[cut..])), 0x1_0003);
        }
    }
}
