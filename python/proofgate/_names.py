"""Matches the names of a bank's tensors with those of the model."""

import re
from collections import Counter
from collections.abc import Collection, Iterable, Mapping, Sequence
from itertools import pairwise

# What torch.compile, Opacus, activation checkpointing and PEFT insert into the names of a module.
_WRAPPER_PATTERN = re.compile(
    r"(?<![^.])(_orig_mod|_module|_checkpoint_wrapped_module|base_model\.model)\."
    r"|(\.modules_to_save)?\.default(?![^.])"
)

# The adapter's name, for the PEFT methods whose tensors show it without their module.
_ADAPTER_PATTERN = re.compile(
    r"(?<![^.])(lora_(?:embedding_)?[AB]|lora_magnitude_vector|ia3_l|modules_to_save)"
    r"\.(?!weight$|bias$)[^.]+"
)

# The names that PEFT gives in an adapter's file to the tensors of DoRA and of prompt tuning.
_SAVED_SUFFIXES = {
    "lora_magnitude_vector.weight": "lora_magnitude_vector",
    "prompt_encoder.embedding.weight": "prompt_embeddings",
}


def match_names(local_names: Collection[str], model_names: Collection[str]) -> dict[str, str]:
    """Map each of `local_names` that has a counterpart to that one of `model_names`.

    Equal names match. The others match if they differ only by their separators, by a wrapper, or
    by one first component on one side, such as "module" in `DistributedDataParallel` or
    "transformer" in a model with a head.
    """
    matches = {name: name for name in local_names if name in model_names}
    local_keys = _index_names(name for name in local_names if name not in matches)
    model_keys = _index_names(name for name in model_names if name not in matches)
    for key in sorted(local_keys.keys() & model_keys.keys()):
        matches[local_keys.pop(key)] = model_keys.pop(key)
    candidates = [
        {local: model for model, local in _match_with_prefix(model_keys, local_keys).items()},
        _match_with_prefix(local_keys, model_keys),
    ]
    # A prefix that applies to a minority of the names is a coincidence.
    best = max(candidates, key=len)
    return matches | best if len(best) > len(matches) else matches


def match_aliases(
    local_names: Collection[str], aliases: Mapping[str, str | None], model_names: Collection[str]
) -> dict[str, str]:
    """Do the same as `match_names`, with its alias for each name that `model_names` lacks.

    A name whose alias is None matches only itself, and only if no other name has that alias.
    """
    aliases = _rename_adapter(aliases, model_names)
    names = {name: name for name in local_names if name in model_names or name not in aliases}
    names |= {alias: name for name, alias in aliases.items() if alias and name not in model_names}
    return {names[alias]: name for alias, name in match_names(names, model_names).items()}


def list_patterns(patterns: Sequence[str]) -> list[str]:
    return [patterns] if isinstance(patterns, str) else list(patterns)


def matches_pattern(name: str, patterns: Sequence[str]) -> bool:
    """Match the whole name, where `*` is any characters and `?` is one."""
    expressions = (re.escape(text).replace(r"\*", ".*").replace(r"\?", ".") for text in patterns)
    return any(re.fullmatch(expression, name, re.DOTALL) for expression in expressions)


def format_names(names: Sequence[str], limit: int = 5) -> str:
    remainder = f" and {len(names) - limit} more" if len(names) > limit else ""
    return ", ".join(f'"{name}"' for name in names[:limit]) + remainder or "no tensor"


def _rename_adapter(
    aliases: Mapping[str, str | None], model_names: Collection[str]
) -> Mapping[str, str | None]:
    """Give `aliases` the name of the model's adapter, if that has one name other than "default"."""
    components = (alias.split(".") for alias in aliases.values() if alias)
    containers = {
        first for each in components for first, rest in pairwise(each) if rest == "default"
    }
    adapters = {
        adapter
        for name in model_names
        for container, adapter in pairwise(name.split("."))
        if container in containers and adapter not in ("weight", "bias", "embedding")
    }
    if len(adapters) != 1:
        return aliases
    adapter = adapters.pop()
    return {
        name: alias
        and ".".join(adapter if each == "default" else each for each in alias.split("."))
        for name, alias in aliases.items()
    }


def _normalize_name(name: str) -> str:
    # A model of release 0.3 can have the text of a tuple as a name.
    if name.startswith("('"):
        name = ".".join(re.findall(r"[^(),' ]+", name))
    name = _WRAPPER_PATTERN.sub("", _ADAPTER_PATTERN.sub(r"\1.default", name.replace("/", ".")))
    for suffix, saved_suffix in _SAVED_SUFFIXES.items():
        if name.endswith(suffix):
            return name.removesuffix(suffix) + saved_suffix
    return name


def _index_names(names: Iterable[str]) -> dict[str, str]:
    """Map each normalized name to its name, unless several names share it."""
    keys = {name: _normalize_name(name) for name in names}
    counts = Counter(keys.values())
    return {key: name for name, key in keys.items() if counts[key] == 1}


def _match_with_prefix(long_keys: dict[str, str], short_keys: dict[str, str]) -> dict[str, str]:
    """Return the matches under the first component of `long_keys` that gives the most."""
    matches_by_prefix: dict[str, dict[str, str]] = {}
    for key, name in long_keys.items():
        prefix, _, rest = key.partition(".")
        if rest in short_keys:
            matches_by_prefix.setdefault(prefix, {})[name] = short_keys[rest]
    return max(matches_by_prefix.values(), key=len, default={})
