//! The same world with seals: each step of one may be the last before a crash, and either store may build.

use berth_storage::SealLimits;

use super::*;

/// So small that a few commits make several chunks, tiers and files of their own.
const LIMITS: SealLimits = SealLimits {
    chunk_bytes: 200 << 10,
    shared_bytes: 8 << 10,
    file_bytes_max: 1 << 20,
    listed_bitmap_bytes: 0,
};

/// Says whether `from` had good copies of all of it.
pub fn fetch(to: &Store, from: &Store, key: ReplicaKey, shortfall: Shortfall) -> bool {
    for (commit, file) in shortfall.files {
        let id = file.id;
        let Some((download, wanted)) =
            to.begin_download(key, commit, file, berth_storage::Purpose::Growth).unwrap()
        else {
            continue;
        };
        for range in wanted {
            let Some(bytes) = from.export_range(key, id, range.start, range.end - range.start) else {
                return false;
            };
            download.write_at(range.start, &bytes).unwrap();
        }
        if !to.finish_download(&download).unwrap().is_empty() {
            return false;
        }
    }
    let arrival = |(commit, id)| Some(Arrival { key, id, commit, bytes: from.export(key, id)? });
    let Some(segments) = shortfall.segments.into_iter().map(arrival).collect() else { return false };
    to.adopt(segments, shortfall.links.into_iter().map(|link| (key, link)).collect()).unwrap();
    true
}

fn copy_seal(to: &Store, from: &Store, key: ReplicaKey, manifest: ManifestId) -> bool {
    let Some(link) = from.seal(key, manifest) else { return false };
    fetch(to, from, key, to.propose(vec![(key, link)]).unwrap().remove(0).1)
}

impl World {
    fn step_seals(&mut self) {
        let bucket = self.random.random_range(0..BUCKETS);
        let (head, seals) = (self.history[bucket].last().unwrap().0, self.seals[bucket]);
        let (store, peer) = (self.store.clone(), self.peer.0.clone());
        let (first, second) = if self.random.random() { (&store, &peer) } else { (&peer, &store) };
        let candidate = first.sealed(key(bucket), seals.generation + 1).pop();
        match (self.random.random_range(0..6), seals.next_base, candidate) {
            (0, None, _) if head != Head::EMPTY => self.seals[bucket].next_base = Some(head),
            (0..4, Some(base), None) => {
                match first.build_seal(&table(), bucket as u32, &seals, false, LIMITS) {
                    // Otherwise it stops before it has recorded its files.
                    Ok(built) if self.random.random_bool(0.8) => first.keep_built(vec![built]).unwrap(),
                    Ok(_) => {}
                    Err(error) => assert!(
                        self.is_damaged || !first.lacking([(key(bucket), base)]).is_empty(),
                        "{error}"
                    ),
                }
            }
            (0, Some(_), Some(sealed)) => drop(copy_seal(second, first, key(bucket), sealed.manifest)),
            // The peer stands for the majority.
            (1..4, Some(base), Some(Sealed { generation, manifest, rows, .. }))
                if copy_seal(&peer, first, key(bucket), manifest) =>
            {
                if let Some((_, expected, _)) = self.history[bucket].iter().find(|(head, ..)| *head == base) {
                    assert_eq!(rows, expected.len() as u64);
                }
                self.seals[bucket] = Seals { generation, base, manifest, next_base: None };
            }
            (4, ..) => self.fetch_seals(&self.heard.clone()),
            _ => {}
        }
    }

    pub fn fetch_seals(&self, catalog: &Catalog) {
        for (key, manifest) in self.store.install_seals(&catalog.keyed_votes()).unwrap() {
            copy_seal(&self.store, &self.peer.0, key, manifest);
        }
    }

    fn run_with_seals(&mut self, may_damage: bool) {
        for _ in 0..200 {
            self.step(may_damage);
            self.step_seals();
        }
        for bucket in 0..BUCKETS {
            self.finish_seal(bucket);
        }
        self.settle();
    }

    fn finish_seal(&mut self, bucket: usize) {
        let (peer, seals) = (&self.peer.0, self.seals[bucket]);
        let Some(base) = seals.next_base else { return };
        peer.keep_built(vec![peer.build_seal(&table(), bucket as u32, &seals, false, LIMITS).unwrap()])
            .unwrap();
        let Sealed { generation, manifest, .. } = peer.sealed(key(bucket), seals.generation + 1)[0];
        self.seals[bucket] = Seals { generation, base, manifest, next_base: None };
    }

    /// Both stores read the published files, and have no others.
    pub fn check_seals(&self) {
        for (bucket, seals) in self.seals.iter().enumerate().filter(|(_, seals)| seals.generation > 0) {
            for store in [&self.store, &self.peer.0] {
                let chain = store.chain(key(bucket), self.history[bucket][0].0, Depth::Head).unwrap();
                assert_eq!(chain.last().unwrap().manifest.as_ref().map(|it| it.id), Some(seals.manifest));
            }
        }
        assert_eq!(self.store.usage().files, self.peer.0.usage().files);
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(60))]

    #[test]
    fn crashes_between_the_steps_of_a_seal_lose_nothing_that_was_acknowledged(seed: u64) {
        World::new(seed).run_with_seals(false);
    }

    #[test]
    fn damage_to_sealed_files_is_refused_and_repaired(seed: u64) {
        World::new(seed).run_with_seals(true);
    }
}
