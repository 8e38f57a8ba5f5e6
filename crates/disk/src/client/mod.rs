//! What clients' writes and reads need besides the writer: their order, replies and tokens.

pub(crate) mod aside;
pub(crate) mod barricade;
pub(crate) mod blind;
pub(crate) mod held;
pub(crate) mod migration;
pub(crate) mod replies;
pub(crate) mod shown;
pub(crate) mod undo;
pub(crate) mod view;
pub(crate) mod written;
