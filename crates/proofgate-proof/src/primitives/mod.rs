//! Key streams, generators and key encapsulation, on top of the cryptographic libraries.

pub mod backend;
pub mod encapsulation;
pub mod generators;
#[cfg(target_arch = "x86_64")]
pub mod ifma;
pub mod keys;
pub mod points;
pub mod stream;
