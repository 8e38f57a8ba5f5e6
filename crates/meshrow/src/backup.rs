//! `meshrow backup`

use std::fs::File;
use std::io::{self, Seek, Write};
use std::path::{Path, PathBuf};

use anyhow::Context;
use meshrow_client::Client;
use meshrow_client::api::words::size;

use crate::destination::Destination;
use crate::target::Target;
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
    let destination = Destination::new(&file, overwrite)?;
    target.run(async |client| {
        let Destination::File { draft, .. } = &destination else {
            return to_standard_output(&client).await;
        };
        let unwritable = || format!("cannot write {}", file.display());
        let bytes = download(&client, draft.as_file(), unwritable).await?;
        destination.finish()?;
        remove_side_files(&file)?;
        Ok(say(format!("Wrote {} ({})", file.display(), size(bytes)))?)
    })
}

/// SQLite would take what an earlier file of this name has left for the backup's latest pages.
fn remove_side_files(backup: &Path) -> anyhow::Result<()> {
    for suffix in ["-wal", "-shm", "-journal"] {
        let mut path = backup.as_os_str().to_owned();
        path.push(suffix);
        if let Err(error) = std::fs::remove_file(&path)
            && Path::new(&path).exists()
        {
            return Err(error)
                .context(format!("cannot remove {}, which an earlier file left", path.display()));
        }
    }
    Ok(())
}

/// Unlike other output, a backup whose reader leaves early is a failure.
async fn to_standard_output(client: &Client) -> anyhow::Result<()> {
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
pub async fn download(
    client: &Client,
    mut draft: &File,
    unwritable: impl Fn() -> String,
) -> anyhow::Result<u64> {
    // The copy is made later, so it lacks no more than this says.
    let shortfall = client.status().await?.shortfall();
    let mut backup = client.backup().await?;
    let bytes = backup.total_bytes();
    let bar = meshrow_progress::stage("Downloading the backup".into(), Some(bytes));
    while let Some(chunk) = backup.next().await? {
        draft.write_all(&chunk).with_context(&unwritable)?;
        bar.inc(chunk.len() as u64);
    }
    meshrow_node::check_backup(draft).context("the backup that came is not usable")?;
    if let Some(shortfall) = shortfall {
        remark(format!("warning: this copy is from a node that {shortfall}"));
    }
    Ok(bytes)
}
