//! All that a validator does with its ledger and its disk, shared by the node and the simulator.
//!
//! [`open`] gives the parts. Each blocks, starts no thread and reads no clock, so the driver decides where and
//! when it runs. An error from any of them must stop the validator.

mod activity;
mod any_ledger;
mod archive;
mod bookmark;
mod chores;
mod custody;
mod delta;
mod deputy;
mod download;
mod executor;
mod founding;
mod import;
mod memory;
mod mend;
mod names;
mod open;
mod orders;
mod origin;
mod past;
mod portable;
mod reader;
mod serve;
mod settings;
mod slots;
mod snapshot;
mod sorted;
mod tenure;
mod version;
mod writer;

pub use activity::Activity;
pub use any_ledger::AnyLedger;
pub use chores::Chores;
pub use custody::Custody;
pub use deputy::Deputy;
pub use download::{ASKS_PER_SOURCE_MAX, DownloadInput};
pub use executor::{Executor, PreparedJob};
pub use founding::FoundingFile;
pub use import::OldNameList;
pub use memory::Memory;
pub use names::CertifiedNames;
pub use open::{
    Replica, ReplicaError, age_on_full_disk, make_room, make_room_behind_archive, open, rewind_to_block,
};
pub use portable::{Export, NamePage, NameShelf, Offer, SnapshotPart, SnapshotSource, check_pieces};
pub use reader::Reader;
pub use serve::Served;
pub use settings::Settings;
pub use snapshot::SnapshotThrottle;
pub use switchyard_application::{Application, Unreadable};
pub use switchyard_ledger::{Decided, Preparer};
pub use switchyard_store::{
    Base, Disks, History, MARK_FILE, MemoryDisk, Point, ReadError, RecentIds, Search, StoreError, has_room,
    is_medium_error, set_up,
};
pub use writer::Writer;
