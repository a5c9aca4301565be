//! Time zones. Their rules are built into the binary, so that all nodes agree on them.
//!
//! PostgreSQL names a zone in three ways, and where it is named decides which are tried:
//!
//! | | example | `SET TIME ZONE` | `AT TIME ZONE`, timestamps |
//! |---|---|---|---|
//! | an abbreviation, of one offset | `CET`, `PDT` | | first |
//! | a region, of IANA or in POSIX's form, where east is negative | `Europe/Oslo`, `CET`, `GMT-02:00` | second | second |
//! | hours or an interval, where east is positive | `-7`, `INTERVAL '05:30'` | first | |

use std::collections::HashMap;
use std::hash::{Hash, Hasher};
use std::sync::{Arc, LazyLock, OnceLock};

use berth_types::{Code, Error, Result};
use jiff::Timestamp;
use jiff::tz::TimeZone;
use serde::{Deserialize, Serialize};

use super::calendar::{CYCLE_DAYS, DAY_US, Date, SECOND_US};
use super::{Interval, Qualifier, excerpt, interval};

const NAME_BYTES_MAX: usize = 255;
/// POSIX allows a week.
const OFFSET_HOURS_MAX: i64 = 167;

#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct Zone {
    name: Arc<str>,
    rules: Rules,
}

#[derive(Debug, Clone)]
enum Rules {
    Fixed {
        east_s: i64,
        abbreviation: Arc<str>,
    },
    Region(TimeZone),
    /// `MSK` is three hours east, but for the years in which Moscow meant four by it.
    Moscow(TimeZone),
}

static ABBREVIATIONS: LazyLock<HashMap<&str, Zone>> = LazyLock::new(|| {
    let mut zones = HashMap::new();
    for line in include_str!("abbreviations.txt").lines().filter(|line| !line.starts_with('#')) {
        let (meaning, names) = line.split_once(' ').expect("a line has a meaning and its names");
        for name in names.split(' ') {
            let region = || iana_region(meaning).expect("the region is built in");
            let rules = match seconds_of(meaning) {
                Some((east_s, _)) => Rules::Fixed { east_s, abbreviation: name.into() },
                None if name == "MSK" => Rules::Moscow(region()),
                None => Rules::Region(region()),
            };
            zones.insert(name, Zone { name: name.into(), rules });
        }
    }
    zones
});

/// By its name in any case. Each is parsed once.
fn iana_region(name: &str) -> Option<TimeZone> {
    static PARSED: LazyLock<HashMap<&str, OnceLock<Option<TimeZone>>>> =
        LazyLock::new(|| tzdb_data::TZ_NAMES.iter().map(|name| (*name, OnceLock::new())).collect());
    let name = tzdb_data::normalize_name(name.as_bytes())?;
    PARSED.get(name)?.get_or_init(|| TimeZone::tzif(name, tzdb_data::find_raw(name.as_bytes())?).ok()).clone()
}

impl Default for Zone {
    fn default() -> Zone {
        Zone::fixed("UTC", "UTC", 0)
    }
}

/// Only sessions' zones are compared or sent, and among those a name has one meaning.
impl PartialEq for Zone {
    fn eq(&self, other: &Zone) -> bool {
        self.name == other.name
    }
}

impl Eq for Zone {}

impl Hash for Zone {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.name.hash(state);
    }
}

impl From<Zone> for String {
    fn from(zone: Zone) -> String {
        zone.name().into()
    }
}

impl TryFrom<String> for Zone {
    type Error = Error;

    fn try_from(name: String) -> Result<Zone> {
        Zone::of_session(&name)
    }
}

impl Zone {
    /// The value of `SET TIME ZONE`.
    pub fn of_session(value: &str) -> Result<Zone> {
        let is_interval = value.get(..8).is_some_and(|word| word.eq_ignore_ascii_case("interval"));
        let zone = match value.trim_ascii_start().parse::<f64>() {
            Ok(hours) if hours.is_finite() => Zone::of_offset((hours * 3600.0) as i64),
            _ if is_interval => {
                return Zone::of_interval(interval(value[8..].trim().trim_matches('\''), Qualifier::NONE)?);
            }
            _ => Zone::of_region(value),
        };
        zone.ok_or_else(|| unknown(value))
    }

    /// What follows `AT TIME ZONE`. As in POSIX, a colon before the name says that it is a region's.
    pub fn named(name: &str) -> Result<Zone> {
        let abbreviated = ABBREVIATIONS.get(name.to_ascii_uppercase().as_str()).cloned();
        abbreviated
            .or_else(|| Zone::of_region(name.strip_prefix(':').unwrap_or(name)))
            .ok_or_else(|| unknown(name))
    }

