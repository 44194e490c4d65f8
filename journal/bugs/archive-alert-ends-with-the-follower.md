# The alert on the archive resolved when the follower died

- **Found by:** a model that reviewed the use of libraries.
- **How it showed:** `ProofgateArchiveBehind` fired, and resolved once the process had ended.
- **Cause:** It needed a series that only the follower exports.
- **Fix:** It takes the latest value of a day, or of 30 days while the target is scraped and down.
- **Test:** The instance `dead` in `deploy/monitoring/alerts.test.yaml`.
- **Cost:** A follower that moves to another address alerts under the old one for a day.
