//! The search for plain updates in files.

use bitpacking::{BitPacker, BitPacker8x};
use proofgate_checker::*;

use crate::generator::{KINDS, describe_standard_update};

fn scan_bytes(updates: &[Update], bytes: &[u8]) -> Scan {
    let directory = tempfile::tempdir().unwrap();
    std::fs::create_dir(directory.path().join("bodies")).unwrap();
    std::fs::write(directory.path().join("bodies/1"), bytes).unwrap();
    let targets: Vec<_> = (0..)
        .zip(updates)
        .map(|(bank, update)| ScanTarget {
            round: 1,
            bank,
            update: update.clone(),
            scale: 0.3,
        })
        .collect();
    let scan = Scanner::new(&targets)
        .unwrap()
        .scan_paths(&[directory.path().into(), directory.path().join("deleted")])
        .unwrap();
    assert_eq!(scan.byte_count, bytes.len() as u64);
    scan
}

fn encode_values(values: &[i32]) -> [Vec<u8>; 10] {
    let iterate = || values.iter().copied();
    [
        iterate()
            .flat_map(|value| (value as i16).to_le_bytes())
            .collect(),
        iterate()
            .flat_map(|value| (value as i16).to_be_bytes())
            .collect(),
        iterate().flat_map(i32::to_le_bytes).collect(),
        iterate().flat_map(i32::to_be_bytes).collect(),
        iterate()
            .flat_map(|value| i64::from(value).to_le_bytes())
            .collect(),
        iterate()
            .flat_map(|value| (value as f32).to_le_bytes())
            .collect(),
        iterate()
            .flat_map(|value| ((f64::from(value) * 0.3) as f32).to_le_bytes())
            .collect(),
        postcard::to_stdvec(values).unwrap(),
        serde_json::to_vec(values).unwrap(),
        format!("{values:?}").into_bytes(),
    ]
}

#[test]
fn finds_each_kind_of_update_in_each_encoding() {
    let eight_bit_bounds = Bounds {
        coordinate_bound: 127,
        squared_l2_bound: 64516,
    };
    for kind in KINDS {
        let standard = describe_standard_update(kind, 1);
        for descriptor in [
            standard,
            UpdateDescriptor {
                bounds: eight_bit_bounds,
                ..standard
            },
        ] {
            let updates = [describe_standard_update(kind, 0), descriptor].map(Update::Generated);
            let values = descriptor.generate().unwrap();
            let bytes =
                (descriptor != standard).then(|| values.iter().map(|value| *value as u8).collect());
            for (index, encoded) in encode_values(&values).into_iter().chain(bytes).enumerate() {
                let scan = scan_bytes(&updates, &[b"odd".as_slice(), &encoded].concat());
                let banks: Vec<_> = scan.leaks.iter().map(|leak| leak.bank).collect();
                assert_eq!(banks, [1], "encoding {index} of {descriptor:?}");
            }
        }
    }
}

#[test]
fn finds_an_update_that_is_packed_like_a_masked_one() {
    let is_prime = |number: &i32| (2..=number.isqrt()).all(|divisor| number % divisor != 0);
    for (kind, width) in KINDS.into_iter().cycle().zip(16..=31) {
        let modulus = (0..=i32::MAX >> (31 - width)).rfind(is_prime).unwrap();
        let descriptor = describe_standard_update(kind, 0);
        let residues = descriptor.generate().unwrap().into_iter();
        let residues = Vec::from_iter(residues.map(|value| value.rem_euclid(modulus) as u32));
        let mut bytes = vec![0; residues.len() * usize::from(width) / 8];
        for (block, output) in residues
            .chunks(256)
            .zip(bytes.chunks_mut(32 * usize::from(width)))
        {
            BitPacker8x::new().compress(block, output, width);
        }
        let scan = scan_bytes(&[Update::Generated(descriptor)], &bytes);
        assert_eq!(scan.leaks.len(), 1, "{kind:?} at {width} bits");
    }
}

#[test]
fn finds_an_update_across_a_chunk_boundary() {
    let descriptor = describe_standard_update(UpdateKind::Gaussian, 0);
    let offset = (1 << 20) - 5;
    let bytes = [
        vec![0xaa; offset],
        encode_values(&descriptor.generate().unwrap())[0].clone(),
    ]
    .concat();
    let leak = scan_bytes(&[Update::Generated(descriptor)], &bytes)
        .leaks
        .remove(0);
    assert_eq!(
        (leak.offset, leak.encoding.as_str()),
        (offset as u64, "i16_le")
    );
}

#[test]
fn skips_updates_that_unrelated_data_can_contain() {
    let mut single_coordinate = vec![0; 4096];
    single_coordinate[9] = 1;
    let regular = [
        vec![0; 4096],
        vec![7; 4096],
        (1..=4096).collect(),
        single_coordinate,
        vec![3, -1, 4],
        vec![],
    ];
    let bytes: Vec<u8> = regular
        .iter()
        .flat_map(|values| encode_values(values).concat())
        .collect();
    let scan = scan_bytes(&regular.map(Update::Literal), &bytes);
    assert_eq!(
        (
            scan.leaks,
            scan.searched_update_count,
            scan.skipped_update_count
        ),
        (vec![], 0, 6)
    );
}

#[test]
fn ignores_aggregates_and_other_updates_of_the_same_kind() {
    let bounds = Bounds {
        coordinate_bound: 1,
        squared_l2_bound: 4096,
    };
    for kind in KINDS {
        let describe = |bank| UpdateDescriptor {
            bounds,
            ..describe_standard_update(kind, bank)
        };
        let mut vectors: Vec<_> = (0..60)
            .map(|bank| describe(bank).generate().unwrap())
            .collect();
        let sum = (0..4096)
            .map(|index| vectors[..2].iter().map(|values| values[index]).sum())
            .collect();
        vectors.push(sum);
        let bytes: Vec<u8> = vectors[30..]
            .iter()
            .flat_map(|values| encode_values(values).concat())
            .collect();
        let updates: Vec<_> = (0..30).map(describe).map(Update::Generated).collect();
        let scan = scan_bytes(&updates, &bytes);
        assert_eq!(
            (scan.leaks, scan.searched_update_count),
            (vec![], 30),
            "{kind:?}"
        );
    }
}
