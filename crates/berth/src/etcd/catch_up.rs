//! Brings a member's disk up to date while its etcd is not running. The [parent](super) says why that is enough.
//!
//! 1. A [`Survey`] asks every other member for its term and the position of its last entry. A log of
//!    another [history](histories) counts as an empty disk.
//! 2. If one has a newer log, it becomes the *donor*, and this member appends the donor's entries after its own commit
//!    index.
//! 3. If this member has no usable log or database, or the donor's log does not reach back so far, it copies the
//!    donor's snapshot, database and log instead.
//! 4. Either way it records the highest term seen, with a vote for itself, so that it cannot vote twice in that term.

use std::cmp::Reverse;
use std::fs::File;
use std::io::{self, Write};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use futures::future::join_all;

use super::disk::{Disk, Vouch};
use super::histories;
use super::members::{Member, Members};
use super::raft::{self, Entry, HardState, Identity, SnapshotFile, Summary};
use super::reports::{ask_despite_stall, ask_for_report, ask_for_whole_log};
use super::wal::Wal;
use super::wire::{Report, Request, Wire};

/// The term of the entries that list a new cluster's members. Every leader has a later one.
const FOUNDING_TERM: u64 = 1;
const OVERRIDE: &str = "`berth catalog --config FILE --vouch present`";

/// What all members had on their disks, at some time since this one stopped.
pub struct Survey<'a> {
    members: &'a Members,
    disk: &'a Disk,
    own: Option<Summary>,
    others: Vec<(&'a Member, Summary)>,
    /// Nobody has any data, and the operator has said that the cluster is new.
    pub is_founding: bool,
}

/// The databases that a member has had since it started.
#[derive(Default)]
pub struct Databases {
    /// The donor of the one on its disk. None if that is its own.
    donor: Option<String>,
    is_unfit: bool,
    /// Donors whose databases proved damaged.
    pub bad_donors: Vec<String>,
    /// Each goes to another donor than the last.
    copies_begun: usize,
}

impl Databases {
    /// Has the next catch-up replace the one on the disk.
    pub fn reject(&mut self, is_damaged: bool) {
        self.is_unfit = true;
        self.bad_donors.extend(self.donor.clone().filter(|_| is_damaged));
    }
}

