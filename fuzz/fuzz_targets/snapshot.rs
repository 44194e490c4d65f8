#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    proofgate_fuzz::check_snapshot(input);
});
