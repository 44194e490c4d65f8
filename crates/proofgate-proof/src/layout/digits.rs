//! The decomposition of a coordinate into digits, each of which is looked up in a table.

/// `x + B = digit[0] + base * digit[1]`. The digits in the tables give exactly `0..=2B`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Digits {
    /// 1 or 2.
    pub count: usize,
    pub base: u32,
    /// The table of digit `k` is `0..table_lens[k]`.
    table_lens: [u32; 2],
}

impl Digits {
    /// Selects one digit if its table is no longer than the update, and two otherwise.
    pub fn new(dimension: usize, coordinate_bound: u16) -> Self {
        let value_count = 2 * u32::from(coordinate_bound) + 1;
        let (count, base) = if value_count as usize <= dimension {
            (1, value_count)
        } else {
            (2, value_count.isqrt())
        };
        let high_len = value_count / base;
        Self {
            count,
            base,
            table_lens: [value_count - base * (high_len - 1), high_len],
        }
    }

    pub fn get_table_lens(&self) -> &[u32] {
        &self.table_lens[..self.count]
    }

    /// Returns the index of the first entry of table `digit` in the concatenated tables.
    pub fn get_table_start(&self, digit: usize) -> usize {
        self.table_lens[..digit].iter().sum::<u32>() as usize
    }

    /// Returns the digits of `x + B`. With one digit, the second one is zero.
    pub fn decompose(&self, shifted: u32) -> [u32; 2] {
        if self.count == 1 {
            return [shifted, 0];
        }
        let high = (shifted / self.base).min(self.table_lens[1] - 1);
        [shifted - self.base * high, high]
    }
}
