//! The pages of a node's SQLite file: the pager, commits, checkpoints, checksums and crash recovery.
//!
//! | Module | Job |
//! |---|---|
//! | [`durable`] | Commits, checkpoints and crash recovery |
//! | [`file`] | The file's layout, and the VFS under SQLite |
//! | [`shadows`] | Copy-on-write copies of the pages |
//! | [`integrity`] | Page checksums, and checks of the structure |
//! | [`pager`] | The open batch's dirty pages |
//!
//! It is a layer of `meshrow-store`, through which other crates use it.

pub mod durable;
pub mod error;
pub mod file;
pub mod integrity;
pub mod pager;
pub mod shadows;

pub use durable::drain::{Lease, ReadKind};
pub use durable::{
    Admission, Blanked, Companions, DirectInstall, Durability, Exposure, Packing, PageScan,
    PageSnapshot, Pages, Publication, Rescued, ShownCommit, ShownPages, Usage, consolidate,
    disconnect_orphans, disconnect_readers, has_lost_name, is_hidden, remove_imprint, repair,
    replace_spare_pages, rescue,
};
pub use error::{Error, MAX_ROW_BYTES, Result, unknown_time};
pub use file::copy::WriteBehind;
pub use file::staged::{Arrived, StagedFile};
pub use file::{keep_temporary_files_in, open_to_read, open_to_salvage, read_meta};
pub use integrity::alarm::Alarm;
pub use integrity::structure::{check_structure, check_trees};
pub use integrity::unreadable::{allow_restart, has_restarted, prepare_restart};
use meshrow_budget::budget;
pub use shadows::shadow;
