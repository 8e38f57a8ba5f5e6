//! The thread that carries out what [`meshrow_core::transfer`] decides.

pub(crate) mod adopt;
mod changes;
mod chunk_spool;
pub(crate) mod compact;
mod difference;
pub(crate) mod head_start;
mod in_order;
mod inbound;
pub(crate) mod install;
mod leftover;
pub(crate) mod load;
mod make;
mod memory;
pub(crate) mod moment;
mod progress;
mod receive;
mod spare;

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::thread::{self, Scope};
use std::time::{Duration, Instant};

use bytes::Bytes;
use meshrow_core::engine::{Action, Channel, Event, Site, State};
use meshrow_core::fleet_state::{Base, FleetState};
use meshrow_core::ids::{Address, Micros};
use meshrow_core::transfer::{ImageId, Manifest, Message, Output, Transfer};

use self::changes::Incoming;
use self::chunk_spool::ChunkSpool;
pub(crate) use self::chunk_spool::check_room;
use self::leftover::PartialDownload;
use self::load::{Load, SAMPLE_EVERY};
pub(crate) use self::moment::Moment;
pub use self::progress::CatchUp;
use self::progress::Phases;
use self::receive::{Received, Receiving};
use crate::{Directory, Error, Run, stranded};

/// How often progress is logged.
const REPORT_EVERY: Duration = Duration::from_secs(5);

pub enum Input {
    Start {
        donors: Vec<Address>,
        expelled: bool,
        site: Site,
    },
    Frame(Address, Bytes),
    State(State),
    Made(Box<Manifest>),
    /// In its place, for changes that would take longer than pages.
    TooMany(ImageId),
    Packed(ImageId, usize),
    /// The same for the last chunk of an image of changes.
    Ended(ImageId, usize),
    MakeFailed(ImageId, Error),
    Merged(ImageId, Result<(), Error>),
    Stop,
}

/// What work beside the writer needs.
pub struct Context<'a> {
    pub dir: &'a Directory,
    pub run: &'a Run,
    pub log: &'a meshrow_log::Reader,
}

impl Context<'_> {
    fn send(&self, to: Address, message: &Message) {
        if let Message::Chunk { data, route, .. } = message {
            let mut stats = self.run.shared.stats.lock();
            match route.source {
                None => stats.snapshot_bytes_out += data.len() as u64,
                Some(_) => stats.snapshot_bytes_forwarded += data.len() as u64,
            }
        }
        self.run.carry(to, message.lane(), Channel::Transfer, message);
    }
}

/// Another node's image, or one of this node's changes.
struct Image {
    chunk_spool: ChunkSpool,
    /// Stops the work of making or installing it.
    cancel: AtomicBool,
}

struct Snapshots<'scope, 'env> {
    context: &'env Context<'env>,
    scope: &'scope Scope<'scope, 'env>,
    transfer: Transfer,
    /// Takes orders for the chunks of this node's own images of pages.
    own: HashMap<ImageId, Sender<make::Order>>,
    images: HashMap<ImageId, Arc<Image>>,
    receiving: Option<Receiving>,
    /// In its place, for an image of changes.
    incoming: Option<Incoming>,
    /// What an earlier run had fetched.
    leftover: Option<PartialDownload>,
    /// The merge that waits for the image being received.
    merge: Option<Sender<Received>>,
    state: State,
    /// Whether the image that is being taken replaces this node's state.
    replaces: bool,
    /// See [`Site::is_joining`].
    is_joining: bool,
    /// See [`Site::gives_way_to`].
    gives_way: bool,
    installing: Option<ImageId>,
    /// What the last image that was accepted holds.
    offered: FleetState,
    load: Load,
    epoch: Instant,
    phases: Phases,
    reported_at: Instant,
}

pub fn run(context: &Context, inputs: Receiver<Input>) {
    let (run, epoch) = (context.run, Instant::now());
    thread::scope(|scope| {
        let mut snapshots = Snapshots {
            context,
            scope,
            transfer: Transfer::new(run.member, run.shared.options.transfer, run.origin.0),
            own: HashMap::new(),
            images: HashMap::new(),
            receiving: None,
            leftover: PartialDownload::find(context.dir),
            incoming: None,
            merge: None,
            state: State::Waiting,
            replaces: false,
            is_joining: false,
            gives_way: false,
            installing: None,
            offered: FleetState::default(),
            load: Load::new(),
            epoch,
            phases: Phases::new(),
            reported_at: epoch,
        };
        while snapshots.step(&inputs) {}
        snapshots.stop_receiving();
        snapshots.images.values().for_each(|image| image.cancel.store(true, Relaxed));
    });
    run.shared.stats.lock().catch_up = None;
}

