use proofgate_core::{BankId, BankSigned, Commitment, Header, Participant};
use proofgate_model::{Dtype, Model, TensorView, TrainingSettings, take_server_step};
use tempfile::TempDir;

use super::*;
use crate::files::list_file_names;

const FROZEN_BYTES: usize = 2 << 20;

struct Fixture {
    files: Arc<BlobFiles>,
    alarms: Arc<Mutex<Vec<String>>>,
    _directory: TempDir,
}

impl Fixture {
    fn create() -> Self {
        let (directory, alarms) = (TempDir::new().unwrap(), Arc::new(Mutex::new(Vec::new())));
        let recorded = alarms.clone();
        let record_alarm = move |message| recorded.lock().push(message);
        Self {
            files: BlobFiles::open(directory.path(), record_alarm).unwrap(),
            alarms,
            _directory: directory,
        }
    }

    fn write_model(&self, bytes: &Bytes) -> BlobRef {
        let blob = BlobRef::compute(bytes);
        self.files.write_file(blob, bytes).unwrap();
        blob
    }

    /// Returns the stored bytes, and checks that verification agrees.
    async fn read_model(&self, blob: BlobRef) -> Option<Bytes> {
        let is_intact = self.files.clone().verify_file(blob).await;
        let stored = self.files.clone().read_file(blob).await;
        assert_eq!(
            [is_intact, self.files.has_blob(blob.hash)],
            [stored.is_some(); 2]
        );
        stored.map(|stored| stored.as_bytes().clone())
    }

    fn list_paths(&self, suffix: &str) -> Vec<PathBuf> {
        let names = list_file_names(&self.files.directory).unwrap().into_iter();
        let matches = names.filter(|name| name.ends_with(suffix));
        matches.map(|it| self.files.directory.join(it)).collect()
    }

    fn collect_garbage(&self, referenced: &[BlobRef]) {
        let names = list_file_names(&self.files.directory).unwrap();
        let hashes = referenced.iter().map(|blob| blob.hash).collect();
        self.files.collect_garbage(&names, &hashes).unwrap();
    }
}

/// Returns a model with frozen tensors before and after the trained one.
fn create_model(weight: f32, frozen_seed: u8) -> Bytes {
    let trained = weight.to_le_bytes().repeat(100);
    let frozen = Vec::from_iter((0..FROZEN_BYTES).map(|it| (it % 251) as u8 ^ frozen_seed));
    let (before, after) = frozen.split_at(800);
    let tensors = [
        TensorView::new("adapter", Dtype::F32, vec![100], &trained),
        TensorView::new("base", Dtype::U8, vec![after.len()], after),
        TensorView::new("positions", Dtype::I64, vec![100], before),
    ];
    let model = Model::from_tensors(&tensors, &[]).unwrap();
    model.as_bytes().clone()
}

#[tokio::test]
async fn corrupt_file_is_deleted_with_its_blob() {
    let fixture = Fixture::create();
    let blobs = [1, 2, 3].map(|byte| fixture.write_model(&vec![byte].into()));
    for blob in blobs {
        fs::write(&fixture.files.get_paths(blob.hash)[0], [0]).unwrap();
        assert_eq!(fixture.read_model(blob).await, None);
    }
    fixture.files.clone().remove_file(blobs[0]).await;
    assert_eq!(fixture.list_paths(".corrupt").len(), 2);
    (0..2).for_each(|_| fixture.collect_garbage(&blobs[2..]));
    assert_eq!(fixture.list_paths(".corrupt").len(), 1);
}

/// Stores `bytes`, and reads them once while a bit is flipped in the file whose name ends with `suffix`.
async fn set_aside_intact_file(fixture: &Fixture, bytes: &Bytes, suffix: &str) -> BlobRef {
    let blob = fixture.write_model(bytes);
    let path = fixture.list_paths(suffix).remove(0);
    let intact = fs::read(&path).unwrap();
    let mut flipped = intact.clone();
    *flipped.last_mut().unwrap() ^= 1;
    fs::write(&path, flipped).unwrap();
    assert!(fixture.read_model(blob).await.is_none());
    (0..3).for_each(|_| fixture.collect_garbage(&[blob]));
    let corrupt_path = path.with_extension(CORRUPT_EXTENSION);
    assert!(corrupt_path.exists(), "{suffix}");
    fs::write(corrupt_path, intact).unwrap();
    blob
}

