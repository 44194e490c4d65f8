//! Generates the messages of `proto/` and their conversions.

fn main() -> anyhow::Result<()> {
    proofgate_codegen::compile_protos()
}
