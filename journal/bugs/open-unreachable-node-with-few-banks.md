# Open: with few banks, a node that no bank reaches may raise no alarm

- **Found by:** a model tester.
- **How it shows:** Three ingest nodes were firewalled from all banks. With 5 to 7 banks, `unreachable_from_banks` omitted one or two of them, and with 3 banks all. With 12 it named all three. No bank was refused.
- **Cause:** Each node counts only the banks that upload to it, and needs three in one round.
- **Rejected:** A lower threshold: one bank could then accuse any node.
- **What a fix needs:** A field in the heartbeat, so that the leader counts. Not built.
- **Test:** `known_issue_banks_that_upload_to_different_nodes_report_an_unreachable_one`.
