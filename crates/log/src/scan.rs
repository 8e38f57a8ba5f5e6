//! Reading the segments at start: builds the index, and tells a torn tail from damage.

use std::io;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use crate::format::{self, RECORD_HEADER, RecordHeader, SEGMENT_HEADER};
use crate::index::Part;
use crate::mark::Mark;
use crate::parity::Parity;
use crate::segment::{self, Segment};
use crate::{Error, Position};

const WINDOW: usize = 256 << 10;
/// The least that a disk writes or loses whole.
const SECTOR: u64 = 512;

/// What opening the log found wrong with it.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Findings {
    /// Whether a batch with holes, which nothing shows to have been synced, became a [`Cut`](crate::Cut).
    pub torn: bool,
    /// Places where synced records no longer read back. Those records count as gone.
    pub damage: Vec<Position>,
}

pub struct Scanned {
    pub parts: Vec<Part>,
    pub findings: Findings,
    /// The offset of the last batch in the last segment. Its sync may never have finished.
    pub last_batch: u64,
    /// Where the last segment's bytes end, torn ones included.
    pub written_to: u64,
}

/// Scans the segments in `dir`, or returns `None` if there are none.
pub fn scan(dir: &Path) -> Result<Option<Scanned>, Error> {
    let starts = match segment::list(dir) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        other => other?,
    };
    let Some(&newest) = starts.last() else { return Ok(None) };
    let mark = Mark::read(dir);
    let mut headers = starts.iter().rev().map(|&start| Segment::open(dir, start));
    let log_id = match headers.find(|header| !matches!(header, Err(Error::Damaged(_)))) {
        Some(segment) => segment?.log_id,
        None => mark.ok_or(Error::Damaged(newest))?.log_id,
    };
    let open = |start| match Segment::open(dir, start) {
        Err(Error::Damaged(_)) => Ok(Segment::open_as(dir, start, log_id)?),
        other => other,
    };
    let (mut parts, mut findings) = (Vec::new(), Findings::default());
    for pair in starts.windows(2) {
        let segment = open(pair[0])?;
        if segment.log_id == log_id {
            parts.push(scan_closed(segment, pair[1] - pair[0], &mut findings)?);
        } else {
            // Replay must not step over the hole, so what came before it is let go as well.
            findings.damage.push(pair[0]);
            parts.clear();
        }
    }
    let mark = mark.filter(|mark| mark.log_id == log_id);
    let marked = mark.map_or(0, |mark| mark.synced.saturating_sub(newest));
    if marked > u32::MAX.into() {
        return Err(Error::Damaged(newest));
    }
    let (part, last_batch, written_to) =
        scan_newest(open(newest)?, marked, Mark::has_file(dir), &mut findings)?;
    parts.push(part);
    Ok(Some(Scanned { parts, findings, last_batch, written_to }))
}

/// A closed segment was synced up to where the next begins, so any gap in it is damage. Bodies
/// are checked when they are read.
fn scan_closed(segment: Segment, len: u64, findings: &mut Findings) -> io::Result<Part> {
    let segment = Arc::new(segment);
    let mut part = Part::new(segment.clone());
    let mut walk = Walk::new(&segment, false)?;
    while let Some((offset, header)) = walk.next()?.filter(|&(offset, _)| offset < len) {
        admit(&mut part, offset, &header, findings);
    }
    if part.len != len {
        findings.damage.push(part.end());
    }
    part.len = len;
    part.shrink();
    Ok(part)
}

/// The disk may have saved any subset of the last batch's blocks. So a gap is a torn write unless
/// the parity fills it, a later record or the mark says that the file had been synced past it, or one
/// bit explains it.
fn scan_newest(
    segment: Segment,
    marked: u64,
    expects_parity: bool,
    findings: &mut Findings,
) -> io::Result<(Part, u64, u64)> {
    let (parity, segment) = (Parity::mend(&segment)?, Arc::new(segment));
    let mut walk = Walk::new(&segment, true)?;
    if let Some(parity) = &parity {
        walk.ignore = parity.place();
    }
    let mut records = Vec::new();
    while let Some(record) = walk.next()? {
        records.push(record);
    }
    let last_batch = records.last().map_or(SEGMENT_HEADER, |(_, header)| header.synced.into());
    let (mut part, mut records) = (Part::new(segment.clone()), records.into_iter().peekable());
    let mut synced = last_batch.max(marked).max(parity.as_ref().map_or(0, |parity| parity.start));
    loop {
        while let Some((offset, header)) = records.next_if(|(at, _)| *at <= part.len.max(synced)) {
            admit(&mut part, offset, &header, findings);
        }
        match walk.end_of_flipped(part.len.max(synced))? {
            Some(end) => synced = end,
            None => break,
        }
    }
    // The file ends with its last batch, or goes on to that one's parity. So zeros there hide something.
    let is_erased = (synced..walk.file_len).contains(&part.len)
        && parity.map_or(expects_parity, |it| it.end != part.len);
    if part.len < synced {
        findings.damage.push(part.end());
        part.len = synced;
    }
    findings.torn = walk.written_to > part.len || is_erased;
    let written_to = walk.written_to.max(part.len);
    Ok((part, last_batch, written_to))
}

