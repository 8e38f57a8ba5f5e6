//! `meshrow backup`

use std::fs::File;
use std::io::{self, IsTerminal, Seek, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use meshrow_client::Client;
use meshrow_client::api::words::size;
use tempfile::NamedTempFile;

use crate::target::{Target, is_standard_stream};
use crate::terminal::{remark, say};

#[derive(clap::Args)]
pub struct Args {
    /// Where to write it, or - for standard output. Nothing is written there until it is whole
    file: PathBuf,
    /// Replace the file if it exists
    #[arg(long)]
    overwrite: bool,
    #[command(flatten)]
    target: Target,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let Args { file, overwrite, target } = args;
    if is_standard_stream(&file) {
        return target.run(async |client| to_standard_output(&client).await);
    }
    // The backup would take the place of a pipe, a device or a link such as /dev/stdout.
    ensure!(
        file.symlink_metadata().ok().is_none_or(|it| it.is_file()),
        "{} is not an ordinary file: name one, or - for standard output",
        file.display()
    );
    ensure!(overwrite || !file.exists(), "{} exists: pass --overwrite", file.display());
    let unwritable = || format!("cannot write {}", file.display());
    let folder =
        std::path::absolute(&file)?.parent().map(Path::to_owned).with_context(unwritable)?;
    let draft = NamedTempFile::new_in(&folder).with_context(unwritable)?;
    target.run(async |client| {
        let bytes = download(&client, draft.as_file(), unwritable).await?;
        draft.as_file().sync_all().with_context(unwritable)?;
        draft.persist(&file).with_context(unwritable)?;
        File::open(&folder)?.sync_all()?;
        say(format!("Wrote {} ({})", file.display(), size(bytes)))?;
        Ok(())
    })
}

/// Unlike other output, a backup whose reader leaves early is a failure.
async fn to_standard_output(client: &Client) -> anyhow::Result<()> {
    ensure!(!io::stdout().is_terminal(), "- means standard output, so pipe it or redirect it");
    let unwritable = || format!("cannot write to {}", std::env::temp_dir().display());
    let mut draft = tempfile::tempfile().with_context(unwritable)?;
    let bytes = download(client, &draft, unwritable).await?;
    draft.rewind()?;
    let mut out = io::stdout().lock();
    let sent = io::copy(&mut draft, &mut out).and_then(|_| out.flush());
    sent.context("cannot write the backup to standard output")?;
    remark(format!("Wrote {} to standard output", size(bytes)));
    Ok(())
}

/// Fills `draft` with a backup, checks it, and gives its length.
async fn download(
    client: &Client,
    mut draft: &File,
    unwritable: impl Fn() -> String,
) -> anyhow::Result<u64> {
    let mut backup = client.backup().await?;
    let bytes = backup.total_bytes();
    let bar = meshrow_progress::stage("Downloading the backup".into(), Some(bytes));
    while let Some(chunk) = backup.next().await? {
        draft.write_all(&chunk).with_context(&unwritable)?;
        bar.inc(chunk.len() as u64);
    }
    meshrow_node::check_backup(draft).context("the backup that came is not usable")?;
    Ok(bytes)
}
