//! Sharded checkpoints: several safetensors files, and an index that maps each tensor to its shard.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, bail, ensure};
use proofgate_model::{MAX_MODEL_BYTES, ModelError};
use safetensors::SafeTensors;
use serde::Deserialize;

const INDEX_SUFFIX: &str = ".index.json";

/// Transformers puts the variant of a checkpoint before the extension: `model.safetensors.index.fp16.json`.
fn is_index_name(name: &str) -> bool {
    name.contains(".index.") && name.ends_with(".json")
}

#[derive(Deserialize)]
struct Index {
    /// The file name of each tensor's shard.
    weight_map: BTreeMap<String, String>,
}

impl Index {
    fn read(path: &Path) -> anyhow::Result<Self> {
        Ok(serde_json::from_slice(&fs::read(path)?)?)
    }

    fn list_shards(&self) -> BTreeSet<&str> {
        self.weight_map.values().map(String::as_str).collect()
    }
}

/// Returns a whole checkpoint as one safetensors file: all shards if `path` is an index, and
/// otherwise the result of `read_file`. Fails if `path` is one of several shards.
pub fn read_checkpoint(
    path: &Path,
    read_file: impl FnOnce(&Path) -> anyhow::Result<Vec<u8>>,
) -> anyhow::Result<Vec<u8>> {
    let name = path.file_name().unwrap_or_default().to_string_lossy();
    if is_index_name(&name) {
        return merge_shards(path)
            .with_context(|| format!("cannot read the sharded checkpoint {}", path.display()));
    }
    let index = match find_index(path, &name) {
        Some(index_path) => index_path.display().to_string(),
        None if has_shard_suffix(&name) => format!("the file *.safetensors{INDEX_SUFFIX}"),
        None => return read_file(path),
    };
    bail!(
        "{} is only one shard of a checkpoint; pass its index, {index}, to read all shards",
        path.display()
    )
}

/// Returns the index in the directory of `path` that lists `name` among several shards.
fn find_index(path: &Path, name: &str) -> Option<PathBuf> {
    let entries = fs::read_dir(path.with_file_name(".")).ok()?.flatten();
    entries
        .map(|entry| path.with_file_name(entry.file_name()))
        .filter(|candidate| {
            is_index_name(&candidate.file_name().unwrap_or_default().to_string_lossy())
        })
        .find(|candidate| {
            Index::read(candidate).is_ok_and(|index| {
                let shards = index.list_shards();
                shards.len() > 1 && shards.contains(name)
            })
        })
}

/// Matches a name such as `model-00001-of-00002.safetensors`, unless the shard count is 1.
fn has_shard_suffix(name: &str) -> bool {
    let mut parts = name.trim_end_matches(".safetensors").rsplit('-');
    let parse_number =
        |part: Option<&str>| part.filter(|part| part.len() >= 5)?.parse::<u32>().ok();
    parse_number(parts.next()).is_some_and(|shard_count| shard_count > 1)
        && parts.next() == Some("of")
        && parse_number(parts.next()).is_some()
}

fn merge_shards(index_path: &Path) -> anyhow::Result<Vec<u8>> {
    let index = Index::read(index_path)?;
    let (mut shards, mut total_length) = (Vec::new(), 0);
    for name in index.list_shards() {
        let path = index_path.with_file_name(name);
        let describe_shard = || format!("shard {name:?}");
        total_length += fs::metadata(&path).with_context(describe_shard)?.len();
        if total_length > MAX_MODEL_BYTES as u64 {
            return Err(ModelError::TooLarge(total_length).into());
        }
        shards.push((name, fs::read(&path).with_context(describe_shard)?));
    }
    let (mut tensors, mut metadata) = (BTreeMap::new(), HashMap::new());
    for (shard_name, bytes) in &shards {
        let describe_shard = || format!("shard {shard_name:?} is not a safetensors file");
        let (_, header) = SafeTensors::read_metadata(bytes).with_context(describe_shard)?;
        metadata.extend(header.metadata().clone().unwrap_or_default());
        for (name, tensor) in SafeTensors::deserialize(bytes)?.tensors() {
            ensure!(
                !tensors.contains_key(&name),
                "tensor {name:?} is in more than one shard"
            );
            tensors.insert(name, tensor);
        }
    }
    for (name, shard_name) in &index.weight_map {
        ensure!(
            tensors.contains_key(name),
            "shard {shard_name:?} lacks tensor {name:?}"
        );
    }
    let metadata = Some(metadata).filter(|metadata| !metadata.is_empty());
    Ok(safetensors::serialize(tensors, metadata)?)
}

#[cfg(test)]
mod tests {
    use proofgate_model::read_safetensors;
    use safetensors::{Dtype, tensor::TensorView};

    use super::*;

    fn write_shard(path: &Path, name: &str, value: u8) {
        let data = [value];
        let tensor = TensorView::new(Dtype::U8, vec![1], &data).unwrap();
        fs::write(
            path,
            safetensors::serialize([(name, tensor)], None).unwrap(),
        )
        .unwrap();
    }

    fn read(path: &Path) -> anyhow::Result<Vec<u8>> {
        read_checkpoint(path, crate::files::read_bytes)
    }

    fn describe_error(path: &Path) -> String {
        format!("{:#}", read(path).unwrap_err())
    }

    #[test]
    fn an_index_gives_all_shards_and_a_shard_is_refused() {
        let directory = tempfile::tempdir().unwrap();
        let [first, second, other, index] = ["first", "second", "other", "model.index.json"]
            .map(|name| directory.path().join(name));
        write_shard(&first, "a", 1);
        write_shard(&second, "b", 2);
        write_shard(&other, "c", 3);
        fs::write(&index, r#"{"weight_map": {"a": "first", "b": "second"}}"#).unwrap();

        let merged = read(&index).unwrap();
        let tensors = read_safetensors(&merged).unwrap();
        let contents: Vec<_> = tensors.iter().map(|one| (&*one.name, one.data)).collect();
        assert_eq!(contents, [("a", &[1][..]), ("b", &[2][..])]);
        let expected = format!("pass its index, {},", index.display());
        assert!(describe_error(&second).contains(&expected));
        assert_eq!(read(&other).unwrap(), fs::read(&other).unwrap());

        let variant = index.with_extension("fp16.json");
        fs::copy(&index, &variant).unwrap();
        assert_eq!(read(&variant).unwrap(), merged);

        for (name, expected) in [("a", "more than one shard"), ("c", r#"lacks tensor "b""#)] {
            write_shard(&second, name, 2);
            assert!(describe_error(&index).contains(expected));
        }
        fs::remove_file(&second).unwrap();
        assert!(describe_error(&index).contains(r#"shard "second""#));
    }

    #[test]
    fn a_shard_without_its_index_is_recognized_by_its_name() {
        let directory = tempfile::tempdir().unwrap();
        for (name, is_shard) in [
            ("model-00001-of-00002.safetensors", true),
            ("model-00001-of-00001.safetensors", false),
            ("round-3-of-10.safetensors", false),
        ] {
            let path = directory.path().join(name);
            write_shard(&path, "a", 1);
            assert_eq!(read(&path).is_err(), is_shard, "{name}");
        }
    }
}
