//! What a session can set. All but the timeout and the memory limit are baselines and overrides for tests.

use std::str::FromStr;
use std::time::Duration;

use berth_placement::Policy;
use berth_plan::{Code, Error, Result};
use berth_supervisor::Routing;

#[derive(Debug, Clone, Default)]
pub struct Settings {
    /// None means the coordinator's default, and zero the longest that it allows.
    pub statement_timeout: Option<Duration>,
    pub(crate) query_memory_bytes: Option<u64>,
    pub(crate) planner: berth_planner::Options,
    pub(crate) policy: Policy,
    pub(crate) supervisor: berth_supervisor::Options,
    pub(crate) never_race: bool,
    pub(crate) no_guests: bool,
}

const TIME_UNITS_US: &[(&str, f64)] =
    &[("", 1e3), ("us", 1.0), ("ms", 1e3), ("s", 1e6), ("min", 6e7), ("h", 3.6e9), ("d", 8.64e10)];
const SIZE_UNITS: &[(&str, f64)] =
    &[("", 1.0), ("b", 1.0), ("kb", 1024.0), ("mb", 1048576.0), ("gb", 1073741824.0)];
const SWITCH: &[(&str, bool)] = &[("on", true), ("off", false), ("true", true), ("false", false)];
const ROUTING: &[(&str, Routing)] =
    &[("auto", Routing::Cheapest), ("direct", Routing::Direct), ("relayed", Routing::Relayed)];
/// Whether to race never, and whether always.
const RACING: &[(&str, (bool, bool))] =
    &[("auto", (false, false)), ("off", (true, false)), ("always", (false, true))];

impl Settings {
    pub const NAMES: &[&str] = &[
        "statement_timeout",
        "berth.query_memory",
        "berth.join",
        "berth.join_filters",
        "berth.always_split",
        "berth.replica_choice",
        "berth.guests",
        "berth.width",
        "berth.cutting",
        "berth.inline_bytes",
        "berth.routing",
        "berth.racing",
    ];

    /// False if the name is none of ours.
    pub fn set(&mut self, name: &str, value: &str) -> Result<bool> {
        let value = value.trim().to_ascii_lowercase();
        self.set_lowercase(name, &value)
            .map_err(|error| Code::InvalidData.error(format!("cannot set {name}: {error}")))
    }

    fn set_lowercase(&mut self, name: &str, value: &str) -> Result<bool> {
        let unless_auto = (value != "auto").then_some(value);
        match name {
            "statement_timeout" => {
                self.statement_timeout = Some(Duration::from_micros(quantity(value, TIME_UNITS_US)?))
            }
            "berth.query_memory" => {
                self.query_memory_bytes = unless_auto.map(|size| quantity(size, SIZE_UNITS)).transpose()?
            }
            "berth.join" => self.planner.join = unless_auto.map(parse).transpose()?,
            "berth.join_filters" => {
                self.planner.join_filters = unless_auto.map(|word| one_of(word, SWITCH)).transpose()?
            }
            "berth.always_split" => self.planner.always_split = one_of(value, SWITCH)?,
            "berth.replica_choice" => self.policy.choice = parse(value)?,
            "berth.guests" => self.no_guests = !one_of(value, SWITCH)?,
            "berth.width" => self.policy.width = parse(value)?,
            "berth.cutting" => self.policy.cutting = parse(value)?,
            "berth.inline_bytes" => {
                let most = u64::from(berth_supervisor::Options::default().inline_bytes);
                self.supervisor.inline_bytes = quantity(value, SIZE_UNITS)?.min(most) as u32;
            }
            "berth.routing" => self.supervisor.routing = one_of(value, ROUTING)?,
            "berth.racing" => (self.never_race, self.supervisor.always_race) = one_of(value, RACING)?,
            _ if name.starts_with("berth.") => {
                return Err(invalid(format!(
                    "there is no such setting; there are {}",
                    Self::NAMES.join(", ")
                )));
            }
            _ => return Ok(false),
        }
        Ok(true)
    }

    pub fn show(&self, name: &str) -> Option<String> {
        let or_auto = |value: Option<String>| value.unwrap_or_else(|| "auto".into());
        Some(match name {
            "statement_timeout" => match self.statement_timeout.unwrap_or_default().as_millis() {
                0 => "0".into(),
                milliseconds if milliseconds % 1000 == 0 => format!("{}s", milliseconds / 1000),
                milliseconds => format!("{milliseconds}ms"),
            },
            "berth.query_memory" => or_auto(self.query_memory_bytes.map(|bytes| bytes.to_string())),
            "berth.join" => or_auto(self.planner.join.map(|join| join.to_string())),
            "berth.join_filters" => or_auto(self.planner.join_filters.map(|on| word_for(on, SWITCH))),
            "berth.always_split" => word_for(self.planner.always_split, SWITCH),
            "berth.replica_choice" => self.policy.choice.to_string(),
            "berth.guests" => word_for(!self.no_guests, SWITCH),
            "berth.width" => self.policy.width.to_string(),
            "berth.cutting" => self.policy.cutting.to_string(),
            "berth.inline_bytes" => self.supervisor.inline_bytes.to_string(),
            "berth.routing" => word_for(self.supervisor.routing, ROUTING),
            "berth.racing" => word_for((self.never_race, self.supervisor.always_race), RACING),
            _ => return None,
        })
    }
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
        for name in Settings::NAMES {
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
