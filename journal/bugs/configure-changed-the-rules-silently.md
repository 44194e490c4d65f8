# `configure` changed the optimizer or the rules without saying so

- **Found by** a model tester.
- **Symptom.** In a never configured cluster of 0.2, `training.version = 1` switched from plain averaging to momentum 0.9. The binary of 0.2 put a later cluster back on version 1.
- **Cause.** The coordinators reported the future default optimizer as the current one. They accepted settings without a version.
- **Fix.** The first order of settings is compared with what is in force, and takes the new default only with later rules. `resume` prints what it changes. A coordinator refuses an
  order that removes the version.
- **Tests.** `the_first_order_of_settings_keeps_the_optimizer_under_version_1_and_prints_any_other`, `the_log_has_the_orders_that_are_refused_before_they_are_logged`.
- **Cost.** Not measured.
