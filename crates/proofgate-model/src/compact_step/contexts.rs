//! The context of each coordinate, which selects its bins and its probability table.
//!
//! The rows and the columns of a matrix differ widely in scale. The step states the scale of each as
//! a *class*, and coordinates of one scale share a table.

use std::ops::Range;

use rayon::prelude::*;

use crate::Model;
use crate::layout::Entry;
use crate::step_source::{RANGE_LENGTH, list_trained_tensors};

pub(super) const CONTEXT_COUNT: usize = 128;

/// The contexts from this one on are those of tensors that are never rounded.
pub(super) const FIRST_LOSSLESS_CONTEXT: u8 = 64;

pub(super) const MAX_LOSSLESS_TENSOR_LENGTH: usize = 65_536;

/// With fewer rows or columns, their classes would cost more than they save.
const MIN_MATRIX_SIDE: usize = 64;

/// Every other tensor is cut into rows of this length.
const DEFAULT_ROW_LENGTH: usize = 256;

/// A trained tensor, viewed as rows.
struct Grid {
    coordinates: Range<usize>,
    row_length: usize,
    is_matrix: bool,
    /// The classes of the rows and, for a matrix, those of the columns and of the whole.
    classes: Range<usize>,
}

/// The trained tensors of a model, in the order of the flat vector.
pub(super) struct Grids(Vec<Grid>);

impl Grids {
    pub fn new(model: &Model) -> Self {
        let mut class_end = 0;
        let create_grid = |(entry, coordinates): (&Entry, Range<usize>)| {
            let row_count = entry.shape.first().copied().unwrap_or(1);
            let column_count = coordinates.len() / row_count;
            let is_matrix = row_count.min(column_count) >= MIN_MATRIX_SIDE;
            let (row_length, class_count) = match is_matrix {
                true => (column_count, row_count + column_count + 1),
                false => (
                    DEFAULT_ROW_LENGTH,
                    coordinates.len().div_ceil(DEFAULT_ROW_LENGTH),
                ),
            };
            class_end += class_count;
            Grid {
                coordinates,
                row_length,
                is_matrix,
                classes: class_end - class_count..class_end,
            }
        };
        let tensors = list_trained_tensors(model);
        Self(
            (tensors
                .filter(|(_, range)| !range.is_empty())
                .map(create_grid))
            .collect(),
        )
    }

    pub fn count_classes(&self) -> usize {
        self.0.last().map_or(0, |grid| grid.classes.end)
    }

    pub fn get_max_length(&self) -> usize {
        (self.0.iter().map(|grid| grid.coordinates.len()).max()).unwrap_or(0)
    }

    pub fn compute_classes(&self, sums: &[i32]) -> Vec<u8> {
        let classify = |grid: &Grid| grid.compute_classes(&sums[grid.coordinates.clone()]);
        self.0.par_iter().flat_map_iter(classify).collect()
    }

    /// Returns the context of each of `coordinates`. `classes` has [`Self::count_classes`] elements.
    pub fn list_contexts(&self, classes: &[u8], coordinates: Range<usize>) -> Vec<u8> {
        let mut contexts = Vec::with_capacity(coordinates.len());
        let first = (self.0).partition_point(|grid| grid.coordinates.end <= coordinates.start);
        for grid in &self.0[first..] {
            if grid.coordinates.start >= coordinates.end {
                break;
            }
            let (start, classes) = (grid.coordinates.start, &classes[grid.classes.clone()]);
            let end = coordinates.end.min(grid.coordinates.end) - start;
            let mut offset = coordinates.start.saturating_sub(start);
            let base = FIRST_LOSSLESS_CONTEXT * u8::from(grid.is_lossless());
            let to_context = |class: i16| base + class.clamp(0, 63) as u8;
            while offset < end {
                let (row, column) = (offset / grid.row_length, offset % grid.row_length);
                let length = (grid.row_length - column).min(end - offset);
                let row_class = i16::from(classes[row]);
                if grid.is_matrix {
                    let columns = &classes[classes.len() - 1 - grid.row_length + column..];
                    let shift = row_class - i16::from(classes[classes.len() - 1]);
                    let columns = columns[..length].iter();
                    contexts.extend(columns.map(|&class| to_context(i16::from(class) + shift)));
                } else {
                    contexts.extend(std::iter::repeat_n(to_context(row_class), length));
                }
                offset += length;
            }
        }
        contexts
    }
}

impl Grid {
    fn is_lossless(&self) -> bool {
        self.coordinates.len() <= MAX_LOSSLESS_TENSOR_LENGTH
    }

    fn compute_classes(&self, sums: &[i32]) -> Vec<u8> {
        let column_count = self.row_length * usize::from(self.is_matrix);
        let get_magnitude = |sum: &i32| u64::from(sum.unsigned_abs());
        let sum_rows = |rows: &[i32]| {
            let mut column_totals = vec![0; column_count];
            let classify_row = |row: &[i32]| {
                for (total, sum) in column_totals.iter_mut().zip(row) {
                    *total += get_magnitude(sum);
                }
                compute_class(row.iter().map(get_magnitude).sum(), row.len())
            };
            let classes = Vec::from_iter(rows.chunks(self.row_length).map(classify_row));
            (classes, column_totals)
        };
        let task_length = RANGE_LENGTH.next_multiple_of(MIN_MATRIX_SIDE * self.row_length);
        let parts: Vec<_> = sums.par_chunks(task_length).map(sum_rows).collect();
        let (mut classes, mut column_totals) = (Vec::new(), vec![0; column_count]);
        for (row_classes, totals) in parts {
            classes.extend(row_classes);
            (column_totals.iter_mut().zip(totals)).for_each(|(total, part)| *total += part);
        }
        if self.is_matrix {
            let row_count = classes.len();
            classes.extend(column_totals.iter().map(|&it| compute_class(it, row_count)));
            classes.push(compute_class(column_totals.iter().sum(), sums.len()));
        }
        classes
    }
}

/// Returns about twice the logarithm of the mean of `count` magnitudes that add up to `total`.
fn compute_class(total: u64, count: usize) -> u8 {
    (1 + total / count as u64).pow(2).ilog2() as u8 + 1
}
