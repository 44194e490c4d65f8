//! Builds valid messages from the `.proto` files alone, without the generated code.

use std::{path::Path, sync::LazyLock};

use proofgate_core::{decision::*, signer::*, state::*, *};
use proofgate_model::RoundReport;
use proofgate_proof::{MaskClaim, Projection};
use prost::Message as _;
use prost_reflect::{
    DescriptorPool, DynamicMessage, FieldDescriptor, FileDescriptor, Kind, MessageDescriptor,
    MethodDescriptor, Value,
};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use serde::{Serialize, de::DeserializeOwned};

pub static DESCRIPTORS: LazyLock<DescriptorPool> = LazyLock::new(|| {
    let crates = Path::new(env!("CARGO_MANIFEST_DIR")).join("..");
    let directories =
        ["core", "proto", "node"].map(|name| crates.join(format!("proofgate-{name}/proto")));
    let mut compiler = protox::Compiler::new(directories).unwrap();
    let files = ["bank.proto", "operator.proto", "node.proto"];
    compiler
        .include_source_info(true)
        .open_files(files)
        .unwrap();
    compiler.descriptor_pool()
});

pub fn list_methods() -> Vec<MethodDescriptor> {
    let services = DESCRIPTORS.services();
    Vec::from_iter(services.flat_map(|service| Vec::from_iter(service.methods())))
}

pub fn format_path(method: &MethodDescriptor) -> String {
    format!("/{}/{}", method.parent_service().full_name(), method.name())
}

/// Returns a request and a response of `method`. Each field is set, and each `oneof` is random.
pub fn create_samples(method: &MethodDescriptor, seed: u64) -> [Vec<u8>; 2] {
    let mut sampler = Sampler {
        rng: StdRng::seed_from_u64(seed),
        number: 1 + seed as u32 % 200,
    };
    let response_type = find_type_comment(&method.parent_file(), method.path());
    [(method.input(), None), (method.output(), response_type)]
        .map(|(message, comment)| sampler.create_message(message, &comment).encode_to_vec())
}

/// Returns the Rust type that follows a declaration as a comment.
fn find_type_comment(file: &FileDescriptor, path: &[i32]) -> Option<String> {
    let locations = &file
        .file_descriptor_proto()
        .source_code_info
        .as_ref()?
        .location;
    let location = locations.iter().find(|location| location.path == path)?;
    let comment = location.trailing_comments.as_ref()?.trim();
    (!comment.contains(' ')).then(|| comment.to_owned())
}

struct Sampler {
    rng: StdRng,
    /// The value of every integer, so that the voters of a membership are among its nodes.
    number: u32,
}

impl Sampler {
    fn create_message(
        &mut self,
        descriptor: MessageDescriptor,
        bytes_type: &Option<String>,
    ) -> DynamicMessage {
        let mut fields = Vec::from_iter(descriptor.fields());
        if descriptor.oneofs().any(|oneof| !oneof.is_synthetic()) {
            fields = vec![fields.swap_remove(self.rng.random_range(..fields.len()))];
        }
        let mut message = DynamicMessage::new(descriptor);
        for field in fields {
            let value = match (self.create_value(&field, bytes_type), field.is_list()) {
                (limit @ Value::F64(_), true) => Value::List(vec![limit; 2]),
                (value, true) => Value::List(vec![value]),
                (value, false) => value,
            };
            message.set_field(&field, value);
        }
        message
    }

    fn create_value(&mut self, field: &FieldDescriptor, bytes_type: &Option<String>) -> Value {
        match field.kind() {
            Kind::Message(message) => Value::Message(self.create_message(message, &None)),
            Kind::Enum(values) => {
                Value::EnumNumber(self.rng.random_range(1..values.values().len() as i32))
            }
            Kind::Bool => Value::Bool(true),
            Kind::Uint32 => Value::U32(self.number),
            Kind::Uint64 => Value::U64(self.number.into()),
            Kind::Double => Value::F64(self.rng.random()),
            Kind::String => Value::String(field.name().into()),
            Kind::Bytes => {
                let comment = find_type_comment(&field.parent_file(), field.path());
                let bytes = match comment.as_ref().or(bytes_type.as_ref()) {
                    Some(name) => create_canonical(name, &mut self.rng),
                    None if field.name().ends_with("signature") => vec![self.rng.random(); 64],
                    None => vec![self.rng.random(); 32],
                };
                Value::Bytes(bytes.into())
            }
            kind => panic!("add a sample of {kind:?}"),
        }
    }
}

fn create_canonical(name: &str, rng: &mut StdRng) -> Vec<u8> {
    macro_rules! select_type {
        ($($type:ty),+) => {$(
            if name == stringify!($type) {
                return draw_encoding::<$type>(rng);
            }
        )+};
    }
    select_type! {
        AbortReason, Acceptance, Announcement, Certificate, Charter, CheckpointPolicy, Committee, Eviction, MaskClaim,
        Member, ModelState, Projection, Refusal, ReleaseKey, RoundReport, Seal, Vec<v1::Command>,
        Approvals, Grant, NamedTask, SignedProposal, BankSizes, BankSigned<Commitment>, BankSigned<Header>,
        Endorsed<AcceptanceBatch>, Endorsed<Announcement>, Endorsed<Certificate>,
        Endorsed<CheckedFold>, Endorsed<Committee>, Endorsed<Seal>, Signed<CheckedFold>,
        Signed<AcceptanceBatch>, Signed<Announcement>, Signed<BodyReports>, Signed<Certificate>, Signed<Charter>, Signed<ClaimChecks>,
        Signed<Attestation>, Signed<Committee>, Signed<Eviction>, Signed<FrozenRecord>, Signed<Order>, Signed<Readiness>,
        Signed<PromotionRecord>, Signed<RefusalNotice>, Signed<RestartOrder>, Signed<Seal>, Signed<SubsetKey>, Signed<SuccessorVote>, Signed<Verdicts>
    }
    panic!("add {name} to create_canonical in samples.rs")
}

/// Random bytes decode only if most are valid tags, short lengths or the length of a signature.
fn draw_encoding<T: Serialize + DeserializeOwned>(rng: &mut StdRng) -> Vec<u8> {
    loop {
        let bytes = Vec::from_iter((0..600).map(|_| [0, 0, 1, 2, 64][rng.random_range(..5usize)]));
        if let Ok((value, _)) = postcard::take_from_bytes::<T>(&bytes) {
            return encoding::encode(&value);
        }
    }
}
