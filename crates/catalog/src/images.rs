//! How versions are [saved](crate::saved) and dropped, and how images are made and erased.
//!
//! Invariant: a dropped table stays, and is repaired and moved, for as long as an image has its rows.

use std::collections::BTreeSet;
use std::sync::Arc;

use berth_types::{Code, RelationKind, Result, TableId, TableState};

use crate::room::encoded_bytes;
use crate::saved::{
    Cause, Image, Past, SPARING_SINCE_FEATURE_VERSION, SavedChange, SavedVersion, past_rights,
};
use crate::{Change, Edit, Label, Snapshot};

/// Of each cause. A further named one is refused, and any other takes the place of the oldest.
const VERSIONS_MAX: usize = 200;
/// With its number, it is the name of one that nobody has named.
const AUTOMATIC: &str = "auto_";
/// What VACUUM puts for the time of its deletes, so that no image outlasts it.
const AT_ONCE: Option<u64> = Some(0);

impl Snapshot {
    /// Oldest first.
    pub fn saved_versions(&self) -> &[SavedVersion] {
        &self.saved.versions
    }

    pub fn saved_with(&self, image: &Image) -> &[SavedVersion] {
        self.saved.among(&image.numbers)
    }

    /// Whether a named snapshot has it. Only a purge of the whole table then erases it.
    pub fn is_named(&self, image: &Image) -> bool {
        self.saved_with(image).iter().any(|saved| saved.cause == Cause::Named)
    }

    /// Of the named snapshots that have any of these.
    pub fn names_with<'a>(&'a self, images: impl Iterator<Item = &'a Image>) -> BTreeSet<&'a str> {
        let saved = images.flat_map(|image| self.saved_with(image));
        saved.filter(|it| it.cause == Cause::Named).map(|it| it.name.as_str()).collect()
    }

    /// Those with rows, under this id or an earlier one.
    pub fn all_images_of(&self, table: TableId) -> impl Iterator<Item = &Image> {
        self.ids_of(table).into_iter().flat_map(|id| self.images_of(id)).filter(|image| image.has_rows())
    }

    /// Those of them that may have a row which the table has lost.
    pub fn images_with_lost_rows(&self, table: TableId) -> impl Iterator<Item = &Image> {
        let was_emptied = move |id| id != table && !self.saved.pasts[&id].is_only_relaid;
        self.all_images_of(table)
            .filter(move |it| it.deleted_since_s.is_some() || was_emptied(it.state.table.id))
    }

    /// By a VACUUM before feature version 7, which marked it with a label.
    pub fn was_spared(&self, image: &Image) -> bool {
        let (table, number) = image.name();
        // No role can have this name.
        let label = Label::new(Some("\0vacuum"), &format!("{} {} {number}", self.cluster, table.0));
        self.committed_as(label).is_some()
    }

    /// Of the named snapshots that keep rows which a VACUUM was to erase.
    pub fn names_with_lost_rows(&self, table: TableId) -> impl Iterator<Item = &str> {
        let spared = self.images_with_lost_rows(table).filter(|image| self.is_named(image));
        let saved = spared.flat_map(|image| self.saved_with(image));
        saved.filter(|it| it.cause == Cause::Named).map(|it| it.name.as_str())
    }

    /// Of the named snapshots that have the table, as it is or as it was.
    pub fn names_with_table(&self, table: TableId) -> BTreeSet<&str> {
        let as_it_is = self.saved.among(&(self.unchanged_from(table)..u64::MAX)).iter();
        let as_it_is = as_it_is.filter(|it| it.cause == Cause::Named && self.visible_table(table).is_some());
        as_it_is.map(|it| it.name.as_str()).chain(self.names_with(self.all_images_of(table))).collect()
    }

    fn erasure_by_vacuum(&self, table: TableId) -> Vec<(TableId, u64)> {
        let automatic = self.images_with_lost_rows(table).filter(|image| !self.is_named(image));
        automatic.map(Image::name).collect()
    }

    pub(crate) fn spares_images(&self) -> bool {
        self.feature_version >= SPARING_SINCE_FEATURE_VERSION
    }

    /// By table, and then oldest first.
    pub fn images(&self) -> impl Iterator<Item = &Image> {
        self.saved.pasts.values().flat_map(|past| &past.images)
    }

    /// It stays at its address for as long as it stays as it is.
    pub fn images_of(&self, table: TableId) -> &[Image] {
        self.saved.pasts.get(&table).map_or(&[], |past| &past.images)
    }

    /// Whether the table would be gone but for its images.
    pub fn is_only_saved(&self, table: TableId) -> bool {
        self.has_saved_rows(table) && self.is_discarded(table)
    }

