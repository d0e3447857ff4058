//! HTTP/2's defences. A connection that passes one is closed, with `ENHANCE_YOUR_CALM` and the limit's name.
//!
//! The library's own are so low that an honest client passes them, if it gives up a few calls while the server is paused.

pub const STREAMS_MAX: u32 = 4_096;
pub const CANCELLED_UNSERVED_STREAMS_MAX: usize = STREAMS_MAX as usize;
pub const PROTOCOL_ERRORS_MAX: usize = STREAMS_MAX as usize;
