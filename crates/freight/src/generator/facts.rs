//! Shipments, and the charges, scans and claims that follow from each.

use std::sync::Arc;

use arrow::array::{ArrayRef, BooleanArray, Decimal128Array, PrimitiveArray, StringArray};
use arrow::datatypes::{
    ArrowPrimitiveType, Date32Type, Float64Type, Int32Type, Int64Type, TimestampMicrosecondType,
};

use super::{CARRIERS, Generator, PORTS};
use berth_workload::Dice;
use berth_workload::MONEY;

/// 2025-01-01, in days since 1970. Bookings run for two years from then.
const FIRST_DAY: i32 = 20_089;
const DAYS: i32 = 730;
pub(crate) const LAST_DAY: i32 = FIRST_DAY + DAYS - 1;

/// Customer 1's part of all shipments, which makes its bucket 50 times the average of 8,192.
const GIANT_SHARE: f64 = 49.0 / 8_192.0;

const MINUTE_US: i64 = 60_000_000;
const MINUTES_BETWEEN_SCANS: i32 = 7_200;

/// What several tables need to know of a shipment.
pub(crate) struct Shipment {
    dice: Dice,
    id: i64,
    customer: i64,
    booked_on: i32,
    promised_on: i32,
    origin: i32,
    destination: i32,
    containers: i32,
    quoted_cents: i32,
}

impl Shipment {
    pub fn new(generator: &Generator, id: i64) -> Self {
        let dice = generator.dice.of(id);
        let booked_on = FIRST_DAY + (id * i64::from(DAYS) / generator.shipments) as i32;
        let containers = 1 + dice.pick_skewed("containers", 40, 4.0);
        let giant = dice.draw("giant") < GIANT_SHARE;
        Self {
            dice,
            id,
            customer: if giant { 1 } else { dice.pick_skewed("customer", generator.customers, 1.5).into() },
            booked_on,
            promised_on: booked_on + 10 + dice.pick("transit", 25),
            origin: dice.pick_skewed("origin", PORTS, 2.0),
            destination: dice.pick_skewed("destination", PORTS, 2.0),
            containers,
            quoted_cents: containers * (90_000 + dice.pick("quote", 250_000)),
        }
    }

    /// The status, and the day of delivery if there was one.
    fn outcome(&self) -> (&'static str, Option<i32>) {
        let arrives_on = self.promised_on + self.dice.pick_skewed("delay", 20, 5.0) - 1;
        if self.dice.draw("cancelled") < 0.02 {
            ("cancelled", None)
        } else if arrives_on <= LAST_DAY {
            ("delivered", Some(arrives_on))
        } else {
            ("in transit", None)
        }
    }
}

pub(crate) fn shipments(rows: &[Shipment]) -> Vec<ArrayRef> {
    vec![
        column::<Int64Type, _>(rows, |s| s.customer),
        column::<Int64Type, _>(rows, |s| s.id),
        column::<Date32Type, _>(rows, |s| s.booked_on),
        column::<Date32Type, _>(rows, |s| s.promised_on),
        nullable::<Date32Type, _>(rows, |s| s.outcome().1),
        text(rows, |s| s.outcome().0),
        column::<Int32Type, _>(rows, |s| s.origin),
        column::<Int32Type, _>(rows, |s| s.destination),
        column::<Int32Type, _>(rows, |s| s.dice.pick_skewed("carrier", CARRIERS, 2.0)),
        column::<Int32Type, _>(rows, |s| s.containers),
        column::<Float64Type, _>(rows, |s| (s.containers * (4_000 + s.dice.pick("weight", 20_000))).into()),
        money(rows, |s| s.quoted_cents.into()),
    ]
}