    /// How many times images have gone that outlasted a purge. Workers then sweep again.
    pub fn late_purges(&self, table: TableId) -> u32 {
        self.retained.get(&table).map_or(0, |retained| retained.late_purges)
    }

    /// Whether an image has the table, under this id or an earlier one.
    pub fn has_images(&self, table: TableId) -> bool {
        self.ids_of(table).into_iter().any(|id| self.has_saved_rows(id))
    }

    pub(crate) fn change_saved(&mut self, change: &SavedChange) -> Result<()> {
        match change {
            SavedChange::Save { name: None, unix_us } => self.save(None, Cause::Periodic, *unix_us),
            SavedChange::Save { name: Some(name), unix_us } => {
                self.check_may_save(name)?;
                self.save(Some(name), Cause::Named, *unix_us)
            }
            SavedChange::Drop(numbers) => self.drop_saved(numbers),
            SavedChange::Erase(images) => {
                images.iter().for_each(|&(id, start)| self.erase(id, |image| image.numbers.start == start))
            }
            &SavedChange::Vacuum(table) => {
                if self.spares_images() {
                    self.change_saved(&SavedChange::Erase(self.erasure_by_vacuum(table)))?;
                    self.put_off_erasure(table);
                } else {
                    for id in self.ids_of(table) {
                        self.erase(id, |image| id != table || image.deleted_since_s.is_some());
                    }
                }
                self.begin_purge(table)?;
                self.pass_purge_to_drafts(table);
                if let Some(retained) = self.retained.get_mut(&table).map(Arc::make_mut) {
                    retained.purging_since_s = retained.purging_since_s.and(AT_ONCE);
                }
            }
        }
        Ok(())
    }

    /// Marks the images that VACUUM has spared, so that each goes with its last named snapshot.
    fn put_off_erasure(&mut self, table: TableId) {
        for name in Vec::from_iter(self.images_with_lost_rows(table).map(Image::name)) {
            if let Some(image) = self.past_mut(name.0).images.iter_mut().find(|it| it.name() == name) {
                image.deleted_since_s = AT_ONCE;
            }
        }
    }

    fn check_may_save(&self, name: &str) -> Result<()> {
        if name.strip_prefix(AUTOMATIC).is_some_and(|rest| rest.parse::<u64>().is_ok()) {
            Err(Code::ReservedName
                .error(format!("names like \"{name}\" are reserved for automatic snapshots")))
        } else if self.saved.versions.iter().any(|it| it.name == name) {
            Err(Code::DuplicateObject.error(format!("snapshot \"{name}\" already exists")))
        } else if self.saved.versions.iter().filter(|it| it.cause == Cause::Named).count() >= VERSIONS_MAX {
            Err(Code::TooComplex.error(format!("there may be {VERSIONS_MAX} named snapshots: drop some")))
        } else {
            Ok(())
        }
    }

    fn save(&mut self, name: Option<&str>, cause: Cause, unix_us: i64) {
        let number = self.saved.next_number.max(self.version.0);
        let name = name.map_or_else(|| format!("{AUTOMATIC}{number}"), str::to_owned);
        let versions = Arc::make_mut(&mut self.saved.versions);
        versions.push(SavedVersion { number, name, cause, unix_us, version: self.version });
        self.saved.next_number = number + 1;
        if self.feature_version >= past_rights::SINCE_FEATURE_VERSION {
            self.saved.rights.save(number);
        }
        if let Some(oldest) = versions.iter().rev().filter(|it| it.cause == cause).nth(VERSIONS_MAX) {
            let number = oldest.number;
            self.drop_saved(&[number]);
        }
    }

    fn drop_saved(&mut self, numbers: &[u64]) {
        numbers.iter().for_each(|number| self.saved.rights.forget(*number, &self.access));
        Arc::make_mut(&mut self.saved.versions).retain(|it| !numbers.contains(&it.number));
        let saved = self.saved.clone();
        let is_needed = |image: &Image| !saved.among(&image.numbers).is_empty();
        for (&id, past) in &saved.pasts {
            if !past.images.iter().all(is_needed) {
                self.change_images(id, |images| images.retain(is_needed));
            }
            self.forget_needless_past(id);
        }
        if self.spares_images() {
            let is_due = |it: &&Image| it.has_rows() && it.deleted_since_s == AT_ONCE && !self.is_named(it);
            for name in Vec::from_iter(self.images().filter(is_due).map(Image::name)) {
                self.erase(name.0, |image| image.name() == name);
            }
        }
    }

    fn forget_needless_past(&mut self, id: TableId) {
        let past = &self.saved.pasts[&id];
        let is_new =
            self.visible_table(id).is_some() && !self.saved.among(&(0..past.unchanged_from)).is_empty();
        if past.images.is_empty() && !is_new {
            self.saved.pasts.remove(&id);
        }
    }

