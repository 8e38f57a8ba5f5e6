//! Writes small histories by hand. Three nodes have a stream each, and every event takes a millisecond.

use meshrow_check::{
    check::{self, Promise, Report},
    history::*,
    model::{Model, Outside},
};

const NODES: usize = 3;

pub struct Script {
    events: Vec<Event>,
    pub now: Time,
    pub outside: Outside,
    /// Each transaction's node, by id.
    writers: Vec<NodeId>,
    origins: [u64; NODES],
}

pub fn error(code: &str) -> Failure {
    Failure::Error { code: code.into(), message: String::new(), token: None }
}

pub fn schema(changes: &[Id]) -> Schema {
    Schema { changes: changes.into(), ..Schema::default() }
}

impl Script {
    pub fn new() -> Script {
        let mut events =
            vec![Event::Start { format: FORMAT, seed: 0, unix_ms: 0, sees_faults: true }];
        events.extend((0..NODES).map(|node| Event::Node {
            name: format!("n{node}"),
            url: String::new(),
            region: Some("iad".into()),
        }));
        let mut script = Script {
            events,
            now: 0,
            outside: Outside::default(),
            writers: vec![0],
            origins: [1, 2, 3],
        };
        (0..NODES).for_each(|node| script.status(node, "first", 0));
        script
    }

    pub fn leave_faults_to_others(&mut self) {
        self.events[0] = Event::Start { format: FORMAT, seed: 0, unix_ms: 0, sees_faults: false };
    }

    pub fn span(&mut self) -> (Time, Time) {
        self.now += 1000;
        (self.now - 900, self.now)
    }

    pub fn add(&mut self, event: Event) {
        self.events.push(event);
    }

    /// An acknowledged write, stamped now, that changes no contested row.
    pub fn write(&mut self, node: NodeId) -> Id {
        self.write_with(node, |_| ())
    }

    pub fn write_with(&mut self, node: NodeId, change: impl FnOnce(&mut Write)) -> Id {
        let (id, (sent, done)) = (self.writers.len() as Id, self.span());
        self.writers.push(node);
        let reply = Ok(Written {
            token: format!("{:x}-{sent:x}", self.origins[node]),
            found: None,
            deleted: Vec::new(),
        });
        let mut write = Write {
            node,
            stream: node,
            id,
            sent,
            done,
            strict: false,
            other_region: false,
            large: false,
            slow: false,
            key: 0,
            edit: Edit::SetA,
            route: Default::default(),
            after: None,
            conflicts: Vec::new(),
            shown: None,
            reply,
        };
        change(&mut write);
        self.now = write.done;
        self.add(Event::Write(write));
        id
    }

    pub fn edit(&mut self, node: NodeId, edit: Edit, found: Option<(Id, Id)>) -> Id {
        self.write_with(node, |write| {
            (write.edit, write.reply.as_mut().unwrap().found) = (edit, found)
        })
    }

    pub fn read(&mut self, node: NodeId, held: &[Id]) {
        self.read_with(node, held, |_| ());
    }

    pub fn read_with(&mut self, node: NodeId, held: &[Id], change: impl FnOnce(&mut Seen)) {
        let of = |stream| {
            held.iter()
                .rev()
                .copied()
                .filter(|&id| self.writers[id as usize] == stream)
                .collect::<Vec<_>>()
        };
        let opened = (0..NODES)
            .map(|stream| (stream, of(stream).into_iter().take(NEWEST).collect()))
            .collect();
        let mut seen = Seen { opened, count: of(0).len(), ..Seen::default() };
        change(&mut seen);
        self.ask(node, None, Ok(seen));
    }

    pub fn ask(&mut self, node: NodeId, after: Option<Id>, reply: Result<Seen, Failure>) {
        let (sent, done) = self.span();
        self.add(Event::Read(Read {
            node,
            via: Via::Http,
            sent,
            done,
            after,
            id: None,
            keys: (0, 0),
            counted: 0,
            reply,
        }));
    }

