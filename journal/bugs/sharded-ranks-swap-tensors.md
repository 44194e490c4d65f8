# Ranks under FSDP2 loaded each other's tensors

**Found by:** a model tester.

**Symptom:** With a LoRA adapter or `torch.compile`, 11 of 12 tensors held shards of other tensors. The untrained module got a receipt for an update of norm 6, and the model was published.

**Cause:** Names that match after normalization were paired by iterating a set, whose order depends on the hash seed. The collective `distribute_tensor` then paired different tensors on different ranks.

**Fix:** Every loop that makes a collective call, in `load_into` and in `submit`, visits the names in sorted order. `src_data_rank=None` would avoid the scatter, but PyTorch 2.6 lacks it, and the gather needs the order anyway.

**Test:** `test_ranks_load_submit_and_stop_alike` in `python/tests/test_ranks.py`. Its ranks have different hash seeds, and it uses PEFT itself, which was only mocked before.

**Cost:** Not measured.
