//! What a session can set. All but the timeout, the resource group, the page, the snapshot, the limits of memory and of withheld rows, and the cache's switch are baselines and overrides for tests.

use std::str::FromStr;
use std::sync::Arc;
use std::time::Duration;

use berth_binder::SessionValues;
use berth_catalog::RESOURCE_GROUP;
use berth_planner::KeyUse;
use berth_scheduler::placement::Policy;
use berth_scheduler::supervisor::Routing;
use berth_sql::literals::Zone;
use berth_sql::times::Times;
use berth_types::{Code, DEFAULT_GROUP, Error, Result, SearchPath};

use crate::{AS_OF, AsOf, Site, StatementFiles};

#[derive(Debug, Clone, Default)]
pub struct Settings {
    /// None means the coordinator's default, and zero the longest that it allows.
    pub statement_timeout: Option<Duration>,
    /// None means that of the session's role.
    pub resource_group: Option<Arc<str>>,
    /// In an overload, queries that name one page are let in or refused together.
    pub(crate) page: Option<Arc<str>>,
    /// The snapshot that the session reads.
    pub as_of: Option<AsOf>,
    /// Its copies take no records of what feeds have deleted.
    pub copies_only_rows: bool,
    pub(crate) planner: berth_planner::Options,
    pub(crate) placement: Policy,
    pub(crate) supervisor: berth_scheduler::supervisor::Options,
    pub(crate) never_hedge: bool,
    pub(crate) files: Option<Arc<StatementFiles>>,
    /// None goes by size.
    writes_on_workers: Option<bool>,
    /// None goes by the disk and the timeout.
    pub(crate) withheld_bytes: Option<u64>,
}

const PAGE: &str = "berth.page";
const TIME_UNITS_US: &[(&str, f64)] =
    &[("", 1e3), ("us", 1.0), ("ms", 1e3), ("s", 1e6), ("min", 6e7), ("h", 3.6e9), ("d", 8.64e10)];
const SIZE_UNITS: &[(&str, f64)] =
    &[("", 1.0), ("b", 1.0), ("kb", 1024.0), ("mb", 1048576.0), ("gb", 1073741824.0)];
const SWITCH: &[(&str, bool)] = &[("on", true), ("off", false), ("true", true), ("false", false)];
const ROUTING: &[(&str, Routing)] =
    &[("auto", Routing::Cheapest), ("direct", Routing::Direct), ("relayed", Routing::Relayed)];
/// Each is the pair (never hedge, always hedge).
const HEDGING: &[(&str, (bool, bool))] =
    &[("auto", (false, false)), ("off", (true, false)), ("always", (false, true))];
const KEYS: &[(&str, KeyUse)] =
    &[("auto", KeyUse::WhereTheyPay), ("off", KeyUse::Never), ("always", KeyUse::Always)];

const WRITES: &[(&str, Option<bool>)] =
    &[("auto", None), ("workers", Some(true)), ("coordinator", Some(false))];

struct Setting {
    name: &'static str,
    /// Given the value in lower case.
    set: fn(&mut Settings, &str) -> Result<()>,
    show: fn(&Settings) -> String,
}

