//! The links file: what the network between nodes should be like.
//!
//! It names nodes and regions and never addresses, so one file serves a fleet on any machines.

use std::{collections::BTreeMap, time::Duration};

use serde::{Deserialize, Serialize};

use super::queues::Neck;

/// The longest delay or jitter, in milliseconds.
const MAX_MS: f64 = 60_000.0;
const MIN_MBIT: f64 = 0.1;
pub(super) const MOST_BOTTLENECKS: usize = 256;
/// A hundred years, in milliseconds.
const MAX_OFFSET_MS: u64 = 100 * 366 * 86_400_000;

/// An empty file gives the model of [`meshrow_geo`] with nothing cut.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct LinksFile {
    /// Multiplies the model's delays. 0 turns them off.
    pub delay_scale: f64,
    /// One-way delay between two regions when the model does not know one of them.
    pub unknown_delay_ms: f64,
    /// A random extra delay between regions, up to this much.
    pub jitter_ms: f64,
    /// Packets lost between regions.
    pub loss_percent: f64,
    /// Packets lost inside a region.
    #[serde(skip_serializing_if = "is_default")]
    pub local_loss_percent: f64,
    /// Loses every datagram, as a firewall that lets only TCP through does.
    #[serde(skip_serializing_if = "is_default")]
    pub block_udp: bool,
    /// A node's link, each way. 0 means no cap.
    pub link_mbit: f64,
    /// The part of the link that may cross regions. 0 means no cap.
    pub wan_mbit: f64,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub cuts: Vec<Cut>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub bottlenecks: Vec<Bottleneck>,
    /// Added to a node's wall clock, by node name.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub clock_offset_ms: BTreeMap<String, i64>,
    /// Where a node really is, by node name, when that is not the region it was started with.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub places: BTreeMap<String, String>,
}

/// Newer settings are left out where they can be, since nodes of an older version refuse them.
fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

/// Silences the links between two sets of nodes. Each name is a node or a region.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Cut {
    /// Empty means every node that is not in `to`.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub from: Vec<String>,
    /// Empty means every node that is not in `from`.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub to: Vec<String>,
    /// Silence only what `from` sends to `to`.
    pub one_way: bool,
}

/// The one link through which a region or a node reaches the rest. All that crosses it shares one
/// queue each way, whoever sends it.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Bottleneck {
    /// A region or a node.
    pub at: String,
    /// Each way. 0 means no cap.
    pub mbit: f64,
    /// A packet that would wait longer is dropped.
    pub queue_ms: f64,
    /// Packets lost each way, however empty the link is.
    pub loss_percent: f64,
}

impl Default for Bottleneck {
    fn default() -> Self {
        Bottleneck { at: String::new(), mbit: 0.0, queue_ms: 100.0, loss_percent: 0.0 }
    }
}

#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct InvalidLinks(String);

/// A node as the file sees it.
#[derive(Debug, Clone, Copy)]
pub(super) struct End<'a> {
    name: &'a str,
    pub region: &'a str,
}

impl Default for LinksFile {
    fn default() -> Self {
        LinksFile {
            delay_scale: 1.0,
            unknown_delay_ms: 50.0,
            jitter_ms: 0.0,
            loss_percent: 0.0,
            local_loss_percent: 0.0,
            block_udp: false,
            link_mbit: meshrow_geo::LINK_MBIT,
            wan_mbit: meshrow_geo::WAN_MBIT,
            cuts: Vec::new(),
            bottlenecks: Vec::new(),
            clock_offset_ms: BTreeMap::new(),
            places: BTreeMap::new(),
        }
    }
}

impl LinksFile {
    pub fn parse(text: &str) -> Result<LinksFile, InvalidLinks> {
        let file: LinksFile =
            toml::from_str(text).map_err(|error| InvalidLinks(error.to_string()))?;
        file.check()?;
        Ok(file)
    }

    /// The file's text, if its values are valid.
    pub fn to_toml(&self) -> Result<String, InvalidLinks> {
        self.check()?;
        toml::to_string(self).map_err(|error| InvalidLinks(error.to_string()))
    }

    fn check(&self) -> Result<(), InvalidLinks> {
        let require =
            |ok: bool, message: String| if ok { Ok(()) } else { Err(InvalidLinks(message)) };
        let of_bottlenecks = self.bottlenecks.iter().flat_map(|it| {
            [("queue_ms", it.queue_ms, MAX_MS), ("loss_percent", it.loss_percent, 100.0)]
        });
        for (key, value, most) in [
            ("delay_scale", self.delay_scale, 100.0),
            ("unknown_delay_ms", self.unknown_delay_ms, MAX_MS),
            ("jitter_ms", self.jitter_ms, MAX_MS),
            ("loss_percent", self.loss_percent, 100.0),
            ("local_loss_percent", self.local_loss_percent, 100.0),
        ]
        .into_iter()
        .chain(of_bottlenecks)
        {
            require(
                (0.0..=most).contains(&value),
                format!("{key} is {value}; it must be from 0 to {most}"),
            )?;
        }
        let rates = self.bottlenecks.iter().map(|it| ("mbit", it.mbit));
        for (key, value) in
            rates.chain([("link_mbit", self.link_mbit), ("wan_mbit", self.wan_mbit)])
        {
            let message =
                format!("{key} is {value}; it must be at least {MIN_MBIT}, or 0 for no cap");
            require(value == 0.0 || value >= MIN_MBIT, message)?;
        }
        for (node, offset) in &self.clock_offset_ms {
            require(
                offset.unsigned_abs() <= MAX_OFFSET_MS,
                format!("the clock offset of {node} is over 100 years"),
            )?;
        }
        let count = self.bottlenecks.len();
        require(
            count <= MOST_BOTTLENECKS,
            format!("{count} bottlenecks are over {MOST_BOTTLENECKS}"),
        )?;
        for (index, Bottleneck { at, .. }) in self.bottlenecks.iter().enumerate() {
            require(!at.is_empty(), "a bottleneck needs a region or a node in `at`".into())?;
            let is_first = self.bottlenecks[..index].iter().all(|other| other.at != *at);
            require(is_first, format!("{at} has two bottlenecks"))?;
        }
        let named = self.cuts.iter().all(|cut| !cut.from.is_empty() || !cut.to.is_empty());
        require(named, "a cut needs names in `from` or `to`".into())
    }