fn list_file_kinds() -> [(Bytes, &'static str); 3] {
    [
        (Bytes::from_static(b"whole"), ""),
        (create_model(1.0, 0), TRAINED_EXTENSION),
        (create_model(1.0, 0), FROZEN_EXTENSION),
    ]
}

#[tokio::test]
async fn read_recovers_an_intact_file_that_was_set_aside() {
    for (bytes, suffix) in list_file_kinds() {
        let fixture = Fixture::create();
        let blob = set_aside_intact_file(&fixture, &bytes, suffix).await;
        assert!(fixture.read_model(blob).await == Some(bytes), "{suffix}");
        assert_eq!(fixture.alarms.lock().len(), 1);
    }
}

#[tokio::test]
async fn maintenance_recovers_an_intact_file_that_was_set_aside() {
    for (bytes, suffix) in list_file_kinds() {
        let fixture = Fixture::create();
        let blob = set_aside_intact_file(&fixture, &bytes, suffix).await;
        assert!(
            fixture.files.clone().verify_file_once(blob).await,
            "{suffix}"
        );
    }
}

#[tokio::test]
async fn start_recovers_an_intact_file_that_was_set_aside() {
    for (bytes, suffix) in list_file_kinds() {
        let fixture = Fixture::create();
        let blob = set_aside_intact_file(&fixture, &bytes, suffix).await;
        let reopened = BlobFiles::open(fixture.files.directory.parent().unwrap(), drop);
        assert!(reopened.unwrap().has_blob(blob.hash), "{suffix}");
    }
}

#[tokio::test]
async fn start_recovers_a_frozen_file_beside_corrupt_trained_files() {
    for _ in 0..4 {
        let (fixture, model) = (Fixture::create(), create_model(0.0, 0));
        for weight in 1..8 {
            let blob = fixture.write_model(&create_model(weight as f32, 0));
            let [_, path] = fixture.files.get_paths(blob.hash);
            let mut bytes = fs::read(&path).unwrap();
            *bytes.last_mut().unwrap() ^= 1;
            fs::write(path, bytes).unwrap();
        }
        let blob = fixture.write_model(&model);
        let path = fixture.list_paths(FROZEN_EXTENSION).remove(0);
        fixture.files.set_aside_file(&path);
        let reopened = BlobFiles::open(fixture.files.directory.parent().unwrap(), drop);
        assert!(reopened.unwrap().has_blob(blob.hash));
    }
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn start_reads_a_corrupt_frozen_file_twice_at_most() {
    if !Path::new("/proc/thread-self/io").exists() {
        return eprintln!("skipped: the kernel has no I/O accounting");
    }
    let count_read_bytes = || -> usize {
        let counters = fs::read_to_string("/proc/thread-self/io").unwrap();
        counters.split_whitespace().nth(1).unwrap().parse().unwrap()
    };
    let fixture = Fixture::create();
    let blobs = [1.0, 2.0, 3.0, 4.0].map(|it| fixture.write_model(&create_model(it, 0)));
    fs::write(
        &fixture.list_paths(FROZEN_EXTENSION)[0],
        vec![1; FROZEN_BYTES],
    )
    .unwrap();
    assert!(fixture.read_model(blobs[0]).await.is_none());
    let initial_count = count_read_bytes();
    BlobFiles::open(fixture.files.directory.parent().unwrap(), drop).unwrap();
    assert_eq!((count_read_bytes() - initial_count) / FROZEN_BYTES, 2);
}

#[tokio::test]
async fn manifest_that_is_read_with_a_wrong_bit_keeps_its_frozen_file() {
    // The version, and the frozen hash.
    for offset in [0, 1] {
        let (fixture, model) = (Fixture::create(), create_model(1.0, 0));
        let blob = fixture.write_model(&model);
        let [_, path] = fixture.files.get_paths(blob.hash);
        let mut bytes = fs::read(&path).unwrap();
        for _ in 0..2 {
            bytes[offset] ^= 1;
            fs::write(&path, &bytes).unwrap();
            (0..3).for_each(|_| fixture.collect_garbage(&[blob]));
        }
        assert!(fixture.read_model(blob).await == Some(model), "{offset}");
    }
}

#[tokio::test]
async fn versions_of_a_model_share_their_frozen_tensors() {
    let fixture = Fixture::create();
    let models = [(1.0, 0), (2.0, 0), (3.0, 0), (1.0, 1)]
        .map(|(weight, frozen_seed)| create_model(weight, frozen_seed));
    let blobs = models.each_ref().map(|model| fixture.write_model(model));
    for (blob, model) in blobs.into_iter().zip(models) {
        assert!(fixture.read_model(blob).await == Some(model));
    }
    let paths = fixture.list_paths("").into_iter();
    let stored_bytes: u64 = paths.map(|path| path.metadata().unwrap().len()).sum();
    assert!(stored_bytes < 2 * FROZEN_BYTES as u64 + 8_000);
    let mut wrong_length = blobs[0];
    wrong_length.length += 1;
    assert!(!fixture.files.clone().verify_file(wrong_length).await);
    assert!(fixture.alarms.lock().is_empty());
}

#[tokio::test]
async fn every_range_of_a_stored_blob_can_be_read() {
    let fixture = Fixture::create();
    for bytes in [create_model(1.0, 0), create_model(1.0, 0).slice(..3_000)] {
        let hash = fixture.write_model(&bytes).hash;
        for start in (0..2_900).step_by(37).chain([bytes.len() - 100]) {
            let read = fixture.files.clone().read_range(hash, start..start + 100);
            assert_eq!(read.await.unwrap(), bytes[start..start + 100]);
        }
    }
}

#[tokio::test]
async fn whole_model_of_an_earlier_release_is_readable() {
    let (fixture, model) = (Fixture::create(), create_model(1.0, 0));
    let blob = BlobRef::compute(&model);
    fs::write(fixture.files.directory.join(blob.hash.to_string()), &model).unwrap();
    assert!(fixture.read_model(blob).await == Some(model));
}

#[tokio::test]
async fn frozen_file_is_deleted_after_its_last_model() {
    let fixture = Fixture::create();
    let [first, second] = [1.0, 2.0].map(|it| fixture.write_model(&create_model(it, 0)));
    // The second model survives one collection without a reference, and so must its frozen file.
    fixture.collect_garbage(&[]);
    (0..3).for_each(|_| fixture.collect_garbage(&[second]));
    assert!(fixture.read_model(first).await.is_none());
    assert!(fixture.read_model(second).await.is_some());
    (0..3).for_each(|_| fixture.collect_garbage(&[]));
    // The frozen file is now marked. A write that reuses it clears the mark, even for an earlier listing.
    let names = list_file_names(&fixture.files.directory).unwrap();
    let third = fixture.write_model(&create_model(3.0, 0));
    (fixture.files.collect_garbage(&names, &HashSet::new())).unwrap();
    assert!(fixture.read_model(third).await.is_some());
    (0..4).for_each(|_| fixture.collect_garbage(&[]));
    assert_eq!(fixture.list_paths(""), [] as [PathBuf; 0]);
}

#[tokio::test]
async fn unreadable_model_keeps_its_frozen_file_and_no_other_garbage() {
    let (fixture, model) = (Fixture::create(), create_model(1.0, 0));
    let blob = fixture.write_model(&model);
    let garbage = fixture.write_model(&Bytes::from_static(b"garbage"));
    let [_, path] = fixture.files.get_paths(blob.hash);
    let contents = fs::read(&path).unwrap();
    fs::remove_file(&path).unwrap();
    std::os::unix::fs::symlink(&path, &path).unwrap();
    (0..3).for_each(|_| fixture.collect_garbage(&[blob]));
    assert!(!fixture.files.has_blob(garbage.hash));
    write_durably(&path, &[&contents]).unwrap();
    assert!(fixture.read_model(blob).await == Some(model));
}

#[tokio::test]
async fn one_write_repairs_the_frozen_file_of_all_versions() {
    let corruptions: [fn(&mut Vec<u8>); 3] =
        [|it| it[9] ^= 1, |it| it.truncate(9), |it| it.push(0)];
    for (corrupt, is_read_first) in corruptions.iter().flat_map(|it| [(it, true), (it, false)]) {
        let (fixture, models) = (Fixture::create(), [1.0, 2.0].map(|it| create_model(it, 0)));
        let older = fixture.write_model(&models[0]);
        let path = fixture.list_paths(FROZEN_EXTENSION).remove(0);
        let mut bytes = fs::read(&path).unwrap();
        corrupt(&mut bytes);
        fs::write(&path, bytes).unwrap();
        if is_read_first {
            assert!(fixture.read_model(older).await.is_none());
            assert!(fixture.alarms.lock()[0].contains(FROZEN_EXTENSION));
        }
        fixture.write_model(&models[1]);
        assert!(fixture.read_model(older).await.as_ref() == Some(&models[0]));
    }
}

#[tokio::test]
async fn corrupt_trained_file_affects_only_its_model() {
    let (fixture, model) = (Fixture::create(), create_model(1.0, 0));
    let other = fixture.write_model(&create_model(2.0, 0));
    // The version, the frozen hash, the range count, the length of the first range, and the model's header.
    for offset in [0, 1, 33, 34, 100] {
        let blob = fixture.write_model(&model);
        let [_, path] = fixture.files.get_paths(blob.hash);
        let mut bytes = fs::read(&path).unwrap();
        bytes[offset] ^= 1;
        fs::write(&path, bytes).unwrap();
        assert!(fixture.read_model(blob).await.is_none(), "{offset}");
        assert!(fixture.read_model(other).await.is_some(), "{offset}");
    }
}

fn create_participant(bank: u32, byte: u8) -> Participant {
    let (key, digest) = ([byte; 32].into(), Digest([byte; 32]));
    let commitment = Commitment {
        cluster_id: digest,
        round: 1,
        model_hash: digest,
        bank: BankId(bank),
        limits: (1, 1, 1),
        bytes: vec![byte; 1_000].into(),
    };
    let header = Header {
        cluster_id: digest,
        round: 1,
        model_hash: digest,
        bank: BankId(bank),
        commitment: digest,
        proof: digest,
        masked_update: digest,
    };
    Participant {
        commitment: BankSigned::sign(commitment, &key).into(),
        header: BankSigned::sign(header, &key).into(),
    }
}

#[tokio::test]
async fn participants_that_were_written_in_another_order_are_read_in_bank_order() {
    let fixture = Fixture::create();
    let participants = Participants(
        [1, 7, 200, 70_000]
            .map(|it| create_participant(it, it as u8))
            .into(),
    );
    let (expected, blob) = (participants.encode(), participants.compute_blob());
    let mut file = ParticipantFile::create(&fixture.files.directory).unwrap();
    for indices in [2..3, 0..1] {
        file.append_participants(&participants.0[indices]).unwrap();
    }
    let replaced = [create_participant(1, 1), create_participant(200, 0)];
    assert!(file.is_subset(&participants) && !file.is_subset(&Participants(replaced.into())));
    (fixture.files.write_participants(blob, &participants, file)).unwrap();
    (0..3).for_each(|_| fixture.collect_garbage(&[blob]));
    assert_eq!(fixture.read_model(blob).await.unwrap(), expected);
    let data_directory = fixture.files.directory.parent().unwrap();
    assert_eq!(read_blob(data_directory, blob).unwrap(), expected);
    let range = fixture.files.clone().read_range(blob.hash, 1_500..4_500);
    assert_eq!(range.await.unwrap(), expected[1_500..4_500]);
    (0..4).for_each(|_| fixture.collect_garbage(&[]));
    assert_eq!(fixture.list_paths(""), [] as [PathBuf; 0]);
}

#[tokio::test]
async fn step_record_stands_in_for_its_model_until_the_files_are_written() {
    let dimension = 20_000;
    let plan = TrainingSettings::default().resolve(dimension).unwrap();
    let (model, state) = (
        Model::from_flat(&vec![0.5; dimension]).unwrap(),
        Default::default(),
    );
    let mut sum = vec![0; plan.list_segments().map(|segment| segment.dimension).sum()];
    sum[..dimension].fill(3);
    let next = take_server_step(&model, &state, &plan, &sum, 2).unwrap();
    let expected = [next.model.as_bytes(), next.optimizer_state.as_bytes()].map(Bytes::clone);
    for is_restarted in [false, true] {
        let mut fixture = Fixture::create();
        let record = StepRecord {
            base: [model.as_bytes(), state.as_bytes()].map(|it| fixture.write_model(it)),
            step: fixture.write_model(next.compact_step.as_ref().unwrap().as_bytes()),
            next: expected.each_ref().map(|bytes| BlobRef::compute(bytes)),
        };
        let blobs = expected.clone().map(ChunkedBlob::compute);
        fixture.files.write_record(&record, blobs).unwrap();
        for (blob, bytes) in record.next.into_iter().zip(&expected) {
            assert!(!fixture.files.is_written(blob.hash));
            assert!(fixture.read_model(blob).await.as_ref() == Some(bytes));
        }
        let data_directory = fixture.files.directory.parent().unwrap().to_owned();
        match is_restarted {
            true => fixture.files = BlobFiles::open(&data_directory, drop).unwrap(),
            false => fixture.files.write_deferred(&record).unwrap(),
        }
        let stored = record.next.map(|blob| read_blob(&data_directory, blob));
        assert!(stored == expected.clone().map(Some), "{is_restarted}");
        assert_eq!(fixture.list_paths(STEP_EXTENSION), [] as [PathBuf; 0]);
    }
}