impl<'a> Survey<'a> {
    /// Fails with the reason why the member must wait.
    pub async fn take(members: &'a Members, disk: &'a Disk) -> Result<Survey<'a>> {
        let vouch = disk.vouched()?;
        let is_overridden = vouch == Some(Vouch::Present);
        members.set_narrow(None);
        let reports = join_all(members.others().iter().map(|member| ask_for_report(members, member))).await;
        let (mut others, mut silent) = (Vec::new(), Vec::new());
        for (member, report) in members.others().iter().zip(reports) {
            match report {
                Ok(Report { log }) => others.extend(log.map(|log| (member, log))),
                Err(error) => silent.push((member, error)),
            }
        }
        let mut is_proved = false;
        if let ([(member, log)], [_]) = (&mut others[..], &silent[..])
            && members.others().len() == 2
            && let Ok(whole) = ask_for_whole_log(members, member).await
        {
            (*log, is_proved) = (whole, true);
        }
        if let [(member, error)] = &silent[..]
            && !is_proved
            && !is_overridden
            && !is_refusal(error)
            && let Ok(Report { log }) = ask_despite_stall(members, member).await
        {
            others.extend(log.map(|log| (*member, log)));
            silent.clear();
        }
        if let Some((member, error)) = silent.first().filter(|_| !is_overridden && !is_proved) {
            bail!(
                "this disk may be old or empty, so the member waits to hear from {} ({error:#}). If that one is gone for \
                 good, see {OVERRIDE}",
                member.name
            );
        }
        let own = Wal::read_end(&disk.files().wal())?.map(|wal| wal.summary());
        let logs: Vec<Summary> = others.iter().map(|(_, log)| *log).chain(own).collect();
        let is_unused = logs.iter().all(|log| log.last.term <= FOUNDING_TERM);
        let is_founding = is_unused && own.is_none() && vouch == Some(Vouch::New);
        ensure!(
            logs.iter().all(|log| log.identity.cluster == logs[0].identity.cluster),
            "the members' disks are of different clusters: empty the one that does not belong"
        );
        ensure!(
            is_founding || !logs.is_empty(),
            "no member has any data. For a new cluster, or to have the workers bring the catalog back, run `berth catalog \
             --config FILE --vouch new`"
        );
        ensure!(
            is_unused || 2 * logs.len() > members.others().len() + 1 || is_overridden || is_proved,
            "most members have lost their disks. If the disks are gone for good, \
             see {OVERRIDE}"
        );
        let logs = others.iter().map(|&(member, log)| (Some(member), log)).chain(own.map(|own| (None, own)));
        let logs = histories::prevailing(members, disk, &Vec::from_iter(logs)).await?;
        if own.is_some() && logs.iter().all(|(member, _)| member.is_some()) {
            histories::clear_acknowledgements(members).await?;
        }
        let own = logs.iter().find(|(member, _)| member.is_none()).map(|(_, log)| *log);
        let others = Vec::from_iter(logs.iter().filter_map(|&(member, log)| Some((member?, log))));
        Ok(Survey { members, disk, own, others, is_founding })
    }

    /// Afterwards the member's log is as new as any that was seen, and it has used its vote in every term seen.
    pub async fn catch_up(&self, databases: &mut Databases) -> Result<()> {
        let newest = self.others.iter().max_by_key(|(_, log)| log.last);
        if let Some(own) = self.own.filter(|_| !databases.is_unfit) {
            let fetched = match newest.filter(|(_, log)| log.last > own.last) {
                Some((donor, _)) => {
                    let mut wire = self.members.ask(donor, &Request::EntriesAfter(own.commit)).await?;
                    self.receive_entries(&mut wire, own.commit).await?
                }
                None => Some((own, Vec::new())),
            };
            if let Some((log, entries)) = fetched
                && let Some(wal) = Wal::read_from(&self.disk.files().wal(), own.commit)?
            {
                let log = Summary { commit: log.commit.max(own.commit), ..log };
                wal.append(&entries, self.hard_state(own.identity, log))?;
                tracing::info!(from = ?own.last, to = ?log.last, "the log has caught up");
                return Ok(());
            }
        }
        let mut donors = self.others.clone();
        donors.retain(|(member, _)| !databases.bad_donors.contains(&member.name));
        donors.sort_by_key(|(_, log)| Reverse(log.last));
        ensure!(!donors.is_empty(), "no other member has a log and a sound database to copy");
        let (donor, _) = donors[databases.copies_begun % donors.len()];
        databases.copies_begun += 1;
        self.copy_everything(donor, databases.donor.is_some())
            .await
            .with_context(|| format!("cannot copy the data of {}", donor.name))?;
        tracing::info!(donor = donor.name, "copied another member's data");
        (databases.donor, databases.is_unfit) = (Some(donor.name.clone()), false);
        Ok(())
    }

    async fn copy_everything(&self, donor: &Member, replaces_a_copy: bool) -> Result<()> {
        let copy = self.disk.begin_copy()?;
        let mut wire = self.members.ask(donor, &Request::Everything).await?;
        let snapshot: Option<SnapshotFile> = wire.receive().await?;
        snapshot.iter().try_for_each(|file| copy.save_snapshot(file))?;
        let mut database = File::create_new(copy.database())?;
        while let Some(chunk) = Some(wire.receive::<Bytes>().await?).filter(|chunk| !chunk.is_empty()) {
            database.write_all(&chunk)?;
        }
        let base = snapshot.as_ref().map(|file| file.position).unwrap_or_default();
        let received = self.receive_entries(&mut wire, base.index).await?;
        let (log, entries) = received.context("its log does not reach back to its snapshot")?;
        database.sync_all()?;
        let own_url = self.members.peer_url(self.members.own());
        let member = raft::member_id(&own_url, snapshot.as_ref(), &entries)
            .with_context(|| format!("its cluster has no member at {own_url}: check --members"))?;
        let identity = Identity { member, ..log.identity };
        Wal::create(&copy.wal(), identity, base)?.append(&entries, self.hard_state(identity, log))?;
        self.disk.install(copy, replaces_a_copy)
    }

    /// None if the donor's log does not reach back to `after`.
    async fn receive_entries(&self, wire: &mut Wire, after: u64) -> Result<Option<(Summary, Vec<Entry>)>> {
        let Some(log): Option<Summary> = wire.receive().await? else { return Ok(None) };
        ensure!(self.logs().all(|seen| seen.last <= log.last), "its log is not the newest");
        let mut entries = Vec::new();
        for index in after + 1..=log.last.index {
            let entry: Entry = wire.receive().await?;
            ensure!(entry.index == index, "entry {} came in the place of {index}", entry.index);
            entries.push(entry);
        }
        Ok(Some((log, entries)))
    }

    /// The member may have forgotten a vote in the last term, and a vote for itself keeps it from giving another.
    fn hard_state(&self, own: Identity, log: Summary) -> HardState {
        let term = self.logs().map(|seen| seen.term).fold(log.term, u64::max);
        HardState { term, vote: own.member, commit: log.commit }
    }

    fn logs(&self) -> impl Iterator<Item = Summary> {
        self.others.iter().map(|(_, log)| *log).chain(self.own)
    }
}

/// Whether the member is simply down.
fn is_refusal(error: &anyhow::Error) -> bool {
    error.downcast_ref::<io::Error>().is_some_and(|error| error.kind() == io::ErrorKind::ConnectionRefused)
}
