//! Lets a statement run again with the same clock and the same random numbers.
#![allow(unsafe_code)]

use std::cell::RefCell;
use std::ffi::c_int;
use std::time::SystemTime;

use meshrow_values::clock;
use rand_chacha::ChaCha12Rng;
use rand_chacha::rand_core::{RngCore, SeedableRng};
use rusqlite::functions::FunctionFlags;
use rusqlite::{Connection, ffi};

use crate::MAX_ROW_BYTES;

thread_local! {
    /// The pin in force, and its random numbers once any have been drawn.
    static PINNED: RefCell<Option<(Pin, Option<ChaCha12Rng>)>> = const { RefCell::new(None) };
}

/// What a statement finds when it asks for the time or for random numbers.
#[derive(Clone, Copy, Debug, serde::Serialize, serde::Deserialize)]
pub struct Pin {
    time: SystemTime,
    seed: [u8; 32],
}

impl Pin {
    /// With a fresh seed.
    pub fn at(time: SystemTime) -> Self {
        let mut seed = [0; 32];
        fill_freshly(&mut seed);
        Self { time, seed }
    }

    pub(crate) fn time(&self) -> SystemTime {
        self.time
    }

    /// Pins the SQL that `run` runs on this thread.
    pub(crate) fn during<T>(&self, run: impl FnOnce() -> T) -> T {
        struct Unpin;
        impl Drop for Unpin {
            fn drop(&mut self) {
                PINNED.set(None);
            }
        }
        PINNED.set(Some((*self, None)));
        let (_unpin, _stopped) = (Unpin, clock::stop(Some(self.time)));
        run()
    }
}

/// Replaces `random()` and `randomblob()` with ones that can be pinned.
pub(crate) fn install_random(conn: &mut Connection) -> rusqlite::Result<()> {
    let flags = FunctionFlags::SQLITE_UTF8 | FunctionFlags::SQLITE_INNOCUOUS;
    conn.create_scalar_function("random", 0, flags, |_| {
        let mut bytes = [0; 8];
        fill(&mut bytes);
        // Like SQLite's own, it never gives the one integer that abs() refuses.
        Ok(i64::from_le_bytes(bytes).max(-i64::MAX))
    })?;
    conn.create_scalar_function("randomblob", 1, flags, |call| {
        let text = || call.get::<String>(0).ok()?.trim().parse().ok();
        let length = call.get::<f64>(0).ok().or_else(text).unwrap_or(1.0).max(1.0) as usize;
        if length > MAX_ROW_BYTES {
            return Err(rusqlite::Error::SqliteFailure(ffi::Error::new(ffi::SQLITE_TOOBIG), None));
        }
        let no_memory =
            |_| rusqlite::Error::SqliteFailure(ffi::Error::new(ffi::SQLITE_NOMEM), None);
        let _room = crate::budget::reserve_for_call(length).map_err(no_memory)?;
        let mut bytes = vec![0; length];
        fill(&mut bytes);
        Ok(bytes)
    })
}

fn fill(bytes: &mut [u8]) {
    PINNED.with_borrow_mut(|pinned| match pinned {
        Some((pin, stream)) => {
            stream.get_or_insert_with(|| ChaCha12Rng::from_seed(pin.seed)).fill_bytes(bytes);
        }
        None => fill_freshly(bytes),
    });
}

fn fill_freshly(bytes: &mut [u8]) {
    // SAFETY: SQLite writes exactly that many bytes, and the length is far below `c_int::MAX`.
    unsafe { ffi::sqlite3_randomness(bytes.len() as c_int, bytes.as_mut_ptr().cast()) }
}
