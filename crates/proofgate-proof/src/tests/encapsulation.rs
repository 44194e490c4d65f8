//! The export-only HPKE against the `hpke` crate.

use hpke::aead::ExportOnlyAead;
use hpke::kdf::HkdfSha256;
use hpke::kem::X25519HkdfSha256 as Kem;
use hpke::{Deserializable, OpModeR, OpModeS, Serializable};

use crate::SecretKey;
use crate::primitives::encapsulation::{EXPORT_CONTEXT, decapsulate_secret, encapsulate_secret};
use crate::primitives::stream::StreamKey;

#[test]
fn encapsulation_equals_that_of_the_hpke_crate() {
    for info_len in 0..100 {
        let (key, randomness) = (SecretKey::generate(), StreamKey::generate());
        let (recipient, info) = (key.get_public_key(), vec![7; info_len]);
        let (expected, sender) = hpke::setup_sender_with_rng::<ExportOnlyAead, HkdfSha256, Kem>(
            &OpModeS::Base,
            &Deserializable::from_bytes(&recipient).unwrap(),
            &info,
            &mut randomness.open_stream(),
        )
        .unwrap();
        let mut expected_secret = [0; 32];
        sender.export(EXPORT_CONTEXT, &mut expected_secret).unwrap();
        let (encapsulation, secret) =
            encapsulate_secret(&recipient, &info, &mut randomness.open_stream()).unwrap();
        assert_eq!(encapsulation[..], expected.to_bytes()[..]);
        assert_eq!(*secret, expected_secret);
    }
}

#[test]
fn decapsulation_equals_that_of_the_hpke_crate_on_any_bytes() {
    let key = SecretKey::generate();
    // The low-order points 0, 1, -1, p and p + 1, with and without the ignored top bit.
    let mut encapsulations = vec![[0; 32], std::array::from_fn(|index| u8::from(index == 0))];
    for low_byte in [0xec, 0xed, 0xee, 0xef] {
        for high_byte in [0x7f, 0xff] {
            let mut bytes = [0xff; 32];
            (bytes[0], bytes[31]) = (low_byte, high_byte);
            encapsulations.push(bytes);
        }
    }
    encapsulations.extend((0..100).map(|_| rand::random::<[u8; 32]>()));
    let mut rejected_count = 0;
    for encapsulation in encapsulations {
        let receiver = hpke::setup_receiver::<ExportOnlyAead, HkdfSha256, Kem>(
            &OpModeR::Base,
            &Deserializable::from_bytes(&*key.to_bytes()).unwrap(),
            &Deserializable::from_bytes(&encapsulation).unwrap(),
            b"info",
        );
        let expected = receiver.ok().map(|receiver| {
            let mut secret = [0; 32];
            receiver.export(EXPORT_CONTEXT, &mut secret).unwrap();
            secret
        });
        rejected_count += usize::from(expected.is_none());
        let actual = decapsulate_secret(&key, &encapsulation, b"info");
        assert_eq!(actual.as_deref(), expected.as_ref());
    }
    assert_eq!(rejected_count, 8);
}
