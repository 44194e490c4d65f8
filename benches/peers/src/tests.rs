//! Checks that each circuit enforces the statement that the README attributes to it.

use crate::SYSTEMS;
use crate::measurement::check_verifier;
use crate::system::{COORDINATE_BOUND, Statement, System};

fn is_accepted(system: &dyn System, witness: &[i32]) -> bool {
    system
        .prove(witness)
        .and_then(|proof| system.verify(&proof))
        .is_ok()
}

#[test]
fn accepts_valid_proofs_and_rejects_tampered_proofs() {
    for statement in [1, 300].map(Statement::new) {
        for (name, _, create_system) in SYSTEMS {
            let system = create_system(statement).expect(name);
            let proof = system.prove(&statement.sample_witness()).expect(name);
            check_verifier(&*system, &proof).expect(name);
        }
    }
}

#[test]
fn enforces_the_coordinate_bound() {
    for &(name, _, create_system) in SYSTEMS {
        let system = create_system(Statement::new(4)).expect(name);
        for sign in [1, -1] {
            let limit = sign * COORDINATE_BOUND;
            assert!(is_accepted(&*system, &[0, 0, 0, limit]), "{name}: {limit}");
            // A 16-bit range proof covers 2^16 values, one more than [-B, B].
            let excess = if (name, sign) == ("bulletproofs-plus", 1) {
                2
            } else {
                sign
            };
            let value = limit + excess;
            assert!(!is_accepted(&*system, &[0, 0, 0, value]), "{name}: {value}");
        }
    }
}

#[test]
fn enforces_the_squared_norm_bound() {
    let statement = Statement {
        dimension: 3,
        squared_norm_bound: 25_000_000,
    };
    for &(name, _, create_system) in SYSTEMS {
        let system = create_system(statement).expect(name);
        let is_range_only = matches!(name, "bulletproofs-plus" | "prio3");
        assert!(is_accepted(&*system, &[3000, 0, -4000]), "{name}");
        assert_eq!(
            is_accepted(&*system, &[3000, 1, -4000]),
            is_range_only,
            "{name}"
        );
    }
}