    /// Whether its clocks have ever jumped by a whole day, as Samoa's did over 2011-12-30.
    pub fn has_skipped_a_day(&self) -> bool {
        const DAY_S: i32 = 86_400;
        /// Of 2100. Changes go on for ever, but later ones only repeat a yearly rule.
        const END_S: i64 = 4_102_444_800;
        let (Rules::Region(region) | Rules::Moscow(region)) = &self.rules else { return false };
        let changes = region.following(Timestamp::MIN).take_while(|it| it.timestamp().as_second() < END_S);
        let mut before_s = region.to_offset(Timestamp::MIN).seconds();
        changes
            .map(|it| it.offset().seconds())
            .any(|east_s| east_s - std::mem::replace(&mut before_s, east_s) >= DAY_S)
    }

    pub fn of_interval(east: Interval) -> Result<Zone> {
        let zone = Zone::of_offset(east.us / SECOND_US).filter(|_| (east.months, east.days) == (0, 0));
        zone.ok_or_else(|| {
            Code::InvalidSetting.error("a time zone's interval must be hours, of under a week")
        })
    }

    pub fn of_region(name: &str) -> Option<Zone> {
        if name.len() > NAME_BYTES_MAX {
            return None;
        }
        let Some(region) = iana_region(name) else {
            return Zone::of_posix(&name.to_ascii_uppercase());
        };
        let (name, start) = (region.iana_name()?, region.to_offset_info(Timestamp::UNIX_EPOCH));
        Some(match region.following(Timestamp::MIN).next() {
            None => Zone::fixed(name, start.abbreviation(), start.offset().seconds().into()),
            Some(_) => Zone { name: name.into(), rules: Rules::Region(region.clone()) },
        })
    }

    /// `GMT+2`, `<+03>-3` or `CET-1CEST,M3.5.0,M10.5.0/3`.
    fn of_posix(name: &str) -> Option<Zone> {
        let (abbreviation, rest) = match name.strip_prefix('<') {
            Some(quoted) => quoted.split_once('>')?,
            None => name.split_at(name.find(|next| matches!(next, '0'..='9' | '+' | '-' | ','))?),
        };
        let (west_s, summer) = seconds_of(rest)?;
        if summer.is_empty() {
            return Some(Zone::fixed(name, abbreviation, -west_s));
        }
        let dates = if summer.contains(',') { "" } else { ",M3.2.0,M11.1.0" };
        Some(Zone {
            name: name.into(),
            rules: Rules::Region(TimeZone::posix(&format!("{name}{dates}")).ok()?),
        })
    }

    fn of_offset(east_s: i64) -> Option<Zone> {
        let east_s = Some(east_s).filter(|east_s| east_s.unsigned_abs() / 3600 <= OFFSET_HOURS_MAX as u64)?;
        let (east, opposite) = (Zone::offset_text(east_s), if east_s < 0 { '+' } else { '-' });
        Some(Zone::fixed(&format!("<{east}>{opposite}{}", &east[1..]), &east, east_s))
    }

    fn fixed(name: &str, abbreviation: &str, east_s: i64) -> Zone {
        Zone { name: name.into(), rules: Rules::Fixed { east_s, abbreviation: abbreviation.into() } }
    }

    /// `+01`, `-03:30` or `+00:53:28`.
    pub fn offset_text(east_s: i64) -> String {
        let (sign, seconds) = (if east_s < 0 { '-' } else { '+' }, east_s.abs());
        match (seconds / 3600, seconds / 60 % 60, seconds % 60) {
            (hours, 0, 0) => format!("{sign}{hours:02}"),
            (hours, minutes, 0) => format!("{sign}{hours:02}:{minutes:02}"),
            (hours, minutes, seconds) => format!("{sign}{hours:02}:{minutes:02}:{seconds:02}"),
        }
    }

    /// As `SHOW TIME ZONE` gives it.
    pub fn name(&self) -> &str {
        &self.name
    }

    pub fn is_fixed(&self) -> bool {
        matches!(self.rules, Rules::Fixed { .. })
    }

    /// Whether a time of day in it means nothing without a date.
    pub fn needs_date(&self) -> bool {
        !self.is_fixed() && !ABBREVIATIONS.contains_key(self.name())
    }

    /// Whether every local time is its own instant.
    pub fn is_utc(&self) -> bool {
        matches!(self.rules, Rules::Fixed { east_s: 0, .. })
    }