    fn erase(&mut self, id: TableId, is_chosen: impl Fn(&Image) -> bool) {
        let goes = |image: &Image| !image.is_erased() && is_chosen(image);
        if self.images_of(id).iter().any(goes) {
            self.change_images(id, |images| images.iter_mut().filter(|it| goes(it)).for_each(erase));
        }
    }

    fn change_images(&mut self, id: TableId, change: impl FnOnce(&mut Vec<Image>)) {
        let before = self.outlasting_a_purge(id);
        change(&mut self.past_mut(id).images);
        let Some(group) = self.retained_table(id).map(|state| state.table.group) else { return };
        let after = self.outlasting_a_purge(id);
        let is_purged = after < before && (after == 0 || self.spares_images());
        Arc::make_mut(&mut self.retained[&id]).late_purges += u32::from(is_purged);
        if is_purged {
            self.note_erasure();
        }
        self.release_group(group);
    }

    /// How many of its images do. A table that was truncated has no purges of its own, so then all count.
    fn outlasting_a_purge(&self, id: TableId) -> usize {
        let Some(table) = self.retained.get(&id) else { return 0 };
        let all_count = self.spares_images() && self.is_discarded(id);
        let unpurged = [None, self.purging_since_s(id), table.deleted_since_s];
        let images = self.images_of(id).iter().filter(|image| image.has_rows());
        images.filter(|image| all_count || !unpurged.contains(&image.deleted_since_s)).count()
    }

    /// Before a change is applied. Returns this version, if [`Snapshot::make_images`] will need it.
    pub(crate) fn prepare_images(&mut self, change: &Change) -> Option<Snapshot> {
        let may_need_images = match change {
            Change::Commit(commit) => {
                let asked = commit.edits.iter().find_map(|edit| match *edit {
                    Edit::Save { cause, unix_us } => Some((cause, unix_us)),
                    _ => None,
                });
                asked.into_iter().for_each(|(cause, unix_us)| self.save(None, cause, unix_us));
                !commit.edits.is_empty()
                    || commit.tables.iter().any(|delta| {
                        self.unchanged_from(delta.table) < self.saved.next_number
                            || delta.deletes_at_s.is_some() && self.deleted_since_s(delta.table).is_none()
                    })
            }
            // They change no table's rows or definition.
            Change::Batch(_) | Change::Saved(_) | Change::Fence { .. } | Change::RequestLock(_) => false,
            Change::Watermark(_) | Change::BeginSeals { .. } | Change::PublishSeals { .. } => false,
            Change::Draft { .. } | Change::PlanMoves { .. } | Change::FinishMoves { .. } => false,
            _ => true,
        };
        (may_need_images && !self.saved.versions.is_empty()).then(|| self.clone())
    }

    /// After `change` has made this version of the one `before`.
    pub(crate) fn make_images(&mut self, before: &Snapshot, change: &Change) {
        let (changed, edits) = match change {
            Change::Commit(commit) if commit.edits.is_empty() => {
                (commit.tables.iter().map(|delta| delta.table).collect(), &[][..])
            }
            Change::Commit(commit) => (self.tables_changed_since(before), &commit.edits[..]),
            _ => (self.tables_changed_since(before), &[][..]),
        };
        for &id in &changed {
            if before.visible_table(id).map(Arc::as_ptr) != self.visible_table(id).map(Arc::as_ptr) {
                self.make_image(before, id);
            }
        }
        for &id in &changed {
            if before.drafts.contains_key(&id) && !self.drafts.contains_key(&id) {
                self.inherit_images(id, edits);
            }
        }
        // A dropped table's rights are forgotten with its last id, which may have no image to keep it.
        let was_dropped = |id: &&TableId| {
            self.spares_images() && before.table(**id).is_some() && self.table(**id).is_none()
        };
        for &id in Vec::from_iter(changed.iter().filter(was_dropped)) {
            for earlier in self.ids_of(id) {
                self.set_acl(earlier, self.access.table(id).clone());
            }
        }
        // Later drops of the same commit may have pushed them out of the recycle bin already.
        let recycled = BTreeSet::from_iter(edits.iter().filter_map(|edit| match *edit {
            Edit::Recycle { table, .. } if self.spares_images() => Some(table),
            _ => None,
        }));
        for &id in &changed {
            let is_table = self.retained_table(id).is_some_and(|it| it.table.kind() == RelationKind::Table);
            let was_purged =
                before.table(id).is_some() && !recycled.contains(&id) || edits.contains(&Edit::Purge(id));
            if is_table && self.is_discarded(id) && was_purged {
                self.ids_of(id).into_iter().for_each(|id| self.erase(id, |_| true));
            } else if let Some(since_s) = self.unpurged_since_s(id) {
                self.ids_of(id).into_iter().for_each(|id| self.note_deletes(id, since_s));
            }
        }
    }

