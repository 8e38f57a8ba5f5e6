//! Returns freed memory to the system.

/// glibc keeps what each thread has freed for that thread alone, so the passing needs of a
/// catch-up's threads would add up.
#[allow(unsafe_code)]
pub fn give_back() {
    meshrow_store::give_back();
    // SAFETY: it takes no pointers, and any thread may call it.
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    unsafe {
        libc::malloc_trim(0);
    }
}
