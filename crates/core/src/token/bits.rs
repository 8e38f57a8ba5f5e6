//! Numbers packed bit by bit, lowest bit first, in fixed widths or in exponential Golomb codes.

#[derive(Default)]
pub struct BitWriter {
    bytes: Vec<u8>,
    pending: u128,
    count: u32,
}

impl BitWriter {
    /// Writes the low `width` bits of `number`, at most 64.
    pub fn fixed(&mut self, number: u64, width: u32) {
        self.pending |= (u128::from(number) & ((1 << width) - 1)) << self.count;
        self.count += width;
        if self.count >= u64::BITS {
            self.bytes.extend((self.pending as u64).to_le_bytes());
            (self.pending, self.count) = (self.pending >> u64::BITS, self.count - u64::BITS);
        }
    }

    /// Writes any number, in few bits if it has about `order` of them.
    pub fn golomb(&mut self, number: u64, order: u32) {
        let biased = u128::from(number) + (1 << order);
        let width = biased.ilog2();
        self.fixed(0, width - order);
        self.fixed(1, 1);
        self.fixed(biased as u64, width);
    }

    pub fn finish(mut self) -> Vec<u8> {
        self.bytes.extend(&self.pending.to_le_bytes()[..self.count.div_ceil(8) as usize]);
        self.bytes
    }
}

pub struct BitReader<'a> {
    bytes: &'a [u8],
    pending: u128,
    count: u32,
}

impl<'a> BitReader<'a> {
    pub fn new(bytes: &'a [u8]) -> Self {
        Self { bytes, pending: 0, count: 0 }
    }

    pub fn fixed(&mut self, width: u32) -> Option<u64> {
        while self.count < width {
            self.pending |= u128::from(*self.bytes.split_off_first()?) << self.count;
            self.count += 8;
        }
        let number = self.pending & ((1 << width) - 1);
        (self.pending, self.count) = (self.pending >> width, self.count - width);
        Some(number as u64)
    }

    pub fn golomb(&mut self, order: u32) -> Option<u64> {
        let mut width = order;
        while self.fixed(1)? == 0 {
            width = Some(width + 1).filter(|width| *width <= u64::BITS)?;
        }
        ((1 << width | u128::from(self.fixed(width)?)) - (1 << order)).try_into().ok()
    }

    /// Whether only the zeros that fill the last byte are left.
    pub fn is_finished(&self) -> bool {
        self.bytes.is_empty() && self.pending == 0
    }
}