const ALL: &[Setting] = &[
    Setting {
        name: "statement_timeout",
        set: |all, value| parse_duration(value).map(|timeout| all.statement_timeout = Some(timeout)),
        show: |all| match all.statement_timeout.unwrap_or_default().as_millis() {
            0 => "0".into(),
            milliseconds if milliseconds % 1000 == 0 => format!("{}s", milliseconds / 1000),
            milliseconds => format!("{milliseconds}ms"),
        },
    },
    Setting {
        name: RESOURCE_GROUP,
        set: |all, value| {
            berth_catalog::check_name_size(value).map(|()| all.resource_group = Some(value.into()))
        },
        show: |all| all.resource_group.as_deref().unwrap_or(DEFAULT_GROUP).into(),
    },
    Setting {
        name: PAGE,
        set: |all, value| {
            berth_catalog::check_name_size(value)
                .map(|()| all.page = (!value.is_empty()).then(|| value.into()))
        },
        show: |all| all.page.as_deref().unwrap_or_default().into(),
    },
    Setting {
        name: AS_OF,
        set: |all, value| {
            berth_catalog::check_name_size(value)
                .map(|()| all.as_of = (!value.is_empty()).then(|| AsOf::new(value)))
        },
        show: |all| all.as_of.as_ref().map_or("", |as_of| &as_of.text).into(),
    },
    Setting {
        name: "berth.query_memory",
        set: |all, value| unless_auto(value, size_bytes).map(|bytes| all.planner.memory_bytes = bytes),
        show: |all| or_auto(all.planner.memory_bytes),
    },
    Setting {
        name: "berth.copy_deletes",
        set: |all, value| switch(value).map(|on| all.copies_only_rows = !on),
        show: |all| word_for(!all.copies_only_rows, SWITCH),
    },
    Setting {
        name: "berth.query_cache",
        set: |all, value| switch(value).map(|on| all.planner.query_cache = on),
        show: |all| word_for(all.planner.query_cache, SWITCH),
    },
    Setting {
        name: "berth.view_rewrite",
        set: |all, value| switch(value).map(|on| all.planner.view_rewrite = on),
        show: |all| word_for(all.planner.view_rewrite, SWITCH),
    },
    // `off` gains nothing. Use it to check or to measure the plans that are kept for shapes. See journal/plan-shapes.md.
    Setting {
        name: "berth.plan_shapes",
        set: |all, value| switch(value).map(|on| all.planner.uses_shapes = on),
        show: |all| word_for(all.planner.uses_shapes, SWITCH),
    },
    // `off` spares a new text one round trip, and has each coordinator plan it. See journal/shared-plans.md.
    Setting {
        name: "berth.shared_plans",
        set: |all, value| switch(value).map(|on| all.planner.shares_plans = on),
        show: |all| word_for(all.planner.shares_plans, SWITCH),
    },
    // `always` lets a test's small tables meet the plans that rest on keys, and proves those whatever it costs. `off`
    // only makes plans slower. Use it to check an answer. See journal/proven-keys.md.
    Setting {
        name: "berth.proven_keys",
        set: |all, value| one_of(value, KEYS).map(|keys| all.planner.keys = keys),
        show: |all| word_for(all.planner.keys, KEYS),
    },
    // `off` only makes plans slower. Use it to check an answer. See journal/sound-rules.md.
    Setting {
        name: "berth.optional_rules",
        set: |all, value| switch(value).map(|on| all.planner.optional_rules = on),
        show: |all| word_for(all.planner.optional_rules, SWITCH),
    },
    // `off` only makes planning slower. Use it to check a plan. See journal/outside-the-workers.md.
    Setting {
        name: "berth.skip_idle_rules",
        set: |all, value| switch(value).map(|on| all.planner.skips_idle_rules = on),
        show: |all| word_for(all.planner.skips_idle_rules, SWITCH),
    },
    // Forcing a strategy lets a test reach each on small data; no gain was measured. Off, since it ignores
    // what the join costs. Force one in tests, or to check the planner's choice. See
    // journal/differential-testing.md.
    Setting {
        name: "berth.join",
        set: |all, value| unless_auto(value, parse).map(|join| all.planner.join = join),
        show: |all| or_auto(all.planner.join),
    },
    // `on` filters even where the estimates say not to. A filter took TPC-H 17 from 981 to 300 ms, but TPC-DS
    // 2 from 93 to 133 ms, so the default goes by cost. Force it in tests, or where the estimates are wrong.
    // See journal/join-filters.md.
    Setting {
        name: "berth.join_filters",
        set: |all, value| unless_auto(value, switch).map(|on| all.planner.join_filters = on),
        show: |all| or_auto(all.planner.join_filters.map(|on| word_for(on, SWITCH))),
    },
    // Takes small data down the paths of large data; no gain was measured. Off, since those paths only add
    // work there. Turn it on in tests of answers. See journal/differential-testing.md.
    Setting {
        name: "berth.always_split",
        set: |all, value| {
            switch(value).map(|on| (all.planner.always_split, all.supervisor.always_vary) = (on, on))
        },
        show: |all| word_for(all.planner.always_split, SWITCH),
    },
    // Lets a test's small tables meet the cache of partials; no gain was measured. Off, since it stores
    // partials that may never be asked for again. Turn it on in tests of answers. See
    // journal/cached-partials.md.
    Setting {
        name: "berth.always_cache",
        set: |all, value| switch(value).map(|on| all.planner.always_cache = on),
        show: |all| word_for(all.planner.always_cache, SWITCH),
    },
    // `random` and `least_loaded` gain nothing: they gave the busiest worker 2.36 and 6.17 times the mean
    // rows, and `tracked` 1.75 without read replicas. Use them only as baselines. See journal/herding.md.
    Setting {
        name: "berth.replica_choice",
        set: |all, value| parse(value).map(|choice| all.placement.choice = choice),
        show: |all| all.placement.choice.to_string(),
    },
    Setting {
        name: "berth.read_replicas",
        set: |all, value| switch(value).map(|on| all.placement.uses_read_replicas = on),
        show: |all| word_for(all.placement.uses_read_replicas, SWITCH),
    },
    Setting {
        name: "berth.speed_factors",
        set: |all, value| switch(value).map(|on| all.placement.uses_speed_factors = on),
        show: |all| word_for(all.placement.uses_speed_factors, SWITCH),
    },
    // On 12 workers a heavy query took 135 ms `widest` and 265 `narrowest`; on 600 they gave 35 and 47
    // queries a second. Off, since neither suits both. Use them as baselines. See journal/width.md.
    Setting {
        name: "berth.width",
        set: |all, value| parse(value).map(|width| all.placement.width = width),
        show: |all| all.placement.width.to_string(),
    },
    // `always` lets a test reach splits on small buckets; no gain was measured. Off, since a split that
    // nothing waits for is only more instances. Use it in tests, and `off` as a baseline. See
    // journal/skew.md.
    Setting {
        name: "berth.skew_splitting",
        set: |all, value| parse(value).map(|skew_splitting| all.placement.skew_splitting = skew_splitting),
        show: |all| all.placement.skew_splitting.to_string(),
    },
    Setting {
        name: "berth.inline_bytes",
        set: |all, value| {
            let most = u64::from(berth_scheduler::supervisor::Options::default().inline_bytes);
            size_bytes(value).map(|bytes| all.supervisor.inline_bytes = bytes.min(most) as u32)
        },
        show: |all| all.supervisor.inline_bytes.to_string(),
    },
    Setting {
        name: "berth.wave_bytes",
        set: |all, value| {
            let most = u64::from(berth_scheduler::supervisor::Options::default().wave_bytes);
            size_bytes(value).map(|bytes| all.supervisor.wave_bytes = bytes.clamp(1, most) as u32)
        },
        show: |all| all.supervisor.wave_bytes.to_string(),
    },
    Setting {
        name: "berth.withheld_bytes",
        set: |all, value| unless_auto(value, size_bytes).map(|bytes| all.withheld_bytes = bytes),
        show: |all| or_auto(all.withheld_bytes),
    },
    // On 60 workers `direct` shuffled 1,280 MB in 518 ms, and `relayed` in 963; on 600, one query took 2.3 to
    // 5.0 s `direct`, and under 0.3 s over relays. So the default goes by cost. Force one in tests and
    // benchmarks. See journal/exchanges.md.
    Setting {
        name: "berth.routing",
        set: |all, value| one_of(value, ROUTING).map(|routing| all.supervisor.routing = routing),
        show: |all| word_for(all.supervisor.routing, ROUTING),
    },
    // `always` lets a test race every attempt with a copy; no gain was measured. Off, since it doubles the
    // work. Use it in fault tests, and `off` as a baseline. See journal/faults.md and journal/mechanisms.md.
    Setting {
        name: "berth.hedging",
        set: |all, value| {
            one_of(value, HEDGING).map(|hedging| (all.never_hedge, all.supervisor.always_hedge) = hedging)
        },
        show: |all| word_for((all.never_hedge, all.supervisor.always_hedge), HEDGING),
    },
    // `workers` has them stage even a few rows, which costs a sync more. Use it in tests of answers, and
    // `coordinator` as a baseline. See journal/writes-on-workers.md.
    Setting {
        name: "berth.writes",
        set: |all, value| one_of(value, WRITES).map(|on_workers| all.writes_on_workers = on_workers),
        show: |all| word_for(all.writes_on_workers, WRITES),
    },
];

