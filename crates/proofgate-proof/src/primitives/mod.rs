//! Key streams, generators and key encapsulation, on top of the cryptographic libraries.

pub mod encapsulation;
pub mod generators;
pub mod keys;
pub mod stream;
