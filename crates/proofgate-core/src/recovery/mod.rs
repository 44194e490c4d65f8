//! What a coordinator may conclude from its own files, which a crash can leave behind its promises.

mod fold_retention;

pub use fold_retention::{FoldRetention, StoredFold};
