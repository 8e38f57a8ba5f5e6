//! Other programs that open the SQLite file, as the node runs, dies, loses power and recovers.

mod cases;
mod followers;
mod identity;
mod losses;
mod mounts;
mod random;
mod rebuilds;
mod removals;
mod second_names;
mod setbacks;
mod trims;
mod undos;
mod users;
mod volume;
mod wipes;

use std::io::{BufRead, BufReader, Lines, PipeReader, Write};
use std::path::Path;
use std::process::{Child, Command, Stdio};

const END: &str = "-- end --";

/// One connection of the machine's own `sqlite3`, in another process. Dropping it kills that.
struct Program {
    child: Child,
    output: Lines<BufReader<PipeReader>>,
}

impl Program {
    /// Read-write, as most programs open a file even to read it.
    fn open(dir: &Path) -> Self {
        Self::open_in_mode(dir, "rw")
    }

    fn open_in_mode(dir: &Path, mode: &str) -> Self {
        Self::open_with(&mut Command::new("sqlite3"), dir, mode)
    }

    /// `command` runs `sqlite3` with the arguments that are added to it.
    fn open_with(command: &mut Command, dir: &Path, mode: &str) -> Self {
        let (output, sink) = std::io::pipe().unwrap();
        command.args(["-batch", "-init", "/dev/null"]);
        command.arg(format!("file:{}/data.db?mode={mode}", dir.display()));
        command.stdin(Stdio::piped()).stdout(sink.try_clone().unwrap()).stderr(sink);
        let child = command.spawn().expect("this test needs the sqlite3 program");
        Self { child, output: BufReader::new(output).lines() }
    }

    /// What the statements print, errors included.
    fn ask(&mut self, sql: &str) -> String {
        // It has ended if it could not open the file, and has then said so.
        let _ = writeln!(self.child.stdin.as_mut().unwrap(), "{sql};\n.print '{END}'");
        let lines = self.output.by_ref().map(Result::unwrap).take_while(|line| line != END);
        lines.collect::<Vec<_>>().join("\n")
    }

    /// The last connection to close checkpoints the write-ahead log and deletes it, if it can.
    fn close(mut self) {
        drop(self.child.stdin.take());
        self.child.wait().unwrap();
    }
}

impl Drop for Program {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}