impl Settings {
    /// For one statement.
    pub fn with_files(mut self, files: Option<Arc<StatementFiles>>) -> Settings {
        if let Some(files) = &files {
            self.planner.files =
                files.read.iter().map(|(call, files)| Arc::new(files.table(call.clone()))).collect();
            // A shape knows its scans only by their names.
            (self.planner.result_reader, self.planner.uses_shapes) = (files.result_reader(), false);
        }
        Settings { files, ..self }
    }

    /// A load or an export has no time limit, unless its session has set one.
    pub fn for_copy(self, files: Arc<StatementFiles>) -> Settings {
        Settings { statement_timeout: self.statement_timeout.or(Some(Duration::ZERO)), ..self }
            .with_files(Some(files))
    }

    pub fn names() -> impl Iterator<Item = &'static str> {
        ALL.iter().map(|setting| setting.name)
    }

    /// An override can make a query cost forty times as much, so only admins may set one.
    pub fn is_override(name: &str) -> bool {
        ![
            AS_OF,
            PAGE,
            "berth.copy_deletes",
            "berth.query_memory",
            "berth.query_cache",
            "berth.view_rewrite",
            "berth.withheld_bytes",
        ]
        .contains(&name)
            && name.starts_with("berth.")
    }

    /// Whether a query may take the rows of an identical one, which must be planned with the same options. A memory
    /// limit or an override is there to see the query itself run in some way.
    pub(crate) fn let_queries_share(&self) -> bool {
        let Settings {
            statement_timeout: _,
            resource_group: _,
            page: _,
            as_of: _,
            withheld_bytes: _,
            planner: _,
            writes_on_workers: _,
            placement,
            supervisor,
            never_hedge,
            ref files,
            copies_only_rows: _,
        } = *self;
        self.planner.query_cache
            && files.is_none()
            && !never_hedge
            && self.resource_group.is_none()
            && self.planner.memory_bytes.is_none()
            && (placement, supervisor) == Default::default()
    }

    /// For a write that could be made anywhere.
    pub fn site(&self) -> Site {
        self.writes_on_workers
            .map_or(Site::BySize, |on_workers| if on_workers { Site::Workers } else { Site::Coordinator })
    }

    pub fn time_zone(&self) -> &Zone {
        &self.planner.time_zone
    }

    pub fn set_time_zone(&mut self, zone: Zone) {
        self.planner.time_zone = zone;
    }

    pub fn search_path(&self) -> &SearchPath {
        &self.planner.search_path
    }

    pub fn search_path_mut(&mut self) -> &mut SearchPath {
        &mut self.planner.search_path
    }

    /// For one statement, since plans are kept by them too.
    pub fn with_session_values(mut self, values: SessionValues) -> Settings {
        self.planner.session = values;
        self
    }

    pub fn with_actor(mut self, actor: berth_types::Actor) -> Settings {
        self.planner.actor = actor;
        self
    }

    /// See [`Options::parameters`].
    pub fn with_parameters(mut self, declared: &[Option<berth_planner::Type>]) -> Settings {
        self.planner.parameters = declared.to_vec();
        self
    }

    /// See [`Options::stored_text`].
    pub fn for_stored_text(mut self, is_stored: bool) -> Settings {
        self.planner.stored_text = is_stored;
        self
    }

    /// For one statement.
    pub fn at(mut self, times: Option<Times>) -> Settings {
        self.planner.times = times;
        // Summaries, rollups and read replicas follow the newest rows.
        if self.as_of.is_some() {
            (self.planner.query_cache, self.planner.view_rewrite) = (false, false);
            self.placement.uses_read_replicas = false;
        }
        self
    }

    /// False if the name is none of ours.
    pub fn set(&mut self, name: &str, value: &str) -> Result<bool> {
        let outcome = match ALL.iter().find(|setting| setting.name == name) {
            Some(setting) => (setting.set)(self, &value.trim().to_ascii_lowercase()),
            None if name.starts_with("berth.") => {
                let names = Vec::from_iter(Settings::names()).join(", ");
                Err(invalid(format!("there is no such setting; there are {names}")))
            }
            None => return Ok(false),
        };
        outcome.map(|()| true).map_err(|error| invalid(format!("cannot set {name}: {error}")))
    }

    pub fn show(&self, name: &str) -> Option<String> {
        ALL.iter().find(|setting| setting.name == name).map(|setting| (setting.show)(self))
    }
}

