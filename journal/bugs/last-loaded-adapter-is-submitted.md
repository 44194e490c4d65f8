# `submit` sent the adapter that was loaded last

**Found by:** a model tester.

**Symptom:** With two PEFT adapters on one base, a personal adapter or that of another task was published, or a reference adapter gave a zero update.

**Cause:** A module had one record of a load, whose names `submit` reused whichever adapter was active.

**Fix:** Loads are kept per module, task and adapter. `submit` refuses, and names both adapters, unless the loads, the active adapter and the training agree. [The design](../what-leaves-a-bank.md) has the options.

**Test:** `python/tests/test_adapters.py`.

**Cost:** A program that submits while an adapter that no task has loaded is active must call `set_adapter` first.
