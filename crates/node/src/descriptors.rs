//! How the limit on open files is shared, so that no number of connections leaves storage or the links without any.
//!
//! A validator keeps about 280 open files for itself, and four more for each member. Connections to its API and HTTP ports
//! share what its hard limit leaves. It does not start if that is fewer than 32.

use switchyard_server::files::{allow_many_files, files_max};
use switchyard_transport::Connector;
use switchyard_types::Committee;

use crate::NodeError;

/// For the data, the listeners and the threads' own descriptors.
const OWN_FILES: usize = 96;
const CONNECTIONS_MIN: usize = 32;
/// Of what can be spared, one part in so many is kept for the links of members that are admitted later.
const PARTS_PER_NEWCOMERS: usize = 8;
/// Of what is left for connections, the HTTP port gets one part in so many.
const PARTS_PER_HTTP: usize = 4;

/// The most connections that each port may have open.
#[derive(Clone, Copy)]
pub(crate) struct Connections {
    pub api: usize,
    pub http: usize,
}

impl Connections {
    pub fn allowed(committee: Committee) -> Result<Self, NodeError> {
        allow_many_files();
        let limit = files_max();
        let reserved = OWN_FILES + Connector::sockets_max(committee);
        let spare = limit.saturating_sub(reserved);
        if spare < CONNECTIONS_MIN {
            return Err(NodeError::TooFewFiles { limit, needed: reserved + CONNECTIONS_MIN });
        }
        let spare = spare - (spare - CONNECTIONS_MIN) / PARTS_PER_NEWCOMERS;
        let http = spare / PARTS_PER_HTTP;
        Ok(Self { api: spare - http, http })
    }
}
