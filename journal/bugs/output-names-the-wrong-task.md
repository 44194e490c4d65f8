# Commands, alarms and changes were shown for the wrong task

- **Found by:** model testers, on real processes and in a browser.
- **How it showed:** `load-model --task wire` printed an `abort` command that voided the receipts of the default task. `approve` compared a further task's settings with the defaults, and so hid a lower `min_participants`. `status` printed another task's
  `metric_worsened` without its name. The page folded a second task's alarm away, and its commands and its link to `status.json` dropped the task. A finished task was "paused", and stayed "degraded".
- **Cause:** These texts predate tasks. The status did not say which task it described, and `approve` looked the task up in a state that has none.
- **Fix:** Every printed command was checked. Those that change or fetch something get their option from `format_task_option`. The status has `task` and `is_finished`. `approve` reads the settings from the task's view of the orders.
  The log stores the text of a refused order, so the client adds the option to that one.
- **Tests:** `approval_shows_the_changes_and_the_commands_of_its_own_task`, `status_shows_a_finished_task_without_a_problem` and `alarms_and_commands_name_their_task`.
