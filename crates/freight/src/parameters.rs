//! The values that dashboards put into their queries, most popular first.

use arrow::datatypes::Date32Type;

use crate::generator::facts::LAST_DAY;
use crate::generator::{Generator, PORTS, REGIONS};

/// Each placeholder's name and text.
pub(crate) type Row = Vec<(&'static str, String)>;

const DAYS: i32 = 150;
const RECENT_DAYS: i32 = 60;
const ACCOUNTS: i32 = 250;
const PORTFOLIOS: usize = 200;

pub(crate) fn rows(set: &str, generator: &Generator) -> Vec<Row> {
    match set {
        "days" => (0..DAYS).map(|age| day(generator, age)).collect(),
        "recent_days" => (0..RECENT_DAYS).map(|age| day(generator, age)).collect(),
        "accounts" => (0..ACCOUNTS).map(|rank| account(generator, rank)).collect(),
        "portfolios" => portfolios(generator),
        other => unreachable!("queries.sql names the unknown parameters {other}"),
    }
}

/// Periods that end `age` days before the last booking.
fn day(generator: &Generator, age: i32) -> Row {
    let dice = generator.dice.of(age.into());
    let start = |days: i32| {
        Date32Type::to_naive_date_opt(LAST_DAY - age - days + 1).expect("a date near today").to_string()
    };
    vec![
        ("last_day", start(1)),
        ("week_start", start(7)),
        ("month_start", start(30)),
        ("quarter_start", start(90)),
        ("year_start", start(365)),
        ("region", REGIONS[dice.pick("dashboard region", 6) as usize].to_owned()),
        ("port", dice.pick_skewed("dashboard port", PORTS, 2.0).to_string()),
    ]
}

/// The largest customers are also the most watched, the giant first.
fn account(generator: &Generator, rank: i32) -> Row {
    let dice = generator.dice.of(rank.into());
    let customer = if rank < 20 { rank + 1 } else { dice.pick_skewed("watched", generator.customers, 3.0) };
    let mut row = day(generator, dice.pick_skewed("watched day", DAYS, 3.0));
    row.push(("customer", customer.to_string()));
    row
}

fn portfolios(generator: &Generator) -> Vec<Row> {
    let mut managed = vec![Vec::new(); PORTFOLIOS];
    for customer in 0..generator.customers.into() {
        if let Some(customers) = managed.get_mut(generator.manager_of(customer) as usize) {
            customers.push(customer.to_string());
        }
    }
    let rows =
        (0..).zip(managed).filter(|(_, customers)| !customers.is_empty()).map(|(manager, customers)| {
            let mut row = day(generator, manager % 30);
            row.push(("portfolio", customers.join(", ")));
            row
        });
    rows.collect()
}