    /// Makes the last read one of the file.
    pub fn through_the_file(&mut self) {
        self.last_read().via = Via::File;
    }

    /// A write that changes nothing, and finds these transactions.
    pub fn change_nothing(&mut self, node: NodeId, held: &[Id], via: Via) -> Id {
        let id = self.writers.len() as Id;
        self.writers.push(node);
        self.read(node, held);
        let read = self.last_read();
        (read.via, read.id) = (via, Some(id));
        id
    }

    pub fn last(&mut self) -> &mut Event {
        self.events.last_mut().unwrap()
    }

    pub fn last_read(&mut self) -> &mut Read {
        let Event::Read(read) = self.last() else { panic!("the last event is no read") };
        read
    }

    pub fn migrate(&mut self, node: NodeId, id: Id, reply: Result<(), Failure>) {
        let (sent, done) = self.span();
        self.add(Event::Migration(Migration {
            node,
            id,
            sent,
            done,
            statements: Vec::new(),
            postgres: false,
            with_row: false,
            reply,
        }));
    }

    pub fn boundary(&mut self, node: NodeId, added: &[(Id, bool)], removed: &[Id]) {
        let (subscribed, at) = self.span();
        self.add(Event::Boundary(Boundary {
            node,
            subscribed,
            resumed: false,
            id: None,
            at,
            added: added.into(),
            removed: removed.into(),
        }));
    }

    /// Gives the last boundary a token.
    pub fn token_of_boundary(&mut self) -> Id {
        let id = self.writers.len() as Id;
        let Event::Boundary(boundary) = self.last() else {
            panic!("the last event is no boundary")
        };
        boundary.id = Some(id);
        self.writers.push(0);
        id
    }

    pub fn fault(&mut self, kind: FaultKind, nodes: &[NodeId]) {
        let (began, done) = self.span();
        self.add(Event::Fault(Fault {
            kind,
            nodes: nodes.into(),
            began,
            done,
            detail: "first".into(),
        }));
    }

    pub fn status(&mut self, node: NodeId, member: &str, stranded: u64) {
        let (since, at) = self.span();
        let (member, origin) = (Some(member.into()), Some(self.origins[node].to_string()));
        self.add(Event::Status(Status {
            node,
            since,
            at,
            member,
            origin,
            stranded,
            ..Status::default()
        }));
    }

    /// Kills the node, does `meanwhile` to it, and starts it.
    pub fn restart(&mut self, node: NodeId, meanwhile: Option<FaultKind>) {
        for kind in [Some(FaultKind::Kill), meanwhile, Some(FaultKind::Start)].into_iter().flatten()
        {
            self.fault(kind, &[node]);
        }
        self.origins[node] += NODES as u64;
        self.status(node, "first", 0);
    }

    pub fn settle(&mut self, took: Time, hashes: [Result<u64, Failure>; NODES]) {
        let scans =
            vec![Scan { sent: self.now + took, hashes: hashes.into_iter().enumerate().collect() }];
        self.add(Event::Settle(Settle { began: self.now, scans }));
        self.now += took;
    }

    /// Ends the run with these transactions in the final contents, and gives the promises that were broken.
    pub fn end(self, held: &[Id]) -> Vec<Promise> {
        self.report(held, |_| ()).violated()
    }

    pub fn report(mut self, held: &[Id], change: impl FnOnce(&mut Contents)) -> Report {
        let closed = held.iter().map(|&id| (id, Some(id))).collect();
        let mut contents = Contents { opened: held.into(), closed, ..Contents::default() };
        change(&mut contents);
        self.add(Event::Contents(contents));
        self.judge()
    }

    pub fn judge(self) -> Report {
        let lines = self.events.iter().map(|event| serde_json::to_string(event).unwrap());
        let events = lines.map(|line| serde_json::from_str(&line).unwrap()).collect();
        check::check(&Model::new(events, &self.outside).unwrap(), Promise::all())
    }
}
