//! `meshrow backup`

use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use meshrow_client::api::words::size;
use tempfile::NamedTempFile;

use crate::target::Target;
use crate::terminal::say;

#[derive(clap::Args)]
pub struct Args {
    /// Where to write it. The file appears once it is whole
    file: PathBuf,
    /// Replace the file if it exists
    #[arg(long)]
    overwrite: bool,
    #[command(flatten)]
    target: Target,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let Args { file, overwrite, target } = args;
    ensure!(overwrite || !file.exists(), "{} exists: pass --overwrite", file.display());
    let unwritable = || format!("cannot write {}", file.display());
    let folder =
        std::path::absolute(&file)?.parent().map(Path::to_owned).with_context(unwritable)?;
    let mut draft = NamedTempFile::new_in(&folder).with_context(unwritable)?;
    target.run(async |client| {
        let mut backup = client.backup().await?;
        let bytes = backup.total_bytes();
        let bar = meshrow_progress::stage("Downloading the backup".into(), Some(bytes));
        while let Some(chunk) = backup.next().await? {
            draft.write_all(&chunk).with_context(unwritable)?;
            bar.inc(chunk.len() as u64);
        }
        drop(bar);
        draft.as_file().sync_all().with_context(unwritable)?;
        meshrow_node::check_backup(draft.as_file())
            .context("the backup that came is not usable")?;
        draft.persist(&file).with_context(unwritable)?;
        std::fs::File::open(&folder)?.sync_all()?;
        say(format!("Wrote {} ({})", file.display(), size(bytes)))?;
        Ok(())
    })
}