fn unless_auto<T>(value: &str, read: fn(&str) -> Result<T>) -> Result<Option<T>> {
    (value != "auto").then(|| read(value)).transpose()
}

fn or_auto(value: Option<impl ToString>) -> String {
    value.map_or_else(|| "auto".into(), |value| value.to_string())
}

fn switch(word: &str) -> Result<bool> {
    one_of(word, SWITCH)
}

/// As PostgreSQL's settings take it: milliseconds, unless it has a unit.
pub fn parse_duration(value: &str) -> Result<Duration> {
    quantity(value.trim(), TIME_UNITS_US).map(Duration::from_micros)
}

fn size_bytes(value: &str) -> Result<u64> {
    quantity(value, SIZE_UNITS)
}

fn quantity(value: &str, units: &[(&str, f64)]) -> Result<u64> {
    let (number, unit) = value.split_at(value.find(char::is_alphabetic).unwrap_or(value.len()));
    match number.trim().parse::<f64>() {
        Ok(number) if number >= 0.0 => Ok((number * one_of(unit, units)?).ceil() as u64),
        _ => Err(invalid(format!("'{value}' is not a number from 0 up, with or without a unit"))),
    }
}

fn one_of<T: Copy>(word: &str, choices: &[(&str, T)]) -> Result<T> {
    choices.iter().find(|(name, _)| *name == word).map(|(_, choice)| *choice).ok_or_else(|| {
        let names: Vec<&str> =
            choices.iter().map(|(name, _)| *name).filter(|name| !name.is_empty()).collect();
        invalid(format!("'{word}' is not one of {}", names.join(", ")))
    })
}

fn word_for<T: PartialEq>(choice: T, choices: &[(&str, T)]) -> String {
    choices.iter().find(|(_, other)| *other == choice).expect("every choice has a word").0.into()
}

fn parse<T: FromStr<Err: ToString>>(word: &str) -> Result<T> {
    word.parse().map_err(|error: T::Err| invalid(error.to_string()))
}

fn invalid(message: String) -> Error {
    Code::InvalidData.error(message)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_is_shown_can_be_set() {
        let mut settings = Settings::default();
        for name in Settings::names() {
            assert_eq!(settings.set(name, &settings.show(name).unwrap()), Ok(true), "{name}");
        }
    }

    #[test]
    fn timeouts_take_the_units_of_postgresql() {
        let mut settings = Settings::default();
        for (value, shown) in [("1500", "1500ms"), ("30s", "30s"), ("2 min", "120s"), ("0.5s", "500ms")] {
            settings.set("statement_timeout", value).unwrap();
            assert_eq!(settings.show("statement_timeout").unwrap(), shown);
        }
        assert!(settings.set("statement_timeout", "-1").is_err());
        assert!(settings.set("statement_timeout", "3 weeks").is_err());
    }
}
