# The real round on separate machines

`docs/sizing.md` has the machines and the method. "Before" is `f1ca68e`: the service of release 0.1 with the new simulator. "After" is `d929460` plus the pacing and the larger probes
of `5a305b6`, unless a row says otherwise. Two sets of 36 machines ran at the same time. Each figure is the turnaround of one run, in seconds.

| Conditions | Before | After | Floor | Target | Met |
|---|---|---|---|---|---|
| LAN | 6.5, 6.9, 7.1 | 5.0, 5.1, 5.3 | 3.4 on other machines | 3.5 | **No** |
| Banks 80 ms away | 14.5, 15.7, 17.4 | 5.1, 5.6, 5.7, 6.1 | 7.5; 4.75 on other machines | 5.5 | **One run of four** |
| The same, receipt p99 | 6.0 to 7.0 | 1.0 to 1.3 | 2.5 | 2 | Yes |
| The same, 13 banks die | | 7.5, 8.3, 8.4 | | No slower | See below |
| The leader, 4 ingest nodes and a verifier killed | 45.1 | 10.3, 11.4 | | 10 | **No** |
| The next round | 14.3 | 6.7, 7.9 | | 7 | **One run of two** |
| `wide_area.toml` | 28.2 on other machines | 8.1, 10.7, 11.4 | 6.8 | 7 | **No** |
| `wide_area_site_loss.toml` | | 8.2, 8.4, 8.6; 11.0 at `d4dfa69` | | 11 | Yes |
| LAN, compact step of 4 bits | | 1.7, 1.9, 2.1 | | 2 | **Two runs of three** |
| `wide_area.toml`, compact step | | 4.3, 4.3 | | 5 | Yes |
| Four 8-core machines with all roles, at `d4dfa69` | 53 with three of 4 cores | 27; over 40 | Not measured | 12 | **No** |

The first three rows alternated, and so did the first run with kills.

## What the figures do and do not show

- **One bank machine can set the 99th percentile.** It holds 6% of the banks, and whichever machine has CPU time stolen at that moment is seconds late. Three were
  replaced during the runs for that reason, and others then took their place. A quieter set of machines gave 4.8 s at 80 ms and 8.0 s for `wide_area.toml` at `eee2013`, one run each, with a floor of 6.3 s.
- **Pacing against none,** alternating on the same machines at 80 ms: 5.1 and 5.6 s against 6.0 and 5.9 s. A slower start with a 12% loss threshold gave 5.2 and 8.4 s.
- **The 13 banks** die at their ordinary send times, because a workload cannot choose the moment. The last one began to send 1.4 s before the deadline, so the round waited out its 3 s of
  silence. Banks that die earlier cost nothing: `wide_area.toml` has nine, and its publication follows the last honest receipt by 0.3 to 0.5 s.
- **`d4dfa69`** doubles the permitted silence after a failure of the service, because honest banks were refused without that. A lost site with dead uploads now publishes after 5.8 s instead of 3.1 to 3.6 s.
  A sign of life from a bank that is failing over would win that time back.
- **The 7.9 s** of the round after the kills includes 2.3 s by which round time fell behind during the previous delivery. With two of three coordinators left, pacing did not keep Raft's packets flowing.
- **Service CPU per round,** with the kernel's share of the tunnels, at 80 ms: 787 s before and 699 s after. Verifiers fell from 245 to 137 s, coordinators rose from 161 to 195 s, and ingest nodes stayed at 370 to 380 s.

## Discarded and incomplete runs

- The first runs ended the banks' processes before they had written their histories. The parts that remained showed 8.2 s for `wide_area.toml` and 5.6 s at 80 ms.
- A bank machine was lost during the second pair of runs with kills. They published after 36.2 s (before) and 3.1 s (after).
- The floor on the LAN took 11.4 s on these machines, because some uploads took 10 s. It assigns banks to servers blindly, so it is no bound there.
- In one round after a site's loss, a simulated bank started 1.3 s behind its schedule and was refused as `late`.
- With 350 ms between the sites, the run ended before 490 banks had read the model, and an ingest machine was lost at some time in it. We did not find out what limits the throughput there.