impl<'scope, 'env> Snapshots<'scope, 'env> {
    fn now(&self) -> Micros {
        self.epoch.elapsed().as_micros() as Micros
    }

    /// Returns false once the run is over.
    fn step(&mut self, inputs: &Receiver<Input>) -> bool {
        let wait = self.transfer.deadline().map(|due| due.saturating_sub(self.now()));
        self.load.sample().into_iter().for_each(|share| self.transfer.set_load(share));
        let input = inputs.recv_timeout(wait.map_or(SAMPLE_EVERY, Duration::from_micros));
        self.transfer.set_suspect(!self.context.run.shared.refusals.lock().is_empty());
        match input {
            Ok(Input::Stop) | Err(RecvTimeoutError::Disconnected) => return false,
            Ok(input) => self.on_input(input),
            Err(RecvTimeoutError::Timeout) => self.transfer.tick(self.now()),
        }
        loop {
            while let Some(output) = self.transfer.poll() {
                self.carry_out(output);
            }
            self.report();
            let Some(kept) = self.next_kept() else { return true };
            self.carry_out(kept);
        }
    }

    fn on_input(&mut self, input: Input) {
        let (now, shared) = (self.now(), &self.context.run.shared);
        match input {
            Input::Start { donors, expelled, site } => {
                (self.phases, self.is_joining) = (Phases::new(), site.is_joining);
                self.gives_way = site.gives_way_to.is_some();
                self.leftover.iter().for_each(|leftover| self.transfer.resume(leftover.partial));
                self.transfer.start(
                    now,
                    donors,
                    site,
                    expelled,
                    &shared.committed.lock().fleet_state,
                );
            }
            Input::Frame(from, frame) => match postcard::from_bytes(&frame) {
                Ok(message) => {
                    self.transfer.on_message(
                        now,
                        from,
                        message,
                        &shared.committed.lock().fleet_state,
                    );
                }
                Err(error) => tracing::debug!("{from} sent a malformed snapshot frame: {error}"),
            },
            Input::State(state) => self.on_state(state),
            Input::Made(manifest) => {
                shared.stats.lock().snapshots_made += 1;
                self.transfer.on_made(now, *manifest);
            }
            Input::TooMany(image) => self.transfer.make_pages(image),
            Input::Packed(image, bytes) => self.transfer.on_stored(now, image, bytes),
            Input::Ended(image, bytes) => {
                self.transfer.on_last(image);
                self.transfer.on_stored(now, image, bytes);
            }
            Input::MakeFailed(image, error) => self.give_up(image, "make", &error),
            Input::Merged(image, outcome) => self.on_merged(image, outcome),
            Input::Stop => {}
        }
    }

    fn on_state(&mut self, state: State) {
        self.state = state;
        self.transfer.set_state(state);
        if let Some(at) = self.phases.installed.take_if(|_| state == State::Ready) {
            tracing::info!("replayed what came after the snapshot in {:.1?}", at.elapsed());
        }
        if state == State::Ready && self.leftover.take().is_some() {
            leftover::forget(self.context.dir);
        }
        if state == State::Ready && stranded::awaits_salvage(self.context.dir) {
            let context = self.context;
            self.spawn("salvage", move || stranded::salvage(context));
        }
    }

