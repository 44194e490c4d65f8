# Encoding running statistics

## Problem

Running means and variances were excluded from training, so the published file kept `(0, 1)` for every channel. A BatchNorm model on raw features
scored a ROC-AUC of 0.642, against 0.750 for plain FedAvg. Sending them as weights does not work either: a variance of 1e10 uses up the whole L2 bound, and
a step with momentum can make it negative.

A segment of their own needs a code that is free of units, fits 16 bits with a proven bound, crosses ten orders of magnitude in round 1, and averages to
what plain FedAvg gives, which is the arithmetic mean.

## Method

In training mode a normalization layer uses the batch's statistics, so the weights do not depend on the running ones. One PyTorch run of plain FedAvg
therefore scores every encoding on the same weights and batches. The model is BatchNorm, 64 hidden units, BatchNorm; 20 banks; one seed. The data is "Default of Credit
Card Clients" (I-Cheng Yeh, UCI Machine Learning Repository, DOI 10.24432/C55S3H), in four forms:

| Form | Features |
|---|---|
| raw | As published: variances from 0.2 to 1.7e10 |
| standardized | Mean 0, variance 1 |
| offset | Standardized, then one feature each at `2020 +- 3`, `1.7e9 +- 1e5`, scale 0.01 and scale 1e9 |
| rare | Standardized, plus four informative binary features that one bank each has |

## Options

Cells are the ROC-AUC minus that of plain FedAvg after rounds 1, 3, 5 and 12. Local momentum is 0.1, and the number is the local steps per round.

| Encoding | raw, 10 | standardized, 10 | rare, 30 | offset, 100 |
|---|---|---|---|---|
| Not averaged | +0.030, -0.022, -0.042, -0.068 | +0.002, +0.001, -0.002, -0.001 | +0.052, +0.094, +0.069, -0.018 | -0.227, -0.217, -0.239, -0.311 |
| Means in deviations, variances as log ratios | +0.018, +0.003, +0.002, +0.002 | +0.002, +0.001, +0.002, +0.002 | -0.004, -0.067, -0.102, +0.001 | +0.005, -0.023, -0.034, -0.043 |
| Variance linear up to 16 times, then logarithmic | +0.018, +0.002, 0, 0 | 0, 0, 0, 0 | 0, -0.001, -0.012, 0 | -0.010, -0.026, -0.034, -0.046 |
| Linear up to 64 times | +0.018, +0.002, 0, 0 | 0, 0, 0, 0 | 0, 0, 0, 0 | +0.016, -0.026, -0.034, -0.046 |
| Also: means in units of the new deviation | +0.004, 0, 0, 0 | 0, 0, 0, 0 | 0, 0, 0, 0 | +0.016, -0.026, -0.034, -0.046 |
| Also: inflate the variance to cover a distant mean | +0.004, 0, 0, 0 | 0, 0, 0, 0 | 0, 0, 0, 0 | -0.072, +0.001, 0, 0 |
| **Instead: the same code for the mean, with the adaptive bound** | +0.004, 0, 0, 0 | 0, 0, 0, 0 | 0, 0, 0, 0 | +0.012, 0, 0, 0 |

- **The first design, plain log ratios, was wrong.** Its fixed point is the geometric mean of the banks' variances. For a feature that one bank in 20 has, that is near 0,
  and the model lost 0.10. The fixed point depends only on the encoder near zero, so the code has to be linear there, up to a ratio of about the number of banks per bank that has the feature.
- **A clamped mean never arrives** when it is 17,000 deviations from 0. Inflating the variance so that the distance fits did reach it, but with 10 local steps the inflated variance
  decayed slowly, and the model was 0.042 behind in round 5. Using the variance's logarithmic code for the mean too is simpler, and follows plain FedAvg throughout.
- The logarithm is read from the bits of a float, linear between powers of two. A math library's `exp` can differ in the last bit between platforms, and every bank must derive the same model.

## The bound

Round 1 needs the whole range of codes. Left there, one bank in 100 could move every mean by 1.3 deviations in each round. So the L2 bound of the codes follows their median
norm, as that of the weights does. With a multiple of 2 or 4 and a floor of 1, the rare form was 0.027 and 0.022 behind in round 8, because the banks that have the rare features
were clipped. With the multiple 4 and a floor of 32, no form lost anything.

The floor is a trade. Ten attackers in 100 who put a code of -32 on one channel can still collapse its variance, and a feature that far fewer than one bank in 32 has is underestimated. Any
bound on one bank's influence has the second limit. Attacks on the statistics were not simulated.

Banks that send no change pull a logarithmic mean back into the linear range. If a tenth of the banks do so, a distant mean moves by about 64 deviations per round.
