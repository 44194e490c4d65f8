# Checking the fixes as a user

A model that had written none of the fixes since 0.1 used them through the binary and the Python package, with other inputs than their tests have. Clusters were deployed by the operator guide, in a network
namespace, on port 443.

## What failed

| Input | Result | Fix |
|---|---|---|
| A UTF-8 certificate to which UTF-16 or DER was appended, or the reverse | `enroll` took one bank and succeeded | The file is refused |
| A `.p7b` bundle in a directory of certificates | Skipped in silence | It is named |
| A restart with a rotated key, when the saved submission had not reached the log | Refused as `malformed`, and the bank lost the round | The statements are signed again. Their digests cover no key, so the submission keeps its id |
| A commitment, a rotation, then the header (found by reading) | Accepted with two keys, which the audit rejects for the whole round | The header is refused. Replacing the commitment instead would not cover a second header |
| `operator upgrade` with a floor above the roster (found by reading) | No round could be published, and the floor is permanent | The command refuses it |
| PEFT's files for DoRA and prompt tuning | `load_into` found no match | Their two names are translated |
| `nnx.state` of a Flax module with dropout | Its random key could not be read | Keys stay with the bank |

## What worked

| Area | Tried |
|---|---|
| Upgrade | The binary of 0.1 with 3 coordinators, 3 ingest nodes, 3 verifiers and FedAdam, killed in round 2. The round was published with its receipts. A fourth coordinator joined, and round 4 ran without a founder. All four rounds passed the audit |
| Programs for 0.1 | 32 of its 35 Python tests pass, with its examples and its bank guide. The three others assert behavior that the changelog lists as changed |
| Disks | Three of four coordinators started on empty directories and got their data back. Three replacements each met a disk loss about 0.1 s after the end of a round |
| Keys | In 80 races of `submit` with `rotate-key` or `revoke`, the receipts equalled the acceptances. The authority was rotated by the guide, and an expired one signed nothing |
| Networks | tinyproxy with a password, for port 443 only; `HTTPS_PROXY` and `NO_PROXY`; a first address that drops packets, and one that accepts and stays silent |
| PyTorch | Five torchvision models, two of timm, distilgpt2, MiniLM, T5 and BERT, as modules, states and files, also in bfloat16; LoRA and IA3. A new module gave the operator's outputs, and the published tensors were the banks' mean |
| Keras, Flower | Eight models as objects, as lists and as Flower clients; ShuffleNet in four forms; a scikit-learn perceptron. 9 of 16 lists were refused as ambiguous, and the others trained correctly |
| Defaults | With an unused seed, the BatchNorm model was within 0.0011 of plain FedAvg, and the quickstart within 0.002 in round 3 |

## Left as it is

- Tied tensors that a file stores as two clones stay equal, but count twice in the norm ([model-files.md](model-files.md)).
- Modules for quantization-aware training are refused with the tensor's name: their observers change shape or hold infinities.
- A Keras variable that is neither trained nor a statistic, such as the vector of `SpectralNormalization`, keeps its initial value.
- A PEFT adapter that is not called `default` was not tried.
- Every new coordinator raises `disk_replaced`.
