//! Private file systems, and the kernel's cache of their files.

pub use meshrow_check::volume::*;

/// Keeps the kernel from dropping a file's pages from its cache, while the result lasts.
pub fn keep_cached(file: &std::fs::File) -> memmap2::MmapRaw {
    let map = memmap2::MmapOptions::new().map_raw_read_only(file).unwrap();
    // It fails at a page that is gone already, and cannot be read.
    let _ = map.lock();
    map
}
