# The archive could use neither a bucket with Object Lock nor the container image

- **Found by:** a model that reviewed the use of libraries.
- **How it showed:** By reading: such a bucket refuses a write without a checksum. With an empty trust store, as in the image, the client did not start.
- **Cause:** No checksum was configured, and the image had no root certificates.
- **Fix:** Every write has a SHA-256 checksum, and the image installs `ca-certificates`.
- **Test:** `each_write_has_a_checksum_and_fits_into_one_request`. No bucket with Object Lock was tried, and no image was built.
- **Cost:** One more hash of each object.