    fn carry_out(&mut self, output: Output) {
        match output {
            // A probe that overtook the chunks which wait for their maker would show them as lost.
            Output::SendProbe { to, image, route } => match self.own.get(&image) {
                Some(orders) => drop(orders.send((to, None, route))),
                None => self.context.send(to, &Message::Probe(route)),
            },
            Output::Send(to, message) => self.context.send(to, &message),
            Output::SendChunk { to, image, index, route } => {
                // A maker that has failed says so itself.
                self.own.get(&image).map(|orders| orders.send((to, Some(index), route.clone())));
                match self.images.get(&image).map(|kept| kept.chunk_spool.get(index as usize)) {
                    Some(Ok(data)) => {
                        self.context.send(to, &Message::Chunk { image, index, data, route })
                    }
                    Some(Err(error)) => self.give_up(image, "read", &error.into()),
                    None => {}
                }
            }
            Output::Make { image, with_log } => self.make(image, with_log),
            Output::MakeChanges { image, base, or_pages } => {
                let begun = self.make_changes(image, base, or_pages);
                begun.unwrap_or_else(|error| self.give_up(image, "make", &error));
            }
            Output::Receive { manifest, replaces } => {
                let image = manifest.id;
                self.replaces = replaces;
                self.receive(*manifest).unwrap_or_else(|error| self.give_up(image, "keep", &error));
            }
            Output::Store { image, index, data } => {
                let stored = self.store(image, index, &data);
                stored.unwrap_or_else(|error| self.give_up(image, "keep", &error));
            }
            Output::LeftOut => self.context.run.emit(Event::LeftOut),
            Output::Rejoin => drop(self.context.run.perform(Action::JoinAnew)),
            Output::Install(image) => self.install(image),
            Output::Failed => {
                if self.receiving.is_some() {
                    leftover::forget(self.context.dir);
                }
                self.stop_receiving();
                self.context.run.emit(Event::SnapshotFailed);
            }
            Output::Drop(image) => {
                self.own.remove(&image);
                self.images.remove(&image).inspect(|kept| kept.cancel.store(true, Relaxed));
            }
        }
    }

    fn add_image(&mut self, id: ImageId, chunk_spool: ChunkSpool) -> Arc<Image> {
        let image = Arc::new(Image { chunk_spool, cancel: AtomicBool::new(false) });
        self.images.insert(id, image.clone());
        image
    }

    fn make(&mut self, id: ImageId, with_log: bool) {
        let (context, (orders, taken)) = (self.context, mpsc::channel());
        self.own.insert(id, orders);
        self.spawn("snapshot-make", move || {
            if let Err(error) = make::serve(context, (id, with_log), &taken) {
                context.run.tell_snapshots(Input::MakeFailed(id, error));
            }
        });
    }

    fn make_changes(
        &mut self,
        id: ImageId,
        base: Base,
        or_pages: Option<u64>,
    ) -> Result<(), Error> {
        let (context, image) =
            (self.context, self.add_image(id, ChunkSpool::new(&self.context.dir.scratch())?));
        self.spawn("snapshot-make", move || {
            if let Err(error) =
                changes::make(context, id, (base, or_pages), &image.chunk_spool, &image.cancel)
                && !image.cancel.load(Relaxed)
            {
                context.run.tell_snapshots(Input::MakeFailed(id, error));
            }
            memory::give_back();
        });
        Ok(())
    }

    fn spawn(&self, name: &str, work: impl FnOnce() + Send + 'scope) {
        let thread =
            thread::Builder::new().name(name.into()).stack_size(meshrow_store::budget::STACK_BYTES);
        if let Err(error) = thread.spawn_scoped(self.scope, work) {
            self.context.run.shared.fail(self.context.run.origin, error.into());
        }
    }

    fn give_up(&mut self, image: ImageId, verb: &str, error: &Error) {
        self.complain(verb, error);
        // It may be what fills the disk.
        self.leftover.take().inspect(|_| leftover::forget(self.context.dir));
        self.transfer.on_broken(image);
    }

    fn complain(&self, verb: &str, error: &Error) {
        let complaint = format!("cannot {verb} a snapshot: {error}");
        let mut stats = self.context.run.shared.stats.lock();
        if stats.snapshot_error.as_ref() != Some(&complaint) {
            tracing::warn!("{complaint}");
            stats.snapshot_error = Some(complaint);
        }
    }

    fn report(&mut self) {
        let mut stats = self.context.run.shared.stats.lock();
        let before = stats.catch_up.take();
        let (progress, is_joining) = (self.transfer.progress(self.now()), self.is_joining);
        stats.catch_up = progress.map(|progress| CatchUp { progress, is_joining });
        if let Some(catch_up) = stats.catch_up.filter(|catch_up| catch_up.is_under_way())
            && (self.reported_at.elapsed() >= REPORT_EVERY || catch_up.is_new_stage(before))
        {
            tracing::info!("{catch_up}");
            self.reported_at = Instant::now();
        }
    }
}
