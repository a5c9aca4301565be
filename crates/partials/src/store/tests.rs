use std::fs;
use std::path::Path;

use berth_exec::Memory;
use berth_types::hash::mix;
use futures::FutureExt;

use super::*;

const ROOMY: u64 = 1 << 30;

fn open(folder: &Path, build: &str) -> Arc<Store> {
    let reservation = Memory::without_disk(1 << 30).query(usize::MAX).reserve();
    Arc::new(Store::open(folder.into(), build, 64 << 20, reservation))
}

fn text(number: u64, table: u32) -> String {
    format!("<{number} of table {table}>").repeat(1 + mix(number) as usize % 100)
}

fn put(store: &Store, number: u64, table: u32, cost_us: u32) {
    let origin = Arc::new(Origin { summary: 1, tables: vec![Purges { table: TableId(table), count: 0 }] });
    store.put(Key::of(&number), Record { bytes: text(number, table).into(), cost_us, origin });
}

async fn present(store: &Arc<Store>, numbers: impl Iterator<Item = u64>) -> usize {
    let keys = Vec::from_iter(numbers.map(|number| Key::of(&number)));
    store.load(&keys).await.unwrap().iter().flatten().count()
}

fn files(folder: &Path) -> Vec<PathBuf> {
    let mut paths = Vec::from_iter(fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()));
    paths.sort();
    paths
}

fn on_disk(folder: &Path) -> Vec<u8> {
    files(folder).iter().flat_map(|path| fs::read(path).unwrap()).collect()
}

#[tokio::test]
async fn records_outlast_a_restart_of_the_same_build_alone() {
    let folder = tempfile::tempdir().unwrap();
    let store = open(folder.path(), "one");
    (0..100).for_each(|number| put(&store, number, 0, 10));
    store.upkeep(ROOMY, &|_| false).unwrap();
    assert_eq!((files(folder.path()).len(), present(&open(folder.path(), "one"), 0..100).await), (1, 100));

    let store = open(folder.path(), "another");
    store.upkeep(ROOMY, &|_| false).unwrap();
    assert_eq!((files(folder.path()).len(), present(&store, 0..100).await), (0, 0));
}

#[tokio::test]
async fn what_saves_most_for_its_bytes_stays_within_the_budget() {
    let (folder, budget) = (tempfile::tempdir().unwrap(), 500_000);
    let store = open(folder.path(), "");
    for number in 0..3000 {
        put(&store, number, 0, if number < 50 { 10_000 } else { 10 });
        if number % 100 == 99 {
            store.upkeep(budget, &|_| false).unwrap();
            assert_eq!(on_disk(folder.path()).len() as u64, store.disk_bytes());
            assert!(store.disk_bytes() <= budget);
            present(&store, 50..100).await;
        }
    }
    let restarted = open(folder.path(), "");
    assert_eq!((present(&restarted, 0..100).await, present(&restarted, 100..1000).await), (100, 0));
    store.upkeep(0, &|_| false).unwrap();
    assert!(files(folder.path()).is_empty());
}

#[tokio::test]
async fn a_flood_of_bulky_records_calls_for_an_upkeep_and_leaves_room_for_partials() {
    let folder = tempfile::tempdir().unwrap();
    let store = open(folder.path(), "");
    assert!(store.filling().now_or_never().is_none());
    (100..40_000).for_each(|number| put(&store, number, 0, 1));
    (0..100).for_each(|number| put(&store, number, 0, 10_000));
    assert!(store.filling().now_or_never().is_some());
    store.upkeep(ROOMY, &|_| false).unwrap();
    assert_eq!(present(&open(folder.path(), ""), 0..100).await, 100);
}

#[tokio::test]
async fn records_count_against_the_workers_memory_and_stay_within_both_limits() {
    for (own_bytes, memory_bytes) in [(200_000, 1 << 20), (1 << 20, 200_000)] {
        let (folder, memory) = (tempfile::tempdir().unwrap(), Memory::without_disk(memory_bytes));
        let store = Store::open(folder.path().into(), "", own_bytes, memory.query(usize::MAX).reserve());
        for number in 0..2000 {
            (number % 20 == 0).then(|| store.upkeep(ROOMY, &|_| false).unwrap());
            put(&store, number, 0, 10);
        }
        assert_eq!(store.memory_bytes(), memory.used_bytes());
        assert!((100_000..=200_000).contains(&store.memory_bytes()));
    }
}

#[tokio::test]
async fn damage_and_restarts_lose_records_but_change_none_and_keep_none_past_a_purge() {
    for seed in 0..20 {
        let folder = tempfile::tempdir().unwrap();
        let (mut store, mut draws) = (open(folder.path(), ""), (seed << 32..).map(mix));
        let mut draw = |below: usize| draws.next().unwrap() as usize % below;
        let (mut purged_below, mut found) = (0, 0);
        let table_of = |number: u64| number as u32 % 8;
        for _ in 0..60 {
            (0..20).map(|_| draw(300) as u64).for_each(|number| put(&store, number, table_of(number), 10));
            purged_below += u32::from(draw(15) == 0);
            store.upkeep(50_000 << draw(4), &|purges| purges.table.0 < purged_below).unwrap();
            let all = String::from_utf8_lossy(&on_disk(folder.path())).into_owned();
            assert!(
                (0..purged_below).all(|table| !all.contains(&format!("of table {table}>"))),
                "seed {seed}"
            );

            let paths = files(folder.path());
            if let Some(path) = paths.get(draw(3 * paths.len() + 1)) {
                let mut bytes = fs::read(path).unwrap();
                let at = draw(bytes.len() + 1);
                match draw(3) {
                    0 => bytes.truncate(at),
                    _ => bytes.iter_mut().skip(at).take(3).for_each(|byte| *byte ^= 0x80),
                }
                fs::write(path, bytes).unwrap();
            }
            if draw(4) == 0 {
                store = open(folder.path(), "");
            }
            for number in (0..30).map(|_| draw(300) as u64) {
                for bytes in store.load(&[Key::of(&number)]).await.unwrap().into_iter().flatten() {
                    assert_eq!(bytes, text(number, table_of(number)), "seed {seed}");
                    found += 1;
                }
            }
        }
        assert!(found > 100, "seed {seed}");
    }
}

#[tokio::test]
async fn a_purge_empties_the_memory_too_of_records_that_have_no_room_on_disk() {
    let folder = tempfile::tempdir().unwrap();
    let store = open(folder.path(), "");
    (0..100).for_each(|number| put(&store, number, number as u32 / 50, 10));
    store.upkeep(0, &|purges| purges.table == TableId(0)).unwrap();
    assert_eq!((present(&store, 0..50).await, present(&store, 50..100).await), (0, 50));
    assert!(files(folder.path()).is_empty());
}
