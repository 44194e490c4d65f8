#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| _ = proofgate_fuzz::check_message(input));
