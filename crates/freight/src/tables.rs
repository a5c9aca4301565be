//! The tables' columns and layouts.

use berth_workload::{Layout, Table, Type};

#[rustfmt::skip]
pub fn tables() -> Vec<Table> {
    use Type::*;
    let bucketed = |by, group, sort_by| Layout::Bucketed { by, group, sort_by };
    vec![
        Table::new("ports", Layout::Replicated, &[
            ("port_id", Integer), ("port_name", Varchar), ("region", Varchar),
        ]),
        Table::new("carriers", Layout::Replicated, &[
            ("carrier_id", Integer), ("carrier_name", Varchar), ("transport", Varchar),
        ]),
        Table::new("customers", bucketed("customer_id", "account", None), &[
            ("customer_id", Bigint), ("customer_name", Varchar), ("segment", Varchar), ("region", Varchar),
            ("manager_id", Integer),
        ]),
        Table::new("shipments", bucketed("customer_id", "account", Some("booked_on")), &[
            ("customer_id", Bigint), ("shipment_id", Bigint), ("booked_on", Date), ("promised_on", Date),
            ("delivered_on", Date), ("status", Varchar), ("origin_port", Integer),
            ("destination_port", Integer), ("carrier_id", Integer), ("containers", Integer),
            ("weight_kg", Double), ("quoted", Money),
        ]),
        Table::new("charges", bucketed("customer_id", "account", Some("charged_on")), &[
            ("customer_id", Bigint), ("shipment_id", Bigint), ("charged_on", Date), ("kind", Varchar),
            ("amount", Money), ("paid", Boolean),
        ]),
        Table::new("scans", bucketed("shipment_id", "shipment", Some("scanned_at")), &[
            ("shipment_id", Bigint), ("scanned_at", Timestamp), ("port_id", Integer), ("milestone", Varchar),
            ("dwell_hours", Integer),
        ]),
        Table::new("claims", bucketed("claim_id", "claim", Some("filed_on")), &[
            ("claim_id", Bigint), ("shipment_id", Bigint), ("customer_id", Bigint), ("filed_on", Date),
            ("reason", Varchar), ("amount", Money),
        ]),
    ]
}
