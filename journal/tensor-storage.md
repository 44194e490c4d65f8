# Offloaded, quantized, sharded and 16-bit weights

## Problem

`load_into` assumed that `load_state_dict` either copies a tensor or fails, and `submit` assumed that a tensor's dtype is the one of its training. Neither holds for the libraries
that fine-tune large models. Two faults were silent: an offloaded layer kept its old values, because a copy into a `meta` tensor does nothing; and a bfloat16 Flower client, which has to
widen its weights to pass them through NumPy, sent the model's rounding error as its update.

## Decisions

Only the chosen options were built. The others were rejected by reasoning, and have no figures.

**Offloading.** The new values go into an overlay of the hook's `weights_map`. Writing to the map's own store was rejected: with Transformers, that is the user's checkpoint. An offloaded
parameter is replaced in every forward pass, so no optimizer holds it. Loading it and submitting it unchanged would dilute that layer's mean without a word, so `load_into` refuses it unless the bank freezes it.

**16-bit clients.** The options were a parameter for the dtype, which an unchanged Flower client would not set; sending arrays that are already rounded, which makes float32 clients
lose the small steps that the model has accumulated; and inferring the dtype from the values. Inference won. That all values fit the dtype is not enough evidence, since a float32 program that
sets a tensor to 0.5 would get a shifted baseline. So one value of the submission must also equal the rounded model and differ from the exact one. A client that changes every such value is not recognized; its
rounding error is then at most about half a step, in coordinates that each moved by at least one. The opposite case turned up on reading the adapter: it sends a float16 model as float16, so a float32 client
also started from rounded values. The adapter now adds that client's change to the exact model.

**Quantized bases.** Quantized entries are neither loaded nor stored. Storing them would have given a 4-bit layer's float `absmax` the role of a running statistic, and bitsandbytes does not load that entry back.
Copying a float tensor into an 8-bit layer of the same shape would truncate it, so a model that has the float base is refused until the bank names it in `skip`.

**Adapters.** Removing the adapter's name from tensor names as text fails for an adapter that is called like a layer, and cannot tell which of several is active. The names come from the module's
dictionaries of adapters instead, and `submit` reuses the matches of `load_into`, because a `state_dict()` has lost that knowledge. A check with PEFT then showed that the operator's
adapter can have a name too, where there is no module to ask. A pattern covers that for LoRA and IA3; other methods are refused with the names that differ.

**FSDP2.** Every rank runs the loop. Loading without communication was rejected: a program that called it on rank 0 alone would leave the other shards stale, without an error.
A `DTensor` has the address 0, so the search for tied weights uses the storage of its local shard.

## Check

With accelerate 1.16, PEFT 0.22, bitsandbytes 0.51, torchao 0.18, Transformers 5.27 and PyTorch 2.10 on the CPU, a Llama of two layers was loaded, trained for one step and encoded for submission:
with named LoRA, DoRA, IA3, LoHa and prompt-tuning adapters, with a layer on disk, and with NF4, int8 and torchao bases. Without quantization, its outputs equalled those of the initial model. FSDP2 ran on two
processes with Gloo. Nothing ran on a GPU. The project's tests use accelerate, `torch.ao` and FSDP2 themselves, and mocks of PEFT and bitsandbytes, whose imports are slow.
