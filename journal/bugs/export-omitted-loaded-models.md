# An export omitted a model that an operator had loaded

- **Found by** a model tester, as a lead.
- **Symptom.** Once another round had ended, the export lacked the model of a `model_replaced` round, and exited with 0. `rollback ROUND --export` failed for it. If no round had trained it, no bundle held it either.
- **Cause.** The export took the models of the published rounds and of the latest one. A replacement is an abort.
- **Fix.** It also takes the model of each replacement for as long as a coordinator stores it.
- **Test.** `an_export_has_the_model_of_every_retained_replacement`.
- **Cost.** One more model per replacement.
