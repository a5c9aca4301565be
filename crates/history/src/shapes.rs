//! The traffic. A *shape* is a form of query whose columns and values are left open, and a *variant* is a number
//! that fills them in. Variants of a dashboard's shape repeat, by Zipf's law; those of a drill or a lookup do not.
//!
//! Dashboards do not depend on the seed, so that runs on different data send the same mix.

use std::ops::Range;

use berth_workload::Dice;
use serde::{Deserialize, Serialize};

use crate::columns::{Field, ORDERS};
use crate::generator::{GIANT, Generator, SPAN_S};
use crate::query::{Filter, Key, Measure, Output, Query};
use crate::values::{DAY_S, Format};

pub struct Shape {
    pub name: &'static str,
    pub class: &'static str,
    /// How many of every 100 queries.
    pub weight: u32,
    /// How many dashboards have this shape. With none, each query has a variant of its own.
    pub dashboards: u64,
    build: fn(&mut Choices) -> Query,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Question {
    /// By its place in [`SHAPES`].
    pub shape: usize,
    pub variant: u64,
}

/// A lookup's variant with this bit names an order of the feed, by its place there.
const FED: u64 = 1 << 63;
/// One lookup in this many is for an order that is being committed, or has just been.
const FED_LOOKUP_EVERY: u64 = 10;

impl Question {
    /// A drill or a lookup from random bits, while the feed is at `batch`.
    pub fn fresh(generator: &Generator, shape: usize, bits: u64, batch: i64) -> Self {
        let rows = generator.batch_rows() as u64;
        let is_fed = SHAPES[shape].class == "lookup" && bits.is_multiple_of(FED_LOOKUP_EVERY);
        let fed = ((batch as u64 + 1) * rows - 1).saturating_sub(bits / FED_LOOKUP_EVERY % (3 * rows));
        Self { shape, variant: if is_fed { FED | fed } else { bits & !FED } }
    }

    pub fn sql(self, generator: &Generator) -> String {
        self.query(generator).sql()
    }