    /// How many seconds its clocks are ahead of UTC.
    #[inline]
    pub fn east_s(&self, instant_us: i64) -> i64 {
        match &self.rules {
            Rules::Fixed { east_s, .. } => *east_s,
            Rules::Region(region) => region.to_offset(within_rules(instant_us)).seconds().into(),
            Rules::Moscow(region) => {
                let then = region.to_offset_info(within_rules(instant_us));
                if then.abbreviation() == "MSK" { then.offset().seconds().into() } else { 3 * 3600 }
            }
        }
    }

    pub fn abbreviation(&self, instant_us: i64) -> String {
        match &self.rules {
            Rules::Fixed { abbreviation, .. } => abbreviation.to_string(),
            Rules::Region(region) | Rules::Moscow(region) => {
                region.to_offset_info(within_rules(instant_us)).abbreviation().into()
            }
        }
    }

    #[inline]
    pub fn local(&self, instant_us: i64) -> Result<i64> {
        instant_us.checked_add(self.east_s(instant_us) * SECOND_US).ok_or_else(out_of_range)
    }

    /// A time that the clocks show twice is the later. One that they skip is read as before the change.
    pub fn instant(&self, local_us: i64) -> Result<i64> {
        let instant = |east_s: i64| local_us.checked_sub(east_s * SECOND_US).ok_or_else(out_of_range);
        // What it means goes by the instant at which Moscow's clocks showed that time.
        if let Rules::Moscow(region) = &self.rules {
            let moscow = Zone { name: self.name.clone(), rules: Rules::Region(region.clone()) };
            return instant(self.east_s(moscow.instant(local_us)?));
        }
        let (before, after) = self.offsets_around(local_us);
        instant(if before == after || self.east_s(instant(after)?) == after { after } else { before })
    }

    /// Whether no change of the clocks is so near that it could put other times in another order against this
    /// one, once they are local times, or once they are instants.
    pub fn keeps_order_at(&self, instant_us: i64) -> bool {
        let (before, after) = self.offsets_around(instant_us);
        let jump_us = (after - before).abs() * SECOND_US;
        self.east_s(instant_us.saturating_sub(jump_us + 1)) == self.east_s(instant_us.saturating_add(jump_us))
    }

    /// Months and days go by its calendar, so a day may have 23 hours.
    pub fn add(&self, instant_us: i64, Interval { months, days, us }: Interval) -> Result<i64> {
        let mut sum = instant_us;
        for (months, days) in [(months, 0), (0, days)].into_iter().filter(|step| *step != (0, 0)) {
            let local = self.local(sum)?;
            let day = Date::of(local.div_euclid(DAY_US)).plus_months(months.into()).days() + i64::from(days);
            let moved =
                day.checked_mul(DAY_US).and_then(|midnight| midnight.checked_add(local.rem_euclid(DAY_US)));
            sum = self.instant(moved.ok_or_else(out_of_range)?)?;
        }
        sum.checked_add(us).ok_or_else(out_of_range)
    }

    /// No region changes its clocks twice in two days.
    fn offsets_around(&self, us: i64) -> (i64, i64) {
        (self.east_s(us.saturating_sub(DAY_US)), self.east_s(us.saturating_add(DAY_US)))
    }
}

/// The rules are known from the year -9999 to 9999. After that, the calendar repeats.
fn within_rules(instant_us: i64) -> Timestamp {
    const CYCLE_S: i64 = CYCLE_DAYS * DAY_US / SECOND_US;
    let seconds = instant_us.div_euclid(SECOND_US);
    let seconds = if seconds > 2 * CYCLE_S { CYCLE_S + seconds % CYCLE_S } else { seconds };
    Timestamp::from_second(seconds).unwrap_or(Timestamp::MIN)
}

/// `[+-]h[:m[:s]]` at the start of a text, and the rest.
fn seconds_of(text: &str) -> Option<(i64, &str)> {
    let unsigned = text.strip_prefix(['+', '-']).unwrap_or(text);
    let (clock, rest) =
        unsigned.split_at(unsigned.find(|next| !matches!(next, '0'..='9' | ':')).unwrap_or(unsigned.len()));
    let mut seconds = 0;
    for (part, (most, length_s)) in clock.splitn(3, ':').zip([(OFFSET_HOURS_MAX, 3600), (59, 60), (60, 1)]) {
        seconds += part.parse().ok().filter(|part: &i64| *part <= most)? * length_s;
    }
    Some((if text.starts_with('-') { -seconds } else { seconds }, rest))
}

fn unknown(name: &str) -> Error {
    Code::InvalidSetting.error(format!("time zone \"{}\" not recognized", excerpt(name)))
}

fn out_of_range() -> Error {
    Code::DatetimeOverflow.error("timestamp out of range")
}