    fn make_image(&mut self, before: &Snapshot, id: TableId) {
        // Every saved version shows it as it is.
        if self.visible_table(id).is_some_and(|state| state.table.is_system()) {
            return;
        }
        let numbers = self.unchanged_from(id)..self.saved.next_number;
        if let Some(state) = before.visible_table(id).filter(|_| !self.saved.among(&numbers).is_empty()) {
            let generations = Vec::from_iter(before.retained[&id].seals.iter().map(|seal| seal.generation));
            let mut image = Image {
                numbers: numbers.clone(),
                bytes: (encoded_bytes(state) + encoded_bytes(&generations)) as u64,
                state: state.clone(),
                generations: Arc::new(generations),
                deleted_since_s: before.unpurged_since_s(id),
            };
            let is_spared = self.spares_images() && self.is_named(&image);
            if image.deleted_since_s == AT_ONCE && !is_spared || state.table.is_temporary() {
                erase(&mut image);
            }
            self.past_mut(id).images.push(image);
        }
        if !numbers.is_empty() {
            self.past_mut(id).unchanged_from = numbers.end;
        }
        self.forget_needless_past(id);
    }

    fn inherit_images(&mut self, successor: TableId, edits: &[Edit]) {
        let replaced = self.retained[&successor].replaces.clone();
        if replaced.is_empty() {
            return;
        }
        let is_switch = self.is_whole_copy(successor, edits);
        let pasts =
            self.saved.pasts.iter().filter(|(id, it)| replaced.contains(&it.successor.unwrap_or(**id)));
        for id in Vec::from_iter(pasts.map(|(id, _)| *id)) {
            let past = self.past_mut(id);
            past.is_only_relaid = is_switch && (past.is_only_relaid || past.successor.is_none());
            past.successor = Some(successor);
        }
    }

    /// Whether only changes of layout lead to the draft, and no row was deleted on the way.
    fn is_whole_copy(&self, mut draft: TableId, edits: &[Edit]) -> bool {
        for edit in edits.iter().rev() {
            if let Edit::Replace { old, new } = edit
                && *new == draft
            {
                if !Edit::copies(edits).any(|copy| copy == draft) || self.deleted_since_s(old.id).is_some() {
                    return false;
                }
                draft = old.id;
            }
        }
        true
    }

    fn note_deletes(&mut self, id: TableId, since_s: u64) {
        if self.images_of(id).iter().any(|image| image.deleted_since_s.is_none()) {
            let saved = self.saved.clone();
            for image in &mut self.past_mut(id).images {
                // Its files had no deleted row when it was saved, even if a VACUUM has dated its successor's earlier.
                let saved_s = saved.among(&image.numbers).first().map_or(0, |it| it.unix_us / 1_000_000);
                image.deleted_since_s.get_or_insert(if Some(since_s) == AT_ONCE {
                    saved_s as u64
                } else {
                    since_s
                });
            }
        }
    }

    /// Those that have a past, of the ids that the table has had. None if it lives on under a later one.
    fn ids_of(&self, table: TableId) -> Vec<TableId> {
        let has_earlier = self.retained.get(&table).is_some_and(|it| !it.replaces.is_empty());
        let pasts = self.saved.pasts.range(if has_earlier { TableId(0) } else { table }..=table);
        pasts.filter(|(id, past)| past.successor.unwrap_or(**id) == table).map(|(id, _)| *id).collect()
    }

    fn unpurged_since_s(&self, id: TableId) -> Option<u64> {
        self.purging_since_s(id).or(self.deleted_since_s(id))
    }

    pub(crate) fn is_discarded(&self, id: TableId) -> bool {
        self.retained.get(&id).is_some_and(|table| table.discarded_at().is_some())
    }

    pub(crate) fn unchanged_from(&self, id: TableId) -> u64 {
        self.saved.pasts.get(&id).map_or(0, |past| past.unchanged_from)
    }

    fn past_mut(&mut self, id: TableId) -> &mut Past {
        Arc::make_mut(self.saved.pasts.entry(id).or_default())
    }
}

/// Its definition stays, so that a query of it gets a true error, and finds no other table on its search path.
fn erase(image: &mut Image) {
    image.state =
        Arc::new(TableState { buckets: Vec::new(), ..TableState::empty(image.state.table.clone()) });
    (image.generations, image.bytes) = (Arc::default(), encoded_bytes(&image.state) as u64);
}
