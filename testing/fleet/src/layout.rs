//! `layout.json`: the names, regions and ports that a fleet keeps from one run to the next.

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};

use crate::{
    DEFAULT_NODES, DEFAULT_PORT, Options,
    files::{self, Files},
    ports::{Claim, PER_NODE},
};

const VERSION: u32 = 1;
const MAX_NODES: usize = 2000;
/// The members that a follower may follow.
const UPSTREAMS: usize = 3;

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Layout {
    version: u32,
    regions: usize,
    /// 0 if ports are picked freely.
    first_port: u16,
    pub unlabelled: bool,
    pub seats: Vec<Seat>,
}

/// A node's place in the fleet.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Seat {
    pub name: String,
    pub region: String,
    /// The first of its ports.
    pub port: u16,
}

impl Layout {
    /// The directory's layout as the options change it, with its ports claimed.
    pub fn plan(files: &Files, options: &Options) -> Result<(Layout, Vec<Claim>)> {
        let (known, dir) = (meshrow_geo::regions().len(), files.dir.display());
        ensure!(options.nodes != Some(0), "--nodes must be at least 1");
        ensure!(
            options.regions.is_none_or(|count| (1..=known).contains(&count)),
            "--regions must be from 1 to {known}"
        );
        let mut layout = Layout::read(files)?.unwrap_or_else(|| Layout {
            version: VERSION,
            regions: options.regions.unwrap_or(options.nodes.unwrap_or(DEFAULT_NODES).min(known)),
            first_port: DEFAULT_PORT,
            unlabelled: false,
            seats: Vec::new(),
        });
        let (had, regions) = (layout.members().len(), layout.regions);
        let had_followers = layout.followers().len();
        let followers = options.followers.unwrap_or(had_followers);
        ensure!(
            followers >= had_followers,
            "{dir} holds a fleet with --followers {had_followers}, which can only gain more"
        );
        let nodes = options.nodes.unwrap_or(if had > 0 { had } else { DEFAULT_NODES.max(regions) });
        if nodes < had || options.regions.is_some_and(|count| count != regions) {
            bail!(
                "{dir} holds a fleet with --nodes {had} --regions {regions}, which can only gain nodes; \
                 leave those flags out to resume it, or delete the directory, or give another --dir"
            );
        }
        layout.first_port = options.port.unwrap_or(layout.first_port);
        layout.unlabelled |= options.unlabelled;
        let mut claims = Vec::new();
        for index in 0..layout.seats.len() {
            let claim = layout.claim(index, &layout.seats[index].name)?;
            layout.seats[index].port = claim.first;
            claims.push(claim);
        }
        claims.extend(layout.grow(files, nodes - had, None)?);
        for number in had_followers..followers {
            let members = layout.members();
            let region = layout.seats[members[number % members.len()]].region.clone();
            claims.push(layout.seat(files, format!("f{number}"), region)?);
        }
        Ok((layout, claims))
    }

    /// Adds seats, in one region or dealt out over the fleet's.
    pub fn grow(
        &mut self,
        files: &Files,
        count: usize,
        region: Option<&str>,
    ) -> Result<Vec<Claim>> {
        let had = self.members().len();
        ensure!(count <= MAX_NODES - had, "a stand-in fleet has at most {MAX_NODES} nodes");
        if let Some(region) = region.filter(|name| meshrow_geo::region(name).is_none()) {
            let known: Vec<_> = meshrow_geo::regions().iter().map(|region| region.name).collect();
            bail!("no region is named `{region}`; the regions are {}", known.join(", "));
        }
        let seat = |number| {
            let region = region.unwrap_or(meshrow_geo::region_of_node(number, self.regions).name);
            self.seat(files, format!("n{number}"), region.into())
        };
        (had..had + count).map(seat).collect()
    }

    fn seat(&mut self, files: &Files, name: String, region: String) -> Result<Claim> {
        ensure!(self.seats.len() < MAX_NODES, "a stand-in fleet has at most {MAX_NODES} nodes");
        ensure!(
            !files.has_data(&name),
            "{} has files that are not this fleet's",
            files.data(&name).display()
        );
        let claim = self.claim(self.seats.len(), &name)?;
        self.seats.push(Seat { name, region, port: claim.first });
        Ok(claim)
    }

    /// The places of their seats, in order.
    pub fn members(&self) -> Vec<usize> {
        (0..self.seats.len()).filter(|&index| !is_follower(&self.seats[index].name)).collect()
    }

    pub fn followers(&self) -> Vec<usize> {
        (0..self.seats.len()).filter(|&index| is_follower(&self.seats[index].name)).collect()
    }

    /// See [`Options::followers`].
    pub fn upstreams(&self, follower: usize) -> Vec<usize> {
        let (members, followers) = (self.members(), self.followers());
        let number = followers.partition_point(|&index| index < follower);
        let earlier = number.checked_sub(members.len()).map(|it| &followers[it]);
        let members = members.iter().cycle().skip(number).take(members.len().min(UPSTREAMS));
        earlier.into_iter().chain(members).copied().collect()
    }

    fn claim(&self, index: usize, name: &str) -> Result<Claim> {
        let claim = match (self.first_port, self.seats.get(index)) {
            (0, Some(seat)) => Claim::at(seat.port.into()).or_else(|_| Claim::any()),
            (0, None) => Claim::any(),
            (first, _) => Claim::at(usize::from(first) + usize::from(PER_NODE) * index),
        };
        claim.with_context(|| format!("cannot start {name}"))
    }

    /// The numbers of the nodes that these names of nodes and regions cover.
    pub fn select(&self, names: &[String]) -> Result<Vec<usize>> {
        ensure!(!names.is_empty(), "no node or region was named");
        let covers = |name: &String, seat: &Seat| *name == seat.name || *name == seat.region;
        if let Some(unknown) =
            names.iter().find(|name| !self.seats.iter().any(|seat| covers(name, seat)))
        {
            let regions: std::collections::BTreeSet<_> =
                self.seats.iter().map(|seat| seat.region.as_str()).collect();
            bail!(
                "no node or region is named `{unknown}`; this fleet has nodes n0 to n{} in {}",
                self.members().len() - 1,
                Vec::from_iter(regions).join(", ")
            );
        }
        Ok((0..self.seats.len())
            .filter(|&index| names.iter().any(|name| covers(name, &self.seats[index])))
            .collect())
    }

    fn read(files: &Files) -> Result<Option<Layout>> {
        #[derive(Deserialize)]
        struct Header {
            version: u32,
        }
        let path = files.layout();
        let Some(text) = files::read_if_present(&path)? else { return Ok(None) };
        let invalid = || format!("{} is not valid", path.display());
        let Header { version } = serde_json::from_str(&text).with_context(invalid)?;
        ensure!(
            version == VERSION,
            "{} has version {version}, and this program reads {VERSION}",
            path.display()
        );
        let layout: Layout = serde_json::from_str(&text).with_context(invalid)?;
        // Names become paths that `wipe` deletes.
        let are_named = |letter, seats: Vec<usize>| {
            seats
                .iter()
                .enumerate()
                .all(|(number, &it)| layout.seats[it].name == format!("{letter}{number}"))
        };
        let named_in_order = are_named('n', layout.members()) && are_named('f', layout.followers());
        ensure!(named_in_order && layout.seats.len() <= MAX_NODES, invalid());
        Ok(Some(layout))
    }

    pub fn write(&self, files: &Files) -> Result<()> {
        files::replace(&files.layout(), &(serde_json::to_string_pretty(self)? + "\n"))
    }
}

pub(crate) fn is_follower(name: &str) -> bool {
    name.starts_with('f')
}
