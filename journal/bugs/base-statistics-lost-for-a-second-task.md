# A restart made drifted base statistics the originals of a second task

**Found by:** a model tester.

**Symptom:** A PEFT module served two tasks, restarted from its checkpoint, and loaded the second first. Its outputs differed from the model's by 1.2. Another model tester showed the same after `operator restore`, which gives the task a new directory.

**Cause:** The record was written only if the module had none in memory, so only for the first task.

**Fix:** Each task's directory gets it. A saved record overrides one that no bank has saved, and a `Reader` reads it. A new or restored task whose statistics differ from another task's record asks for `is_new_base`. One record for all tasks was rejected: it would reset a base that has its own statistics per task.

**Test:** `test_a_checkpoint_gets_the_original_statistics_whichever_task_comes_first` and `test_other_statistics_in_a_new_task_need_a_decision`.

**Cost:** Not measured.
