//! What is committed while the dashboards run: numbered batches of shipments, each with one charge.
//! They are dated after every query's range, so they change no dashboard's answer.

use crate::generator::Generator;

pub const BATCH_ROWS: i64 = 100;
const FIRST_SHIPMENT: i64 = 1_000_000_000_000;
const DAY: &str = "DATE '2030-01-01'";

/// One transaction that commits the batch to both tables.
pub fn commit_sql(generator: &Generator, batch: i64) -> String {
    let (mut shipments, mut charges) = (Vec::new(), Vec::new());
    for id in (0..BATCH_ROWS).map(|row| FIRST_SHIPMENT + batch * BATCH_ROWS + row) {
        let customer = generator.dice.of(id).pick_skewed("customer", generator.customers, 1.5);
        shipments.push(format!(
            "({customer}, {id}, {DAY}, DATE '2030-01-20', NULL, 'in transit', 1, 2, 3, 1, 9000, 1500.00)"
        ));
        charges.push(format!("({customer}, {id}, {DAY}, 'freight', 1500.00, false)"));
    }
    let (shipments, charges) = (shipments.join(", "), charges.join(", "));
    format!("BEGIN; INSERT INTO shipments VALUES {shipments}; INSERT INTO charges VALUES {charges}; COMMIT")
}

/// For each visible batch from `first` on: its number, its shipments and its charges.
pub fn census_sql(first: i64) -> String {
    let from = FIRST_SHIPMENT + first * BATCH_ROWS;
    format!(
        "SELECT (shipment_id - {FIRST_SHIPMENT}) / {BATCH_ROWS} AS batch, sum(shipment) AS shipments, \
         sum(1 - shipment) AS charges FROM (\
         SELECT shipment_id, 1 AS shipment FROM shipments WHERE booked_on = {DAY} AND shipment_id >= {from} \
         UNION ALL \
         SELECT shipment_id, 0 AS shipment FROM charges WHERE charged_on = {DAY} AND shipment_id >= {from}\
         ) trickled GROUP BY 1"
    )
}
