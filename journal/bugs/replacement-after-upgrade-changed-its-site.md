# After an upgrade from 0.1, one replacement made every snapshot invalid

- **Found by** a model tester.
- **Symptom.** No coordinator could catch up from a snapshot, and the honest leader was accused. An eviction moved the replacement to a site of its own, and missed its verifiers.
- **Cause.** The replay of the upgrade's order registered the members of all committees, later ones too, each at the site with its own id. The log gave a replacement its predecessor's site.
- **Fix.** The replay leaves out the newcomers that orders name after the latest eviction. Those before it stay in, since 0.3 has signed that result in its restarts; an eviction now pins their sites first.
- **Test.** `a_replacement_keeps_its_site_in_a_cluster_of_version_1`.
- **Cost.** Not measured.
