//! Compiles the source that `libsqlite3-sys` bundles, with the edits of `edits.toml`.

use std::collections::BTreeMap;
use std::error::Error;
use std::path::Path;
use std::{env, fs};

use serde::Deserialize;

/// Those that `libsqlite3-sys` compiles with.
const DEFINES: &str = "SQLITE_CORE SQLITE_DEFAULT_FOREIGN_KEYS SQLITE_ENABLE_API_ARMOR \
    SQLITE_ENABLE_COLUMN_METADATA SQLITE_ENABLE_DBSTAT_VTAB SQLITE_ENABLE_FTS3 \
    SQLITE_ENABLE_FTS3_PARENTHESIS SQLITE_ENABLE_FTS5 SQLITE_ENABLE_LOAD_EXTENSION SQLITE_ENABLE_RTREE \
    SQLITE_ENABLE_STAT4 SQLITE_SOUNDEX SQLITE_THREADSAFE SQLITE_USE_URI HAVE_USLEEP HAVE_ISNAN \
    HAVE_LOCALTIME_R";

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct Edit {
    at: String,
    before: String,
    instead: Option<String>,
    after: String,
}

fn main() -> Result<(), Box<dyn Error>> {
    println!("cargo::rerun-if-changed=edits.toml");
    let edits: BTreeMap<String, Vec<Edit>> = toml::from_str(&fs::read_to_string("edits.toml")?)?;
    let bundled = Path::new(&env::var("DEP_SQLITE3_INCLUDE")?).join("sqlite3.c");
    let mut source = fs::read_to_string(bundled)?;
    for (name, edits) in &edits {
        for Edit { at, before, instead, after } in edits {
            assert_eq!(source.matches(at).count(), 1, "{name} must fit in exactly one place: {at}");
            let own = instead.as_ref().unwrap_or(at);
            source = source.replacen(at, &format!("{before}\n{own}\n{after}\n"), 1);
        }
    }
    let edited = Path::new(&env::var("OUT_DIR")?).join("sqlite3.c");
    fs::write(&edited, source)?;
    let mut build = cc::Build::new();
    DEFINES.split(' ').for_each(|name| _ = build.define(name, "1"));
    // This defines every symbol before the linker reaches the unedited library, which it then skips.
    build
        .link_lib_modifier("+whole-archive")
        .warnings(false)
        .file(edited)
        .compile("edited_sqlite3");
    Ok(())
}
