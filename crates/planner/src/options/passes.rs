//! The passes that only save time, each with a switch. A query gives the same rows with any of them off, and
//! `tests/answers/passes.rs` holds them to that.

use serde::{Deserialize, Serialize};

use super::Options;
use crate::claims::KeyUse;

macro_rules! passes {
    ($($(#[$doc:meta])* $name:ident if $($needs:ident)and+,)*) => {
        #[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
        pub enum Pass {
            $($(#[$doc])* $name,)*
        }

        impl Options {
            pub(crate) fn runs(&self, pass: Pass) -> bool {
                !self.passes_off.contains(&pass) && match pass { $(Pass::$name => $($needs(self))&&+,)* }
            }
        }

        impl Pass {
            pub const ALL: &[Pass] = &[$(Pass::$name),*];
        }
    };
}

passes! {
    /// `rewrite/mod.rs`: an outer join to a unique key whose columns nobody reads.
    UnreadSides if always,
    /// `rewrite/symmetric.rs`
    SymmetricSums if keys and to_run,
    /// `rewrite/totals.rs`: finer groups that are only counted or joined.
    FinerGroups if keys and to_run,
    /// `rewrite/totals.rs`: an aggregate of an aggregate.
    OneGrouping if always,
    /// `rewrite/totals.rs`: calls that all pass over the same rows.
    CountedRows if always,
    /// `rewrite/single_rows.rs`: groups or distinct values of a unique id.
    SingleRows if keys and to_run,
    /// `rewrite/single_rows.rs`: an outer join that only repeats rows for a set.
    Repeats if keys and to_run,
    /// `rewrite/filters.rs`
    PlainConditions if always,
    /// `rewrite/numerics.rs`
    DecimalSums if always,
    /// `rewrite/first_rows.rs`: a top N of an outer join.
    TopBeforeJoin if always,
    /// `rewrite/first_rows.rs`: a filter on a rank.
    FirstRanks if always,
    /// `rewrite/likely_first.rs`
    LikelyFirst if keys and to_run,
    /// `distribute/coarser.rs`
    Coarser if to_run,
    /// `distribute/shifted_sums.rs`
    ShiftedSums if always,
    /// `distribute/local_keys.rs`
    LocalKeys if keys and to_run,
    /// `distribute/distinct.rs`: bitmaps of each slice of a range.
    DistinctInSlices if keys and to_run,
    /// `distribute/distinct.rs`: counts that add up.
    DistinctInPlace if always,
    /// `distribute/distinct.rs`: a grouping for each argument.
    DistinctByGroups if always,
    /// `distribute/costly_distinct.rs`
    ArgumentsOnce if always,
    /// `distribute/eager.rs`
    Eager if always,
    /// `distribute/aggregate.rs`
    FinestSetFirst if always,
    /// `distribute/star.rs`
    Star if to_run,
    /// `distribute/window.rs`
    EarlyRanks if always,
    /// `distribute/bins.rs`
    Bins if optional_rules,
    /// `distribute/hot_side.rs`
    HotSides if to_run,
    /// `distribute/join_filter.rs`
    JoinFilters if join_filters,
    /// `distribute/key_bitmaps.rs`
    KeyBitmaps if join_filters and any_join and to_run,
}

fn always(_: &Options) -> bool {
    true
}

/// An exported plan is SQL, which cannot say all that a tree can.
fn to_run(options: &Options) -> bool {
    !options.for_export
}

fn keys(options: &Options) -> bool {
    options.keys != KeyUse::Never
}

fn optional_rules(options: &Options) -> bool {
    options.optional_rules
}

fn join_filters(options: &Options) -> bool {
    options.join_filters != Some(false)
}

fn any_join(options: &Options) -> bool {
    options.join.is_none()
}
