# What a model file records

## Problem

Every bank got its receipts, and the model was wrong. The file knew only "trained" and "excluded", and `load_into` skipped whatever was excluded. So running statistics
kept their initial values (ROC-AUC 0.642 against 0.750), and banks trained a head on their own random copy of a frozen base. A list of Keras weights had its variances trained.
Tied weights were refused or counted twice, and Flower clients got their arrays sorted by name and as float32.

All of these are facts that the framework knows and that the file had lost. Version 2 of the header records them: statistics, ties, order, dtypes and `format`.
The alternative was to let each bank work them out from its own module. It was rejected because the server step needs the first two, and all banks must agree on them.

A version-1 file keeps its header, so its hash is unchanged. Its statistics are found by name when it is decoded, and are averaged if they are valid `F32` values.

## Which excluded tensors a bank keeps

| Option | Verdict |
|---|---|
| Load them once, then keep the bank's values | A bank whose optimizer forgets to freeze the base drifts away from the published base, in silence |
| Load them in every round | Resets counters, and the statistics of a consortium that excluded them on purpose |
| **Counters and excluded statistics once, the rest in every round** | Chosen. `skip` covers a personal head |

## Tied weights

| Evidence of a tie | Verdict |
|---|---|
| The same PyTorch memory, also behind `.numpy()` | Used. Exact |
| The metadata that `safetensors.torch.save_model` writes | Used. Exact |
| The same NumPy object | No: `[np.zeros(1)] * 12` is an ordinary way to write twelve layers |
| Equal values | No: `nn.TransformerEncoder` starts all layers as copies of one |
| Equal values, unless the whole submodule is equal | Designed and dropped. PEFT's `modules_to_save` copies a head without a bias, which is one equal matrix and must diverge |

That leaves a file that holds two clones. No rule can tell whether they are tied, so the bank rounds equal updates of equal tensors alike, which is right in both cases.
It takes the rounding with the smallest norm, so the bounds still hold. Such tensors still count twice in the norm, which only rescales a bound that follows the median.

## Lists

Refusing every list would break scikit-learn clients and plain perceptrons for no gain. A variance is always a non-negative vector that follows another of its shape, so
most lists have no candidate. A following integer counter (PyTorch) or the exact values 1, 0, 0, 1 (a new Keras layer) settle a candidate, and an offset after it marks
a LayerNorm scale. Everything else is refused, including some trained transformers that have no statistics at all: passing the module costs one word.

## Order

A wrong guess: the order of a dict is the framework's. `safetensors.torch.load_file` sorts the names, and a test showed that `safetensors.torch.load` shuffles them. JAX lists a tree's
leaves in sorted order, whatever its dicts say. Any of these would swap layers of equal shape in a client that exchanges lists. A plain dict's order is therefore recorded only if it
is flat, is not sorted, and keeps each layer's tensors together. Otherwise such a client is asked for `tensor_names`, as before.

## Real models

Each model went through one round on a cluster: import, `load_into` a new random module, one Adam step, `submit`, and `load_into` another new module. The first outputs equalled
the operator's exactly in every case. The published model reproduced the trained outputs up to quantization.

| Library | Models |
|---|---|
| transformers 4.57 and 5.27 | Small GPT-2 (`state_dict` and `save_pretrained`), T5 (`save_model`) and BERT; the public all-MiniLM-L6-v2 file with five layers frozen. `from_pretrained` read each published file |
| PEFT 0.22 | LoRA on all-MiniLM-L6-v2: with its base, as an adapter's state, and as `adapter_model.safetensors` |
| timm 1.1 | The public resnet18.a1_in1k file with two stages frozen; ResNet-10 with frozen BatchNorm, which lacks the counters; LeViT |
| torchvision 0.26 | MnasNet, whose loader needs `_metadata`, and ShuffleNet |

Flax Linen ran a round too, and Flax NNX was written and loaded back. CI has small stand-ins for these cases and real Keras and Opacus, because the other libraries would add hundreds of megabytes.

## Warnings

The Python package first logged clipping itself, from the receipt. That missed clipped statistics, clamped metrics and expiring certificates, so it now forwards the client's own warnings.
They are queued and logged by the calling thread: a worker thread that takes the GIL can deadlock, or outlive the interpreter.
