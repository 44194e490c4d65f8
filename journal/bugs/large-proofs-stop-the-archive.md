# Proofs above S3's limit for one request stopped all archiving

- **Found by:** a model that reviewed the use of libraries.
- **How it showed:** After `EntityTooLarge`, the bucket got no certificate and no order.
- **Cause:** A round's proofs were one `PUT`, which S3 limits to 5 GiB, and any failed write ended the update.
- **Fix:** An object above 1 GiB is sent in parts, so the format stays. An object that the store refuses is a gap, and the update goes on.
- **Test:** `each_write_has_a_checksum_and_fits_into_one_request`, with parts of 4 bytes, and `followers::object_that_the_store_refuses_is_a_gap_and_stops_no_other`.
- **Cost:** A write in parts has no condition, so two writers may both write the same bytes.