/// The offset of each record that matches its checksums.
pub fn whole_records(segment: &Segment) -> io::Result<Vec<u64>> {
    let mut walk = Walk::new(segment, true)?;
    std::iter::from_fn(|| walk.next().transpose()).map(|record| Ok(record?.0)).collect()
}

fn admit(part: &mut Part, offset: u64, header: &RecordHeader, findings: &mut Findings) {
    if offset != part.len {
        findings.damage.push(part.end());
    }
    part.add(header.id, offset as u32, header.payload_len);
    part.len = offset + header.record_len();
}

/// Finds each intact record of a segment, stepping over whatever lies between them.
struct Walk<'a> {
    segment: &'a Segment,
    check_bodies: bool,
    file_len: u64,
    offset: u64,
    window: Vec<u8>,
    window_at: u64,
    /// The end of the last byte seen that is not padding.
    written_to: u64,
    /// The parity's place, which counts as padding.
    ignore: Range<u64>,
}

impl<'a> Walk<'a> {
    fn new(segment: &'a Segment, check_bodies: bool) -> io::Result<Self> {
        let file_len = segment.file.metadata()?.len().min(u32::MAX.into());
        let (offset, window) = (SEGMENT_HEADER, Vec::new());
        Ok(Self {
            segment,
            check_bodies,
            file_len,
            offset,
            window,
            window_at: 0,
            written_to: 0,
            ignore: 0..0,
        })
    }

    fn next(&mut self) -> io::Result<Option<(u64, RecordHeader)>> {
        let (log_id, start) = (self.segment.log_id, self.segment.start);
        while self.offset < self.file_len {
            let offset = self.offset;
            let front = self.bytes(offset, RECORD_HEADER)?;
            let Some(header) = RecordHeader::decode(front, log_id, start + offset) else {
                if front.first().is_some_and(|&byte| byte != 0) && !self.ignore.contains(&offset) {
                    self.written_to = offset + 1;
                }
                self.offset += 1;
                continue;
            };
            self.offset += header.record_len();
            self.written_to = self.offset;
            if self.offset <= self.file_len && self.body_is_intact(offset, &header)? {
                return Ok(Some((offset, header)));
            }
        }
        Ok(None)
    }

    /// Where the record at `offset` ends, if it is whole but for one bit that no torn write explains.
    fn end_of_flipped(&mut self, offset: u64) -> io::Result<Option<u64>> {
        if offset + RECORD_HEADER as u64 > self.file_len {
            return Ok(None);
        }
        let (log_id, at) = (self.segment.log_id, self.segment.start + offset);
        let front = self.bytes(offset, RECORD_HEADER)?.to_vec();
        let with_flip = |bit: usize| {
            let mut front = front.clone();
            front[bit / 8] ^= 1 << (bit % 8);
            Some((RecordHeader::decode(&front, log_id, at)?, Some(offset + bit as u64 / 8)))
        };
        let intact = RecordHeader::decode(&front, log_id, at).map(|header| (header, None));
        let found = intact.or_else(|| (0..8 * front.len()).find_map(with_flip));
        let found = found.filter(|(header, _)| offset + header.record_len() <= self.file_len);
        let Some((header, in_header)) = found else { return Ok(None) };
        let end = offset + header.record_len();
        let flipped = match in_header {
            Some(byte) => self.body_is_intact(offset, &header)?.then_some(byte),
            // In a longer body some bit would too often fit by chance.
            None if header.body_len() <= WINDOW => {
                let body = self.bytes(offset + RECORD_HEADER as u64, header.body_len())?;
                format::flipped_bit(body, header.body_crc).map(|bit| end - 1 - bit as u64 / 8)
            }
            None => None,
        };
        let Some(byte) = flipped else { return Ok(None) };
        // What was never written reads as zeros, and may have held just that bit.
        let sector = byte - byte % SECTOR;
        let is_unwritten = self.is_zero(sector.max(offset)..end.min(sector + SECTOR))?
            || self.is_zero(byte..end)?;
        Ok((!is_unwritten).then_some(end))
    }

    /// It looks at no more than a window.
    fn is_zero(&mut self, range: Range<u64>) -> io::Result<bool> {
        let len = WINDOW.min((range.end - range.start) as usize);
        Ok(self.bytes(range.start, len)?.iter().all(|byte| *byte == 0))
    }

    fn body_is_intact(&mut self, offset: u64, header: &RecordHeader) -> io::Result<bool> {
        if !self.check_bodies {
            return Ok(true);
        }
        let mut hasher = crc32fast::Hasher::new();
        let end = offset + header.record_len();
        for at in (offset + RECORD_HEADER as u64..end).step_by(WINDOW) {
            hasher.update(self.bytes(at, WINDOW.min((end - at) as usize))?);
        }
        Ok(hasher.finalize() == header.body_crc)
    }

    /// Up to `len` bytes at `offset`: fewer only at the end of the file.
    fn bytes(&mut self, offset: u64, len: usize) -> io::Result<&[u8]> {
        let wanted_end = (offset + len as u64).min(self.file_len);
        if offset < self.window_at || wanted_end > self.window_at + self.window.len() as u64 {
            self.window.resize(WINDOW, 0);
            let got = segment::read_up_to(&self.segment.file, &mut self.window, offset)?;
            self.window.truncate(got);
            self.window_at = offset;
        }
        let rest = &self.window[(offset - self.window_at) as usize..];
        Ok(&rest[..len.min(rest.len())])
    }
}
