//! The options of CREATE and ALTER RESOURCE GROUP.

use std::time::Duration;

use berth_coordinator::parse_duration;
use berth_types::{Code, Result, ShareLimit, ShareLimits};
use datafusion::sql::sqlparser::tokenizer::Token;

use super::reader::Reader;

const WEIGHT_MAX: u32 = 10_000;
const CONCURRENCY_MAX: u32 = 100_000;
const TIME_MAX: Duration = Duration::from_secs(365 * 24 * 3600);

/// `(name = value, ...)`, or nothing.
pub fn limits(reader: &mut Reader) -> Result<Vec<ShareLimit>> {
    reader.optional_list(|reader| {
        let name = reader.name()?;
        reader.eat_token(Token::Eq);
        let value = if reader.eat("default") { None } else { Some(reader.value()?) };
        limit(&name, value.as_deref())
    })
}

/// `SET (name = value, ...)` or `RESET (name, ...)`.
pub fn changes(reader: &mut Reader) -> Result<Vec<ShareLimit>> {
    let changes = if reader.eat("reset") {
        reader.optional_list(|reader| limit(&reader.name()?, None))?
    } else if reader.eat_any(&["set", "with"]) {
        limits(reader)?
    } else {
        return Err(reader.expected("SET or RESET"));
    };
    if changes.is_empty() { Err(reader.expected("(")) } else { Ok(changes) }
}

fn limit(name: &str, value: Option<&str>) -> Result<ShareLimit> {
    let invalid = |wanted: &str| {
        Code::InvalidSetting.error(format!("{name} must be {wanted}, not '{}'", value.unwrap_or_default()))
    };
    let up_to = |text: &str, most: u32| text.trim().parse().ok().filter(|number| (1..=most).contains(number));
    let number = |most| {
        let wrong = || invalid(&format!("a whole number from 1 to {most}"));
        value.map(|text| up_to(text, most).ok_or_else(wrong)).transpose()
    };
    let percent = |text: &str| {
        let percent = text.strip_suffix('%').and_then(|number| up_to(number, 100));
        percent.ok_or_else(|| invalid("a part of each worker's memory, from '1%' to '100%'"))
    };
    let time = |text: &str| {
        let time = parse_duration(text).ok().filter(|time| !time.is_zero() && *time <= TIME_MAX);
        time.ok_or_else(|| invalid("a time above zero and up to a year, such as '30s' or '2h'"))
    };
    Ok(match name {
        "weight" => ShareLimit::Weight(number(WEIGHT_MAX)?.unwrap_or(ShareLimits::DEFAULT.weight)),
        "concurrency" => ShareLimit::Concurrency(number(CONCURRENCY_MAX)?),
        "memory" => ShareLimit::MemoryPercent(value.map(percent).transpose()?),
        "cpu_time" => ShareLimit::CpuTime(value.map(time).transpose()?),
        "wait" => ShareLimit::Wait(value.map(time).transpose()?),
        _ => {
            return Err(Code::InvalidSetting.error(format!(
                "a resource group has no option {name}: there are weight, concurrency, memory, cpu_time and wait"
            )));
        }
    })
}
