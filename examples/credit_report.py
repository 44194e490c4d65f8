"""The scenarios of the credit experiment, and their table and plot."""

from dataclasses import dataclass, field
from pathlib import Path

import numpy as np
from credit_attacks import Attack
from matplotlib.figure import Figure


@dataclass(frozen=True)
class Scenario:
    label: str
    attack: Attack = "none"
    is_on_cluster: bool = True
    is_weighted: bool = False
    """Whether plain FedAvgM weights each bank by its row count."""
    training: dict[str, float] = field(default_factory=dict)


SCENARIOS = {
    "plain": Scenario("plain FedAvgM", is_on_cluster=False, is_weighted=True),
    "plain_equal": Scenario("plain FedAvgM, equal weights", is_on_cluster=False),
    "default": Scenario("proofgate"),
    "8_bits": Scenario("proofgate, 8 bits", training={"bits": 8}),
    "plain_sign_flip": Scenario(
        "plain FedAvgM, sign flip", "sign_flip", is_on_cluster=False, is_weighted=True
    ),
    "default_sign_flip": Scenario("proofgate, sign flip", "sign_flip"),
    "collusion": Scenario("proofgate, collusion", "collusion"),
    "backdoor": Scenario("proofgate, backdoor", "backdoor"),
}


@dataclass(frozen=True)
class Result:
    roc_aucs: list[float]
    """The held-out ROC-AUC after each round."""
    recall: float
    triggered_recall: float
    update_count: int


def print_results(results: dict[str, list[Result]]) -> None:
    print("| Scenario | ROC-AUC | Per seed | Recall | Recall with trigger | Updates |")
    print("|---|---|---|---|---|---|")
    for name, runs in results.items():
        cells = [
            SCENARIOS[name].label,
            f"{np.mean([run.roc_aucs[-1] for run in runs]):.4f}",
            ", ".join(f"{run.roc_aucs[-1]:.4f}" for run in runs),
            f"{np.mean([run.recall for run in runs]):.2f}",
            f"{np.mean([run.triggered_recall for run in runs]):.2f}",
            str(sum(run.update_count for run in runs)),
        ]
        print(f"| {' | '.join(cells)} |")


def plot_results(results: dict[str, list[Result]], path: Path) -> None:
    figure = Figure(figsize=(10, 5), layout="constrained")
    honest_axes, attack_axes = figure.subplots(1, 2, sharey=True)
    for index, (name, runs) in enumerate(results.items()):
        scenario = SCENARIOS[name]
        curve = np.mean([run.roc_aucs for run in runs], axis=0)
        panels = [honest_axes if scenario.attack == "none" else attack_axes]
        for axes in [honest_axes, attack_axes] if name == "plain" else panels:
            axes.plot(
                np.arange(len(curve)) + 1,
                curve,
                label=scenario.label
                + (", no attack" if name == "plain" and axes is attack_axes else ""),
                color="black" if name == "plain" else f"C{(index - 1) % 10}",
                linestyle="-" if scenario.is_on_cluster else "--",
                linewidth=1.3,
            )
    for axes, title in [(honest_axes, "All banks honest"), (attack_axes, "10% of banks attack")]:
        axes.set(title=title, xlabel="Round")
        axes.grid(alpha=0.3)
        axes.legend(loc="upper center", bbox_to_anchor=(0.5, -0.15), ncols=2, fontsize=9)
    honest_axes.set_ylabel("Held-out ROC-AUC")
    figure.savefig(path, dpi=110)