    pub(crate) fn query(self, generator: &Generator) -> Query {
        let dice = Dice::new(self.variant).of(self.shape as i64);
        (SHAPES[self.shape].build)(&mut Choices { generator: *generator, variant: self.variant, dice })
    }
}

const fn shape(
    name: &'static str,
    class: &'static str,
    weight: u32,
    dashboards: u64,
    build: fn(&mut Choices) -> Query,
) -> Shape {
    Shape { name, class, weight, dashboards, build }
}

#[rustfmt::skip]
pub static SHAPES: [Shape; 17] = [
    shape("merchant_tiles", "recent", 14, 450, |c| query(c.recent(), c.merchant(), c.filters(1), groups(vec![], c.measures(5)))),
    shape("merchant_by_day", "recent", 14, 450, |c| query(c.recent(), c.merchant(), c.filters(0), groups(vec![Key::Day, c.label()], c.measures(2)))),
    shape("merchant_latest", "recent", 8, 300, |c| query(c.recent(), c.merchant(), c.filters(1), c.top_orders("placed_at"))),
    shape("portfolio_products", "recent", 7, 200, |c| query(c.recent(), c.portfolio(), vec![], top(vec![c.key(PRODUCT_KEYS)], c.measures(2)))),
    shape("market_by_hour", "recent", 7, 100, |c| query(c.last_days(&[1, 2, 3]), vec![], c.filters(1), groups(vec![Key::Hour], c.measures(3)))),
    shape("market_breakdown", "recent", 6, 150, |c| query(c.recent(), vec![], c.filters(1), groups(vec![c.key(JOINED_KEYS), c.label()], c.measures(3)))),
    shape("market_leaders", "recent", 4, 100, |c| query(c.recent(), vec![], c.filters(0), top(vec![c.key(MANY_VALUED_KEYS)], c.measures(2)))),

    shape("merchant_by_month", "trend", 6, 180, |c| query(c.years(), c.merchant(), c.filters(0), groups(vec![Key::Month, c.label()], c.measures(2)))),
    shape("portfolio_by_month", "trend", 2, 30, |c| query(c.years(), c.portfolio(), c.filters(1), groups(vec![Key::Month, c.key(JOINED_KEYS)], c.measures(1)))),
    shape("market_by_month", "trend", 2, 20, |c| query(c.years(), vec![], c.filters(1), groups(vec![Key::Month], c.measures(3)))),

    shape("drill_breakdown", "drill", 7, 0, |c| query(c.any_span(90), c.merchant(), c.filters(2), groups(vec![c.label(), c.key(JOINED_KEYS)], c.measures(3)))),
    shape("drill_orders", "drill", 6, 0, |c| query(c.any_span(60), c.merchant(), c.filters(2), c.top_orders("total"))),
    shape("drill_market", "drill", 4, 0, |c| query(c.any_span(2), vec![], c.filters(2), top(vec![c.key(MANY_VALUED_KEYS)], c.measures(2)))),

    shape("order_in_full", "lookup", 6, 0, |c| c.lookup((0..ORDERS.len()).map(|index| Field { dimension: None, index }).collect())),
    shape("order_with_names", "lookup", 5, 0, |c| {
        let names = ["merchant_name", "product_name", "warehouse_name"].map(Field::named);
        let fields = [c.fields(20), names.into()].concat();
        c.lookup(fields)
    }),

    shape("text_search", "adhoc", 1, 20, |c| {
        let mentions = Filter::Mentions(c.field(&["review", "support_note", "delivery_note"]), 12 + c.below(100) as usize);
        let customers = Measure::Distinct(Field::named("customer_id"));
        query(c.last_days(&[180, 365]), vec![], vec![mentions], top(vec![c.key(PRODUCT_KEYS)], [c.measures(1), vec![customers]].concat()))
    }),
    shape("reach", "adhoc", 1, 10, |c| {
        let distinct = Measure::Distinct(c.field(&["city", "product_id", "merchant_id", "coupon"]));
        query(c.years(), vec![], c.filters(1), groups(vec![c.label()], [vec![distinct], c.measures(2)].concat()))
    }),
];

#[rustfmt::skip]
const LABELS: &[&str] = &[
    "status", "channel", "country", "payment_method", "device", "source", "carrier", "currency", "shipping_speed",
    "loyalty_tier", "card_brand", "return_reason",
];
#[rustfmt::skip]
const AMOUNTS: &[&str] = &[
    "total", "subtotal", "quantity", "discount", "cost", "refund", "tax", "commission", "shipping_fee", "weight_grams",
    "rating", "loyalty_points", "parcels", "pages_viewed", "checkout_seconds", "payment_attempts", "tip",
];
const EXTREMES: &[&str] = &[
    "total",
    "unit_price",
    "risk_score",
    "shipped_at",
    "paid_at",
    "delivered_on",
    "promised_on",
    "customer_since",
];
const OPTIONAL: &[&str] =
    &["coupon", "shipped_at", "rating", "campaign_id", "delivered_on", "customer_email", "session_uuid"];
const FLAGS: &[&str] = &["is_first_order", "is_gift", "is_test"];
const PRODUCT_KEYS: &[&str] = &["product_name", "brand", "category"];
const JOINED_KEYS: &[&str] = &["region", "segment", "contract"];
const MANY_VALUED_KEYS: &[&str] = &[
    "merchant_name",
    "city",
    "product_id",
    "coupon",
    "campaign_id",
    "landing_url",
    "warehouse_name",
    "user_agent",
];

fn query(placed_s: Range<i64>, merchants: Vec<i64>, filters: Vec<Filter>, output: Output) -> Query {
    Query { placed_s, merchants, filters, output }
}

fn groups(keys: Vec<Key>, measures: Vec<Measure>) -> Output {
    Output::Groups { keys, measures, top: None }
}

fn top(keys: Vec<Key>, measures: Vec<Measure>) -> Output {
    Output::Groups { keys, measures, top: Some(20) }
}

/// The choices of one variant, one after another.
struct Choices {
    generator: Generator,
    variant: u64,
    dice: Dice,
}

impl Choices {
    fn roll(&mut self) -> Dice {
        self.dice = self.dice.of(1);
        self.dice
    }

    fn below(&mut self, n: i64) -> i64 {
        (self.roll().draw("choice") * n as f64) as i64
    }

