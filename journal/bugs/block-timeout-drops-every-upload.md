# Behind a congested link, a node dropped every upload as too slow

- **Found by:** a model tester. The [fix for slow uploads](slow-uploads-hold-all-memory.md) had caused it, so no release has it.
- **How it showed:** 170 honest banks shared a link of 30 Mbit/s to nodes with 64 MiB of upload memory. After 401 MB, 6 of them had a receipt.
- **Cause:** While transfers waited for memory, each had 5 s for a block. A node admits as many as fit, so all were slower than that. Each lost its partial block, and the next took its memory at once.
- **Fix:** A node cannot tell slow senders from its own slow link. So slow transfers may keep three quarters of the memory, and complete however slow they are. In the last quarter they still give way, so hostile ones keep nobody out.
  A copy that gives way no longer ends its upload: it is made once the body is complete, and waits in order of arrival. A transfer of 3,000 bytes per second adds no penalty, so its bank's next wait still pauses the body window.
- **Failed attempt:** The three quarters alone. They were measured on a link that also met a fault of the bank's library, so that run showed nothing. By reading, an upload still ended once each partner had dropped its copy.
- **Rejected:** A lower rate for all: hostile banks that send it would hold all memory again. A timeout that doubles: every bank first wastes several blocks. Comparing a transfer with the others: hostile ones can be all of them.
- **Tests:** `slow_senders::some_uploads_keep_their_memory_if_all_are_slow`, `uploads::slow_upload_outlasts_its_copies_and_is_copied_once_it_is_complete`, and two in `budget.rs`. The tester's case gives all 170 banks a receipt after 266 MB, for 182 MB of bodies.
- **Cost:** A queue of hostile uploads passes through a quarter of the memory, and so takes four times as long. On a congested link, that quarter wastes its bytes: 0.3 needed 185 MB in the same case. Enough banks to fill a node's memory, at 3,000 bytes per second for each upload, [can pause the body window](waiting-bank-pauses-body-window.md#what-remains) for its limit of 10 minutes.
