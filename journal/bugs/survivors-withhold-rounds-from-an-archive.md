# Survivors had rounds that reached no archive, and an archive had rounds that it did not give out

- **Found by:** a model tester, on real processes.

| How it showed | Cause | Fix |
|---|---|---|
| A follower that started without a majority archived no further task | Only a single update asked the survivors for the tasks | The follower does too |
| Suspended coordinators gave out 2 of 8 rounds | Their reads omitted the held rounds | Both kinds of process describe what they have in one function |
| After the loss of one order, `verify-archive` passed and `audit fetch --archive` failed | Only the first merged the tasks' orders | Both do |

- **Tests:** `follower_takes_the_held_rounds_of_a_task_from_a_suspended_survivor`, `bundle_is_fetched_with_an_order_that_only_another_task_has_archived`.
- **Cost:** `audit fetch --archive` reads the orders of every task, also for the default one.
