//! The replicated schema.
//!
//! [`plan`] turns users' DDL into a [`Change`] that succeeds on every node, whatever rows it holds
//! or receives later. [`apply`] runs a change on a node's database and keeps the [`Catalog`] in
//! step. [`diff`] finds the DDL that takes a live catalog to what a schema file describes.
//!
//! | Module | Job |
//! |---|---|
//! | `plan`, `scratch`, `inspect` | Trying DDL on an empty copy of the schema |
//! | `rules`, `expression`, `sizes` | Which DDL is refused, and why |
//! | `linearizable`, `unique` | Unique indexes, and what they share with a primary key |
//! | `options`, `leases` | A table's options, and the tables that leases need |
//! | `forms`, `normalise` | Converting times, UUIDs and booleans to their stored forms |
//! | `oldest`, `guards`, `loadable` | Keeping the file and its dumps readable by older versions of SQLite |
//! | `lexer`, `syntax`, `text` | Tokenising SQL, and finding the parts of DDL |
//! | `fit`, `names` | Reading row changes that were made under an earlier schema |
//! | `released`, `tidy` | Reading what earlier releases stored |
//! | `conform` | Giving a follower its upstream's schema |

mod catalog;
mod change;
pub mod computed;
mod conform;
mod constraints;
mod defaults;
mod diff;
mod error;
mod expression;
mod fit;
mod forms;
mod guards;
mod inspect;
pub mod leases;
pub mod lexer;
mod linearizable;
mod loadable;
mod names;
mod normalise;
mod oldest;
mod options;
mod plan;
mod postgres;
mod released;
mod rules;
mod scratch;
mod sizes;
mod syntax;
mod text;
mod tidy;
mod unique;
mod views;
mod weight;

pub use catalog::{Affinity, Catalog, Column, Generated, Index, KeyPart, Table, View};
pub use change::{Change, apply, apply_lazily};
pub use conform::{conform, kept_indexes};
pub use constraints::Check;
pub use diff::{Diff, DiffStep, diff, is_blank};
pub use error::Error;
pub use fit::Fit;
pub use forms::{COLUMN_CLAUSES, RANDOM_UUID, TypeName};
pub use guards::{Guarding, without_guards};
pub use lexer::{all_of, quote, quote_text};
pub use linearizable::{LOCKS, OUTCOMES, declared_index, enforce_unique};
pub use loadable::Loadable;
pub use names::{NamedTable, Names};
pub use normalise::{MEMBERS_COLUMNS, Normaliser, syntax_error, with_plain_clock};
pub use oldest::OLDEST_SQLITE;
pub use plan::{Draft, plan, plan_unjudged};
pub use postgres::postgres_mark;
pub use released::ReleasedSpelling;
pub use syntax::target_of;
pub use text::{IndexText, TableText};
pub use tidy::tidy;
pub use unique::UniqueKey;
pub use views::with_postgres_names;

/// Names that start with this belong to Meshrow.
pub const RESERVED_PREFIX: &str = "_meshrow_";

/// Whether `name` belongs to Meshrow. SQL names ignore ASCII case.
pub fn is_reserved(name: &str) -> bool {
    lexer::has_prefix(name, RESERVED_PREFIX)
}
