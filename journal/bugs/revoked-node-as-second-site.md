# A revoked node counted as a fold's second site

- **Found by:** a review by a model.
- **How it showed:** By reading, a lying leader with the key of another site's revoked node could get receipts for a false sum.
- **Cause:** The adders' sites came from the registry, which keeps revoked nodes.
- **Fix:** A coordinator refuses a plan with a revoked adder, before its work and again before it signs.
- **Tests:** `revoked_node_is_no_second_site`.
- **Cost:** A running fold is repeated if one of its adders is revoked.
