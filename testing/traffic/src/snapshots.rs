//! Snapshots. The real transfer decides who sends what to whom, and an image is only its size.

use meshrow_core::engine::Event;
use meshrow_core::fleet_state::{Base, FleetState};
use meshrow_core::ids::{Address, MILLI, Micros, SECOND};
use meshrow_core::replica::install::merged_fleet_state;
use meshrow_core::replica::sequel::Sequel;
use meshrow_core::transfer::{Budget, CHUNK_BYTES, ImageId, Manifest, Message, Output, Transfer};

use super::node::Node;
use super::place::{Happening, Place};
use super::{World, gap, history};

/// What holding one moment of the file takes.
const MOMENT: Micros = 100 * MILLI;
/// The hundredths that compression leaves of pages, and of changes.
const PACKED: [usize; 2] = [43, 61];
/// Chunks borrow their length from this, so that none is ever copied.
static ZEROS: [u8; CHUNK_BYTES] = [0; CHUNK_BYTES];
/// About what the engine's envelope and a chunk's fields add.
const WRAPPING: usize = 50;

/// What all nodes can tell of an image, as its real bytes would.
#[derive(Clone, Copy)]
pub struct Size {
    chunks: u64,
    is_changes: bool,
}

impl Size {
    fn packed(self) -> usize {
        CHUNK_BYTES * PACKED[usize::from(self.is_changes)] / 100
    }
}

/// A node's snapshot thread.
pub struct Snapshots {
    pub transfer: Transfer,
    pub sequel: Sequel,
    tick_at: Micros,
    inbound: Option<Box<Manifest>>,
    /// When the merge will have taken all the chunks so far.
    merged_at: Micros,
    /// The image that waits for the writer's batch to end.
    ready: Option<ImageId>,
}

pub enum Chore {
    Message(Address, Message),
    Tick,
    Made(Box<Manifest>),
    Packed { image: ImageId, index: u64 },
    Merged,
    Drafted,
}

impl Snapshots {
    pub fn new(node: usize, seed: u64) -> Self {
        let transfer = Transfer::new(history::member(node), Budget::default(), seed);
        Self {
            transfer,
            sequel: Sequel::default(),
            tick_at: Micros::MAX,
            inbound: None,
            merged_at: 0,
            ready: None,
        }
    }

    pub fn publish(&mut self) {
        self.ready = self.inbound.as_ref().map(|manifest| manifest.id);
    }

    fn on_stored(&mut self, now: Micros, (image, index): (ImageId, u64), size: Size) {
        if size.is_changes && index + 1 == size.chunks {
            self.transfer.on_last(image);
        }
        self.transfer.on_stored(now, image, size.packed());
    }
}

fn time_for(bytes: u64, megabytes_per_second: u32) -> Micros {
    bytes / u64::from(megabytes_per_second)
}

impl Place {
    pub fn on_chore(&mut self, node: &mut Node, chore: Chore, world: &World) {
        let (now, snapshots) = (self.queue.now(), &mut node.snapshots);
        match chore {
            Chore::Message(from, message) => {
                snapshots.transfer.on_message(now, from, message, node.engine.fleet_state())
            }
            Chore::Tick if snapshots.tick_at == now => {
                snapshots.tick_at = Micros::MAX;
                snapshots.transfer.tick(now);
            }
            Chore::Tick => {}
            Chore::Made(manifest) => snapshots.transfer.on_made(now, *manifest),
            Chore::Packed { image, index } => {
                snapshots.on_stored(now, (image, index), world.history.image(image))
            }
            Chore::Merged => {
                let Some(image) = &snapshots.inbound else { return };
                let held = &node.writer.fleet_state;
                let merged = merged_fleet_state(held, image, history::member(node.id));
                snapshots.sequel = merged.map(|it| Sequel::new(held, it)).unwrap_or_default();
                let image = image.fleet_state.clone();
                node.tell(Event::Merged(image.into()));
            }
            Chore::Drafted => node.tell(Event::Drafted),
        }
    }

    /// Carries out what the transfer asks for, and queues its next tick.
    pub fn follow_up_transfer(&mut self, node: &mut Node, world: &World) {
        while let Some(output) = node.snapshots.transfer.poll() {
            self.carry_out(node, output, world);
        }
        let due = node.snapshots.transfer.deadline().map(|due| due.max(self.queue.now() + 1));
        if let Some(due) = due.filter(|due| *due < node.snapshots.tick_at) {
            node.snapshots.tick_at = due;
            self.chore(due, node, Chore::Tick);
        }
    }

    fn trace(&self, node: &Node, world: &World, what: std::fmt::Arguments) {
        if world.script.setup.catch_up.trace {
            let since = (self.queue.now() as f64 - world.script.turn() as f64) / 1e6;
            eprintln!("{since:7.3} {} n{} {what}", world.script.label(node.id), node.id);
        }
    }

    fn chore(&mut self, at: Micros, node: &Node, chore: Chore) {
        self.queue.at(at, (node.id, Happening::Snapshots(chore.into())));
    }

