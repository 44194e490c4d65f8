# Release 0.3 misread version 3 of the rules

- **Found by** a model's review of the formats, and shown with the binary of 0.3.
- **Symptom.** A coordinator that was left on 0.3 refused `configure` with `version = 3` when it applied the entry, continued with a different state, and accused the honest leader with
  `invalid_command`. `audit verify` of 0.3 said of an intact bundle that "the plan of the announcement does not follow from the operators' chain".
- **Cause.** Settings of version 3 have the encoding of version 2, so nothing failed to decode.
- **Fix.** Every order is logged as `Command::OperateV2`, which 0.3 cannot decode. A bundle that 0.3 cannot audit has format version 4.
- **Tests.** `every_order_is_logged_in_a_field_that_earlier_releases_refuse`, `a_bundle_has_the_version_of_the_earliest_release_that_reads_its_orders`.
- **Cost.** Release 0.3 cannot read the log after any new order.
