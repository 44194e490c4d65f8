# Two cut links between sites stalled every round for minutes

- **Found by:** a model tester. With the links 1-2 and 3-4 cut, the certificate came 60 to 156 s after the deadline in every round, and healthy ingest nodes were ejected. One cut link cost 7 s.
  With one coordinator down and a second behind a firewall that dropped its calls to the ingest nodes, a round took 271 s.
- **Cause:** A fold needs a majority of coordinators that each read the sums of two sites. Calls to coordinators were relayed, but those to ingest nodes were not, so no plan with ingest adders had a majority.
  The scheduler judges nodes, not links, and found a plan with coordinators as adders only by chance.
- **Fix:** A coordinator reaches an ingest node through [relays](../../docs/elections.md#cut-links) too.
- **Test:** `bodies_are_folded_at_their_holders_although_two_links_between_sites_are_cut`. `relay_connects_only_coordinators_to_an_address_at_which_the_named_ingest_node_authenticates` covers the guard.

## Options

| Option | Verdict |
|---|---|
| Record failed links in the scheduler | Not built. It is one more judge of health, and each link costs a failed fold in each round |
| Ask the site's coordinator to reduce a range | Not built. It needs its own memory of cut links, and leaves the leader's probes failing |
| Relay to the registered address | Rejected. A node states its own address, so a hacked site would get raw TCP to any host in the relay's network |
| Relay once the node has authenticated on the same socket | Chosen |
| Relay the calls of ingest nodes too | Rejected. They can choose another partner, and a relay would carry a quarter of the bodies |

**Cost:** The sums load the relay's link. A coordinator that calls a dead ingest node also asks each other coordinator for a tunnel, every 3 s at most.
An ingest node that must read a body from another across a cut link still fails after 10 s.

## Measurements

Seconds from the deadline to the certificate in the tester's scripts, with 8 ingest nodes. "After" is one run of a development build on busy cores.

| Fault | Before | After |
|---|--:|--:|
| One cut link | 7 | 2.7 |
| Two cut links, in the first round and the next | 156, 99 | 4.4, 2.2 |
| One coordinator down, and one behind a firewall | 271 | 9.9 |

**Question for a machine of 32 cores:** does the [real round](../short-links.md#method) take detours or get slower, if congestion delays a handshake or a site falls silent?

No call took a detour, and every round had all 2,970 honest banks. Turnarounds in seconds, of release builds that ran alternately:

| Links | `cd78615e` | `41b1c9a5` |
|---|--:|--:|
| 300 Mbit/s between sites | 15.0, 15.3, 16.2 | 16.9, 17.3, 15.0 |
| 1 Gbit/s, and the leader's site silent 15 s before the deadline | 25.3 | 23.1 |