/// None to four for each shipment.
pub(crate) fn charges(shipments: &[Shipment]) -> Vec<ArrayRef> {
    const KINDS: [(&str, f64); 4] =
        [("freight", 0.85), ("fuel", 0.12), ("customs", 0.05), ("demurrage", 0.2)];
    let rows = &children(shipments, |s| s.dice.pick("charges", 5));
    vec![
        column::<Int64Type, _>(rows, |c| c.of.customer),
        column::<Int64Type, _>(rows, |c| c.of.id),
        column::<Date32Type, _>(rows, |c| c.of.booked_on + c.dice.pick("charged", 10)),
        text(rows, |c| KINDS[c.nth].0),
        money(rows, |c| f64::from(c.of.quoted_cents) * KINDS[c.nth].1 * (0.8 + 0.4 * c.dice.draw("amount"))),
        Arc::new(rows.iter().map(|c| Some(c.dice.draw("paid") < 0.9)).collect::<BooleanArray>()),
    ]
}

/// One to three for each shipment.
pub(crate) fn scans(shipments: &[Shipment]) -> Vec<ArrayRef> {
    let rows = &children(shipments, |s| 1 + s.dice.pick("scans", 3));
    vec![
        column::<Int64Type, _>(rows, |n| n.of.id),
        column::<TimestampMicrosecondType, _>(rows, |n| {
            let after = n.nth as i32 * MINUTES_BETWEEN_SCANS + n.dice.pick("minute", MINUTES_BETWEEN_SCANS);
            i64::from(n.of.booked_on * 24 * 60 + after) * MINUTE_US
        }),
        column::<Int32Type, _>(rows, |n| match n.nth {
            0 => n.of.origin,
            1 => n.dice.pick_skewed("hub", PORTS, 3.0),
            _ => n.of.destination,
        }),
        text(rows, |n| ["gate in", "transship", "gate out"][n.nth]),
        column::<Int32Type, _>(rows, |n| n.dice.pick_skewed("dwell", 240, 3.0)),
    ]
}

/// One shipment in twenty has a claim. One claim in ten comes from a third party, and names no customer.
pub(crate) fn claims(shipments: &[Shipment]) -> Vec<ArrayRef> {
    let rows = &children(shipments, |s| (s.dice.draw("claim") < 0.05).into());
    vec![
        column::<Int64Type, _>(rows, |l| l.of.id * 7 + 3),
        column::<Int64Type, _>(rows, |l| l.of.id),
        nullable::<Int64Type, _>(rows, |l| (l.dice.draw("third party") >= 0.1).then_some(l.of.customer)),
        column::<Date32Type, _>(rows, |l| l.of.promised_on + l.dice.pick("filed", 20)),
        text(rows, |l| ["damage", "delay", "loss", "billing"][l.dice.pick_skewed("reason", 4, 1.5) as usize]),
        money(rows, |l| f64::from(l.of.quoted_cents) * l.dice.draw("claimed")),
    ]
}

struct Child<'a> {
    of: &'a Shipment,
    nth: usize,
    dice: Dice,
}

fn children(shipments: &[Shipment], count: impl Fn(&Shipment) -> i32) -> Vec<Child<'_>> {
    let of = |of| (0..count(of)).map(move |n| Child { of, nth: n as usize, dice: of.dice.of(n.into()) });
    shipments.iter().flat_map(of).collect()
}

fn column<T: ArrowPrimitiveType, R>(rows: &[R], value: impl Fn(&R) -> T::Native) -> ArrayRef {
    Arc::new(PrimitiveArray::<T>::from_iter_values(rows.iter().map(value)))
}

fn nullable<T: ArrowPrimitiveType, R>(rows: &[R], value: impl Fn(&R) -> Option<T::Native>) -> ArrayRef {
    Arc::new(rows.iter().map(value).collect::<PrimitiveArray<T>>())
}

fn text<R>(rows: &[R], value: impl Fn(&R) -> &'static str) -> ArrayRef {
    Arc::new(StringArray::from_iter_values(rows.iter().map(value)))
}

fn money<R>(rows: &[R], cents: impl Fn(&R) -> f64) -> ArrayRef {
    let values = rows.iter().map(|row| i128::from(cents(row).round() as i64));
    Arc::new(Decimal128Array::from_iter_values(values).with_data_type(MONEY))
}
