# Another query spent the budget of a running training

- **Found by:** a model's [review](../review-of-trees-and-signers.md), finding 8.
- **How it showed:** A bank with `epsilon = 1.3` began a training of trees, and then answered statistics. It refused the training's next round, so all banks had paid for no model.
- **Cause:** The ledger had only the cost of the rounds so far.
- **Fix:** Its entry also has the cost of the remaining rounds, which other queries leave free. Before another answer, the bank releases that if an operator has paused or finished the training's task, or if that is gone or asks a later query. A training that resumes reserves again, if there is room.
- **Rejected, on paper:** Charging the whole training at its start, since a stopped one would cost all of it. A reservation that lasts while the bank's process holds a lock, since a restart would lose it. One that only the same task releases, since a training for fewer banks needs another task.
- **Failed attempt:** Reading only the task's phase. A model tester showed that one abort pauses the task before the last level, and that a later training kept the earlier one's reservation.
- **Cost:** While a training runs, each answer to another query reads that task's phase. Release 0.5 cannot read a ledger with such an entry.
- **Test:** `test_a_running_training_reserves_its_budget_until_it_is_stopped`.
