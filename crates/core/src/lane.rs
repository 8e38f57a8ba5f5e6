//! How frames travel between peers.

/// The largest frame that every release takes. Each limit on what goes in one message is derived from it.
pub const FRAME_BYTES: usize = 8 << 20;
/// The largest frame that this release takes. Only the tail of a term that 0.6.0 led needs the extra room.
pub const WIDE_FRAME_BYTES: usize = 12 << 20;
/// What a frame keeps for envelopes, stamps and lengths, beside its payload.
pub const FRAME_SLACK: usize = 512 << 10;
/// The largest frame that goes in datagrams, with its envelope. It takes one for each 1,200 bytes,
/// and is lost with any of them.
pub const MAX_DATAGRAM_FRAME: usize = 4800;

/// How a frame travels to a peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Lane {
    Live,
    Bulk,
    /// In datagrams of its own, so it may be lost or overtaken, and never holds up another. It takes the
    /// live lane if it exceeds [`MAX_DATAGRAM_FRAME`], or while the path is blocked or congested.
    Datagram,
    /// A datagram whose content also travels another way. It is the first to be dropped.
    Spare,
}

/// Reads a field at the end of a frame, which a sender may leave out.
pub fn if_present<'de, D: serde::Deserializer<'de>, T: serde::Deserialize<'de> + Default>(
    rest: D,
) -> Result<T, D::Error> {
    Ok(T::deserialize(rest).unwrap_or_default())
}
