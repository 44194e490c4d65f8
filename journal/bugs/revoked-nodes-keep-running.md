# A revoked ingest node or verifier kept running

- **Found by:** a model tester.
- **How it showed:** It raised `no_leader`, whose remedy is to bring back coordinators that were never down. By reading, an ingest node also kept its last list of keys, and so admitted a bank that was revoked later.
- **Cause:** Only coordinators asked why no leader answers.
- **Fix:** Every role exits once no leader answers it and two members deny it, with the same code. One hacked site cannot stop a node that way.
- **Test:** `departures::revoked_ingest_node_and_verifier_exit`. `membership` of the operations tests expected a 503 from such a node, and now expects its exit.
- **Cost:** A supervisor restarts it every few seconds until its service is disabled. It admits nobody meanwhile.
