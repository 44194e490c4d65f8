# The compact step separated equal tensors

- **Found by** a model tester.
- **Symptom.** A tied weight that was stored as two copies differed in a third of its values after one round.
- **Cause.** Blocks of 64 ignore tensors, so the copies got different units.
- **Fix.** The step names the tensors that copy an earlier one, in version 2 of its encoding.
- **Rejected.** A block boundary at each tensor: it would change the step of every model, which older banks could then not apply.
- **Test.** `tensors_that_are_trained_alike_stay_equal`.
- **Cost.** Each step compares the trained tensors, and one with copies is applied twice. Banks of 0.3 download the model of such a round.