    fn carry_out(&mut self, node: &mut Node, output: Output, world: &World) {
        let (now, speeds) = (self.queue.now(), &world.script.setup.catch_up);
        match &output {
            Output::Send(to, Message::Ask(ask)) => self.trace(
                node,
                world,
                format_args!(
                    "asks n{}, far: {}, as a relay: {}",
                    history::node_at(*to),
                    ask.far,
                    ask.relay
                ),
            ),
            Output::Make { image: id, .. } | Output::MakeChanges { image: id, .. } => {
                self.trace(node, world, format_args!("makes {id:016x}"))
            }
            Output::Receive { manifest, .. } => {
                self.trace(node, world, format_args!("fetches {:016x}", manifest.id))
            }
            Output::Install(_) => self.trace(node, world, format_args!("has every chunk")),
            Output::Failed => self.trace(node, world, format_args!("got no snapshot")),
            _ => {}
        }
        match output {
            Output::Send(to, message) => {
                let bytes = postcard::experimental::serialized_size(&message).unwrap_or_default();
                self.carry(node, to, message, bytes + WRAPPING, world);
            }
            Output::SendProbe { to, route, .. } => {
                self.carry_out(node, Output::Send(to, Message::Probe(route)), world)
            }
            Output::SendChunk { to, image, index, route } => {
                let bytes = world.history.image(image).packed();
                let chunk = Message::Chunk { image, index, data: ZEROS[..bytes].into(), route };
                self.carry(node, to, chunk, bytes + WRAPPING, world);
            }
            Output::Make { image, .. } => self.make(node, image, None, world),
            Output::MakeChanges { image, base, or_pages } => {
                let held = node.engine.fleet_state();
                let changes =
                    gap::changes_bytes(world.history.rows_beyond(held, &base, &world.script));
                let packed = file_bytes(held, world) * PACKED[0] as u64 / 100;
                let merging = time_for(changes, speeds.merge_mb);
                match or_pages.is_some_and(|rate| merging > packed * SECOND / rate) {
                    true => node.snapshots.transfer.make_pages(image),
                    false => self.make(node, image, Some(base), world),
                }
            }
            Output::Receive { manifest, .. } => {
                (node.snapshots.inbound, node.snapshots.merged_at) = (Some(manifest), now + MOMENT)
            }
            Output::Store { image, index, .. } => {
                let (size, snapshots) = (world.history.image(image), &mut node.snapshots);
                let merged = if size.is_changes { CHUNK_BYTES as u64 } else { 0 };
                snapshots.merged_at =
                    snapshots.merged_at.max(now) + time_for(merged, speeds.merge_mb);
                snapshots.on_stored(now, (image, index), size);
            }
            Output::Install(_) => {
                let Some(manifest) = &node.snapshots.inbound else { return };
                let held = node.engine.fleet_state();
                let own = match manifest.base {
                    Some(_) => 0,
                    None => {
                        world.history.rows_beyond(held, &manifest.fleet_state.base(), &world.script)
                    }
                };
                let merged_at =
                    node.snapshots.merged_at + time_for(gap::changes_bytes(own), speeds.merge_mb);
                let takes = time_for(file_bytes(&manifest.fleet_state, world), speeds.install_mb);
                self.chore(merged_at, node, Chore::Merged);
                self.chore(merged_at + takes, node, Chore::Drafted);
            }
            Output::Failed => node.tell(Event::SnapshotFailed),
            Output::LeftOut | Output::Rejoin => {
                unreachable!("no scenario expels a node")
            }
            Output::Drop(_) => {}
        }
    }

    fn make(&mut self, node: &mut Node, image: ImageId, base: Option<Base>, world: &World) {
        let (held, speeds) = (node.engine.fleet_state().clone(), &world.script.setup.catch_up);
        let (bytes, speed) = match &base {
            Some(base) => (
                gap::changes_bytes(world.history.rows_beyond(&held, base, &world.script)),
                speeds.read_mb,
            ),
            None => (file_bytes(&held, world), speeds.pack_mb),
        };
        let chunks = bytes.div_ceil(CHUNK_BYTES as u64).max(1);
        world.history.add_image(image, Size { chunks, is_changes: base.is_some() });
        let manifest = match base {
            Some(base) => Manifest::of_changes(image, held, base),
            None => Manifest::of_pages(image, held, bytes, bytes),
        };
        node.tally.images_made += 1;
        let made_at = self.queue.now() + MOMENT;
        self.chore(made_at, node, Chore::Made(manifest.into()));
        for index in 0..chunks {
            let at = made_at + time_for((index + 1) * CHUNK_BYTES as u64, speed);
            self.chore(at, node, Chore::Packed { image, index });
        }
    }
}

pub fn file_bytes(held: &FleetState, world: &World) -> u64 {
    gap::file_bytes(world.script.setup.rows, world.history.gap_rows_in(held))
}

impl Place {
    /// Makes a merged image the node's state, unless the writer is in the middle of a batch.
    pub fn install(&mut self, node: &mut Node, world: &World) -> Option<Event> {
        let image = node.snapshots.ready.take_if(|_| node.writer.batch.is_none())?;
        node.snapshots.transfer.on_finished(image, false);
        let (manifest, me) = (node.snapshots.inbound.take()?, history::member(node.id));
        let sequel = std::mem::take(&mut node.snapshots.sequel);
        let merged = merged_fleet_state(&node.writer.fleet_state, &manifest, me);
        let Ok(merged) = merged.and_then(|it| sequel.add_to(it)) else {
            return Some(Event::SnapshotFailed);
        };
        for write in world.history.writes_between(&node.writer.fleet_state, &merged) {
            self.observe(node, write, world);
        }
        self.trace(node, world, format_args!("installs {image:016x}"));
        let versions = merged.origins().iter().map(|(origin, held)| (*origin, held.version));
        node.merged.extend(versions.filter(|it| it.1 > node.writer.fleet_state.version(it.0)));
        node.tally.images_installed += 1;
        node.writer.fleet_state = merged.clone();
        Some(Event::Installed(merged.into()))
    }
}