    /// The earlier ones more often.
    fn one_of<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.roll().pick_skewed("choice", choices.len() as i32, 1.5) as usize]
    }

    fn field(&mut self, names: &[&str]) -> Field {
        Field::named(self.one_of(names))
    }

    /// Different columns of `orders`.
    fn fields(&mut self, count: usize) -> Vec<Field> {
        let mut left: Vec<usize> = (0..ORDERS.len()).collect();
        let mut take = || left.swap_remove(self.below(left.len() as i64) as usize);
        (0..count).map(|_| Field { dimension: None, index: take() }).collect()
    }

    fn key(&mut self, names: &[&str]) -> Key {
        Key::Field(self.field(names))
    }

    fn label(&mut self) -> Key {
        self.key(LABELS)
    }

    fn last_days(&mut self, choices: &[i64]) -> Range<i64> {
        SPAN_S.end - self.one_of(choices) * DAY_S..i64::MAX
    }

    fn recent(&mut self) -> Range<i64> {
        self.last_days(&[7, 1, 14, 28, 3, 42])
    }

    fn years(&mut self) -> Range<i64> {
        self.last_days(&[730, 1_826, 365, 1_096])
    }

    /// Begins at any second of the five years, and more often a late one.
    fn any_span(&mut self, most_days: i64) -> Range<i64> {
        let age_s = self.roll().pick_skewed("age", (SPAN_S.end - SPAN_S.start) as i32, 2.0);
        let start_s = SPAN_S.end - 1 - i64::from(age_s);
        start_s..start_s + 3_600 + self.below(most_days * DAY_S)
    }

    /// Large merchants are watched more, and the giant by one variant in 25.
    fn merchant(&mut self) -> Vec<i64> {
        vec![if self.variant % 25 == 7 { GIANT } else { self.ordinary_merchant() }]
    }

    fn ordinary_merchant(&mut self) -> i64 {
        (1 + self.roll().pick_skewed("merchant", self.generator.merchants() - 1, 3.0)).into()
    }

    fn portfolio(&mut self) -> Vec<i64> {
        let mut merchants: Vec<i64> = (0..5 + self.below(20)).map(|_| self.ordinary_merchant()).collect();
        merchants.sort_unstable();
        merchants.dedup();
        merchants
    }

    fn filter(&mut self) -> Filter {
        match self.below(6) {
            0 => Filter::IsPresent(self.field(OPTIONAL)),
            1 => Filter::Equals(self.field(FLAGS), self.one_of(&[0, 0, 1])),
            2 => Filter::AtLeast(self.field(&["total", "subtotal", "cost"]), self.below(30_000)),
            _ => {
                let field = self.field(LABELS);
                let Format::Label(labels) = field.column().format else { unreachable!("these are labels") };
                Filter::Equals(field, self.roll().pick_skewed("label", labels.len() as i32, 3.0).into())
            }
        }
    }

    /// So many, or one more or fewer.
    fn filters(&mut self, about: i64) -> Vec<Filter> {
        (0..about - 1 + self.below(3)).map(|_| self.filter()).collect()
    }

    /// A sum and a count, and then up to `more` measures of any kind.
    fn measures(&mut self, more: i64) -> Vec<Measure> {
        let mut measures = vec![Measure::Sum(self.field(AMOUNTS)), Measure::Count];
        for _ in 0..self.below(more + 1) {
            measures.push(match self.below(6) {
                0 => Measure::Min(self.field(EXTREMES)),
                1 => Measure::Max(self.field(EXTREMES)),
                2 => Measure::CountIf(self.filter()),
                _ => Measure::Sum(self.field(AMOUNTS)),
            });
        }
        measures
    }

    fn top_orders(&mut self, by: &str) -> Output {
        Output::Top { fields: self.fields(10), by: Field::named(by), limit: self.one_of(&[20, 50]) }
    }

    fn lookup(&mut self, fields: Vec<Field>) -> Query {
        let id = match self.variant & FED {
            0 => self.below(self.generator.orders),
            _ => self.generator.batch_ids(0).start + (self.variant & !FED) as i64,
        };
        let uuid = (Field::named("order_uuid").column().code)(&self.generator.order(id));
        query(i64::MIN..i64::MAX, vec![], vec![Filter::Order(id, uuid)], Output::One { fields })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn weights_are_percentages_and_most_of_the_traffic_is_recent() {
        let weight =
            |class: &str| SHAPES.iter().filter(|s| s.class.contains(class)).map(|s| s.weight).sum::<u32>();
        assert_eq!((weight(""), weight("recent")), (100, 60));
        assert!(SHAPES.iter().map(|shape| shape.dashboards).sum::<u64>() >= 2_000);
    }
}
