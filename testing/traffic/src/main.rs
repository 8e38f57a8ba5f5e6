//! Measures lag and bytes in a large simulated fleet, and plots the results.

use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result};
use clap::Parser;
use meshrow_traffic::{Report, Setup, plot, run};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
#[command(about = "Lag and bytes in a large simulated fleet")]
enum Command {
    /// Runs one scenario and prints its figures as a line of JSON
    Run(Setup),
    /// Draws saved lines as SVG
    Plot {
        /// The directory to write to
        #[arg(long)]
        out: PathBuf,
        /// One file of lines for each design, named after it
        #[arg(required = true)]
        files: Vec<PathBuf>,
    },
    /// Draws a real run on separate machines
    PlotRun {
        /// The directory to write to
        #[arg(long)]
        out: PathBuf,
        /// The driver's report
        run: PathBuf,
        /// The proxies' reports
        proxies: Vec<PathBuf>,
    },
}

fn main() -> Result<()> {
    match Command::parse() {
        Command::Run(setup) => println!("{}", serde_json::to_string(&run(&setup))?),
        Command::Plot { out, files } => {
            let designs: Vec<_> = files.iter().map(read).collect::<Result<_>>()?;
            plot::draw(&designs, &out)?;
        }
        Command::PlotRun { out, run, proxies } => {
            let proxies: Vec<_> = proxies.iter().map(read_json).collect::<Result<_>>()?;
            plot::draw_run(&read_json(&run)?, &proxies, &out)?;
        }
    }
    Ok(())
}

fn read_json(path: &PathBuf) -> Result<serde_json::Value> {
    let read = || anyhow::Ok(serde_json::from_slice(&fs::read(path)?)?);
    read().with_context(|| format!("cannot read {}", path.display()))
}

fn read(path: &PathBuf) -> Result<(String, Vec<Report>)> {
    let context = || format!("cannot read {}", path.display());
    let text = fs::read_to_string(path).with_context(context)?;
    let reports = serde_json::Deserializer::from_str(&text).into_iter();
    let name = path.file_stem().unwrap_or_default().to_string_lossy().replace('-', " ");
    Ok((name, reports.collect::<Result<_, _>>().with_context(context)?))
}