    pub(super) fn end<'a>(&'a self, name: &'a str, region: &'a str) -> End<'a> {
        End { name, region: self.places.get(name).map_or(region, String::as_str) }
    }

    pub(super) fn delay(&self, from: End, to: End) -> Duration {
        let unknown = Duration::from_secs_f64(self.unknown_delay_ms / 1000.0);
        meshrow_geo::delay(from.region, to.region).unwrap_or(unknown).mul_f64(self.delay_scale)
    }

    /// The capped bottlenecks on the way, in order, and the share of packets that get past the loss
    /// of all bottlenecks.
    pub(super) fn necks(&self, from: End, to: End) -> ([Option<Neck>; 4], f64) {
        let (is_wan, mut passing) = (from.region != to.region, 1.0);
        let names = [
            Some(from.name),
            is_wan.then_some(from.region),
            is_wan.then_some(to.region),
            Some(to.name),
        ];
        let necks = std::array::from_fn(|step| {
            let index = self.bottlenecks.iter().position(|it| Some(&*it.at) == names[step])?;
            let Bottleneck { mbit, queue_ms, loss_percent, .. } = self.bottlenecks[index];
            passing *= 1.0 - loss_percent / 100.0;
            (mbit > 0.0).then(|| Neck {
                slot: 2 * index + step / 2,
                bytes_a_second: mbit * 1e6 / 8.0,
                longest_queue: Duration::from_secs_f64(queue_ms / 1000.0),
            })
        });
        (necks, passing)
    }

    /// Whether nothing passes from one node to another. Each is given by its name and its region.
    pub fn cuts_off(&self, from: (&str, &str), to: (&str, &str)) -> bool {
        self.is_cut(self.end(from.0, from.1), self.end(to.0, to.1))
    }

    pub(super) fn is_cut(&self, from: End, to: End) -> bool {
        self.cuts.iter().any(|cut| cut.runs(from, to) || (!cut.one_way && cut.runs(to, from)))
    }
}

impl Cut {
    fn runs(&self, from: End, to: End) -> bool {
        let on_side = |end: End, side: &[String], other: &[String]| {
            let listed =
                |names: &[String]| names.iter().any(|name| name == end.name || name == end.region);
            if side.is_empty() { !listed(other) } else { listed(side) }
        };
        on_side(from, &self.from, &self.to) && on_side(to, &self.to, &self.from)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The cut pairs among a and b in iad, c in fra and d in sin.
    fn cut_pairs(text: &str) -> String {
        let file = LinksFile::parse(text).unwrap();
        let ends = [("a", "iad"), ("b", "iad"), ("c", "fra"), ("d", "sin")]
            .map(|(name, region)| file.end(name, region));
        let pairs = ends.iter().flat_map(|from| ends.iter().map(move |to| (from, to)));
        let cut = pairs.filter(|(from, to)| file.is_cut(**from, **to));
        cut.map(|(from, to)| format!("{}{}", from.name, to.name)).collect::<Vec<_>>().join(" ")
    }

    #[test]
    fn cuts_separate_nodes_and_regions_and_overlap() {
        assert_eq!(cut_pairs("[[cuts]]\nfrom = ['iad']"), "ac ad bc bd ca cb da db");
        assert_eq!(cut_pairs("[[cuts]]\nfrom = ['a']\none_way = true"), "ab ac ad");
        assert_eq!(cut_pairs("[[cuts]]\nto = ['a']\none_way = true"), "ba ca da");
        assert_eq!(
            cut_pairs("cuts = [{from = ['fra'], to = ['sin']}, {from = ['a'], to = ['b']}]"),
            "ab ba cd dc"
        );
        assert_eq!(
            cut_pairs("cuts = [{from = ['fra'], one_way = true}]\nplaces.d = 'fra'"),
            "ca cb da db"
        );
    }

    #[test]
    fn a_file_saved_on_windows_reads_like_a_clean_one() {
        let file = LinksFile::parse("\u{feff}# lossy\r\nloss_percent = 1\r\n").unwrap();
        assert_eq!(file, LinksFile { loss_percent: 1.0, ..LinksFile::default() });
        assert_eq!(LinksFile::parse(&file.to_toml().unwrap()).unwrap(), file);
    }

    #[test]
    fn a_bad_value_is_refused_by_name() {
        for (text, cause) in [
            ("loss_percent = 101", "loss_percent"),
            ("jitter_ms = nan", "jitter_ms"),
            ("wan_mbit = -1", "wan_mbit"),
            ("los_percent = 1", "los_percent"),
            ("[[cuts]]", "a cut needs names"),
            ("[[bottlenecks]]", "a bottleneck needs"),
            ("bottlenecks = [{at = 'fra', queue_ms = -1}]", "queue_ms"),
            ("bottlenecks = [{at = 'fra', mbit = 0.01}]", "mbit"),
            ("bottlenecks = [{at = 'fra'}, {at = 'fra'}]", "fra has two"),
        ] {
            let error = LinksFile::parse(text).unwrap_err().to_string();
            assert!(error.contains(cause), "{text}: {error}");
        }
    }
}
