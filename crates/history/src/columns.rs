//! Every column, as a function of its row, so that any one can be made without the others.

use berth_workload::Dice;

use crate::values::Format::{self, *};
use crate::values::{DAY_S, NULL};

pub(crate) const PRODUCTS: i32 = 5_000;
pub(crate) const WAREHOUSES: i32 = 120;

/// What the columns of one row are made from.
#[derive(Clone, Copy)]
pub(crate) struct Row {
    pub id: i64,
    /// Dice of this row alone.
    pub dice: Dice,
    /// Dice of the whole data set, for what a customer or a product has in all its orders.
    pub world: Dice,
    pub merchant: i64,
    pub placed_s: i64,
    pub feed_batch: i64,
    /// The feed has added one to its quantity.
    pub is_amended: bool,
}

pub(crate) struct Column {
    pub name: &'static str,
    pub format: Format,
    pub code: fn(&Row) -> i64,
}

/// A small table that orders refer to. Its first column is its key, which has the same name in `orders`.
pub(crate) struct Dimension {
    pub name: &'static str,
    pub columns: &'static [Column],
}

/// In 0..n, and the higher the power the more often near 0.
#[inline(always)]
fn skewed(dice: Dice, label: &str, n: i32, power: f64) -> i64 {
    dice.pick_skewed(label, n, power).into()
}

/// `code` in this percentage of rows, and NULL in the rest.
#[inline(always)]
fn sometimes(dice: Dice, label: &str, percent: i32, code: i64) -> i64 {
    if dice.pick(label, 100) < percent { code } else { NULL }
}

#[inline(always)]
fn chance(dice: Dice, label: &str, percent: i32) -> i64 {
    (dice.pick(label, 100) < percent).into()
}

/// The code of a text that no other row has.
#[inline(always)]
fn unique(dice: Dice, label: &str) -> i64 {
    (dice.bits(label) >> 1) as i64
}

impl Row {
    fn customer_id(&self) -> i64 {
        self.merchant * 1_000_000 + skewed(self.dice, "customer", 200_000, 3.0)
    }

    fn customer(&self) -> Dice {
        self.world.of(!self.customer_id())
    }

    fn product_id(&self) -> i64 {
        skewed(self.dice, "product", PRODUCTS, 3.0)
    }

    fn quantity(&self) -> i64 {
        1 + skewed(self.dice, "quantity", 12, 4.0) + i64::from(self.is_amended)
    }

    fn unit_price(&self) -> i64 {
        199 + 50 * skewed(self.world.of(self.product_id()), "price", 800, 2.0)
    }

    fn subtotal(&self) -> i64 {
        self.quantity() * self.unit_price()
    }

    fn shipping_fee(&self) -> i64 {
        99 * skewed(self.dice, "shipping fee", 15, 2.0)
    }

    fn city(&self) -> i64 {
        skewed(self.customer(), "city", 3_000, 3.0)
    }

    fn shipped_s(&self) -> i64 {
        self.placed_s + 3_600 + skewed(self.dice, "handling", 400_000, 2.0)
    }

    fn if_shipped(&self, code: i64) -> i64 {
        sometimes(self.dice, "shipped", 85, code)
    }

    fn if_returned(&self, code: i64) -> i64 {
        sometimes(self.dice, "shipped", 6, code)
    }

    fn if_marketed(&self, code: i64) -> i64 {
        sometimes(self.dice, "marketed", 35, code)
    }

    fn if_reviewed(&self, code: i64) -> i64 {
        sometimes(self.dice, "reviewed", 18, code)
    }
}

const fn column(name: &'static str, format: Format, code: fn(&Row) -> i64) -> Column {
    Column { name, format, code }
}

/// A column of labels, the first of them the most common. `$present` makes some NULL.
macro_rules! labels {
    ($name:literal, $labels:expr) => {
        labels!($name, $labels, |_, code| code)
    };
    ($name:literal, $labels:expr, $present:expr) => {
        column($name, Label($labels), |r| $present(r, skewed(r.dice, $name, $labels.len() as i32, 2.5)))
    };
}

const COUNTRIES: &[&str] = &[
    "us", "gb", "de", "fr", "ca", "au", "jp", "br", "es", "it", "nl", "in", "mx", "se", "pl", "ch", "kr",
    "no", "nz", "ie",
];
const REGIONS: &[&str] = &["north", "south", "east", "west", "central", "overseas"];

#[rustfmt::skip]
pub(crate) static ORDERS: &[Column] = &[
    column("merchant_id", Bigint, |r| r.merchant),
    column("order_id", Bigint, |r| r.id),
    column("order_uuid", Uuid, |r| r.id ^ unique(r.world, "order uuid")),
    column("placed_at", Timestamp, |r| r.placed_s),
    column("feed_batch", Bigint, |r| r.feed_batch),
    labels!("status", &["delivered", "shipped", "paid", "packed", "pending", "cancelled", "disputed"]),
    labels!("channel", &["web", "app", "marketplace", "store", "phone", "partner"]),
    labels!("currency", &["usd", "eur", "gbp", "cad", "aud", "jpy", "brl", "sek"]),
    column("is_test", Boolean, |r| chance(r.dice, "test", 1)),

    column("customer_id", Bigint, Row::customer_id),
    column("customer_email", Name("", "@example.com"), |r| sometimes(r.customer(), "has email", 80, r.customer_id())),
    column("customer_since", Date, |r| 18_900 - skewed(r.customer(), "since", 3_000, 2.0)),
    column("loyalty_tier", Label(&["bronze", "silver", "gold", "platinum"]), |r| {
        sometimes(r.customer(), "member", 40, skewed(r.customer(), "tier", 4, 2.0))
    }),
    column("loyalty_points", Integer, |r| sometimes(r.customer(), "member", 40, r.subtotal() / 100)),
    column("is_first_order", Boolean, |r| chance(r.dice, "first", 22)),

    column("product_id", Integer, Row::product_id),
    column("quantity", Integer, Row::quantity),
    column("unit_price", Money, Row::unit_price),
    column("subtotal", Money, Row::subtotal),
    column("discount", Money, |r| sometimes(r.dice, "coupon", 25, r.subtotal() * (1 + skewed(r.dice, "off", 6, 2.0)) / 20)),
    column("coupon", Name("", ""), |r| sometimes(r.dice, "coupon", 25, skewed(r.dice, "which coupon", 900, 3.0))),
    column("tax", Money, |r| r.subtotal() * (r.city() % 21) / 100),
    column("shipping_fee", Money, Row::shipping_fee),
    column("total", Money, |r| r.subtotal() * (100 + r.city() % 21) / 100 + r.shipping_fee()),
    column("cost", Money, |r| r.subtotal() * (40 + r.product_id() % 35) / 100),
    column("commission", Money, |r| r.subtotal() * (5 + r.merchant % 9) / 100),
    column("tip", Money, |r| sometimes(r.dice, "tipped", 4, 100 + 50 * skewed(r.dice, "tip", 20, 2.0))),

    labels!("payment_method", &["card", "wallet", "transfer", "instalments", "voucher", "cash"]),
    labels!("card_brand", &["visa", "mastercard", "amex", "discover", "jcb"], |r: &Row, code| sometimes(r.dice, "card", 60, code)),
    column("payment_uuid", Uuid, |r| sometimes(r.dice, "card", 60, unique(r.dice, "payment"))),
    column("paid_at", Timestamp, |r| sometimes(r.dice, "shipped", 95, r.placed_s + skewed(r.dice, "paying", 900, 4.0))),
    column("payment_attempts", Integer, |r| 1 + skewed(r.dice, "attempts", 4, 8.0)),
    column("risk_score", Double, |r| skewed(r.dice, "risk", 1_000, 3.0) * 10),

    column("warehouse_id", Integer, |r| skewed(r.dice, "warehouse", WAREHOUSES, 1.5)),
    labels!("carrier", &["post", "swift", "parcelnet", "bluevan", "aircargo", "courier", "locker"], Row::if_shipped),
    labels!("shipping_speed", &["standard", "economy", "express", "overnight", "pickup"]),
    column("promised_on", Date, |r| r.placed_s / DAY_S + 2 + skewed(r.dice, "promise", 9, 1.5)),
    column("shipped_at", Timestamp, |r| r.if_shipped(r.shipped_s())),
    column("delivered_on", Date, |r| sometimes(r.dice, "shipped", 78, r.shipped_s() / DAY_S + skewed(r.dice, "transit", 9, 1.5))),
    column("weight_grams", Integer, |r| r.quantity() * (50 + skewed(r.world.of(r.product_id()), "weight", 4_000, 2.0))),
    column("parcels", Integer, |r| r.if_shipped(1 + r.quantity() / 4)),
    column("country", Label(COUNTRIES), |r| skewed(r.customer(), "country", COUNTRIES.len() as i32, 3.0)),
    column("city", Name("", ""), Row::city),
    column("street", Prose(4), |r| unique(r.customer(), "street")),
    column("latitude", Double, |r| sometimes(r.dice, "located", 30, 250_000 + skewed(r.customer(), "latitude", 350_000, 1.0))),
    column("longitude", Double, |r| sometimes(r.dice, "located", 30, skewed(r.customer(), "longitude", 2_400_000, 1.0) - 1_200_000)),
    column("delivery_note", Prose(16), |r| sometimes(r.dice, "has note", 20, unique(r.dice, "note"))),
    column("is_gift", Boolean, |r| chance(r.dice, "gift", 7)),
    column("gift_message", Prose(24), |r| sometimes(r.dice, "gift", 5, unique(r.dice, "message"))),

    column("session_uuid", Uuid, |r| sometimes(r.dice, "online", 70, unique(r.dice, "session"))),
    column("ip_address", Address, |r| sometimes(r.dice, "online", 70, unique(r.customer(), "address"))),
    labels!("device", &["phone", "desktop", "tablet", "kiosk", "television"], |r: &Row, code| sometimes(r.dice, "online", 70, code)),
    column("user_agent", Name("Mozilla/5.0 (compatible; ", ") AppleWebKit/537.36"), |r| {
        sometimes(r.dice, "online", 70, skewed(r.customer(), "agent", 400, 4.0))
    }),
    column("pages_viewed", Integer, |r| sometimes(r.dice, "online", 70, 1 + skewed(r.dice, "pages", 60, 3.0))),
    column("checkout_seconds", Integer, |r| sometimes(r.dice, "online", 70, 15 + skewed(r.dice, "checkout", 900, 3.0))),
    column("search_terms", Prose(5), |r| sometimes(r.dice, "online", 30, skewed(r.dice, "terms", 1_000_000, 4.0))),
    labels!("source", &["search", "email", "social", "affiliate", "display", "video", "podcast"], Row::if_marketed),
    column("campaign_id", Integer, |r| r.if_marketed(r.placed_s / DAY_S / 14 * 10 + skewed(r.dice, "campaign", 30, 2.0))),
    column("landing_url", Name("https://shop.example.com/p/", "?ref=ad"), |r| r.if_marketed(r.product_id())),

    column("rating", Integer, |r| r.if_reviewed(5 - skewed(r.dice, "rating", 5, 2.5))),
    column("review", Prose(70), |r| r.if_reviewed(unique(r.dice, "review"))),
    labels!("return_reason", &["size", "damaged", "late", "unwanted", "wrong item", "defective"], Row::if_returned),
    column("refund", Money, |r| r.if_returned(r.subtotal())),
    column("support_note", Prose(40), |r| r.if_returned(unique(r.dice, "support"))),
];

#[rustfmt::skip]
pub(crate) static DIMENSIONS: [Dimension; 3] = [
    Dimension { name: "merchants", columns: &[
        column("merchant_id", Bigint, |r| r.id),
        column("merchant_name", Name("", " ltd"), |r| r.id),
        labels!("segment", &["fashion", "electronics", "home", "grocery", "beauty", "sports", "toys", "books"]),
        labels!("contract", &["starter", "growth", "business", "enterprise"]),
    ]},
    Dimension { name: "products", columns: &[
        column("product_id", Integer, |r| r.id),
        column("product_name", Name("", ""), |r| r.id),
        column("category", Name("", ""), |r| skewed(r.dice, "category", 40, 1.5)),
        column("brand", Name("", ""), |r| skewed(r.dice, "brand", 300, 2.0)),
    ]},
    Dimension { name: "warehouses", columns: &[
        column("warehouse_id", Integer, |r| r.id),
        column("warehouse_name", Name("", ""), |r| r.id),
        labels!("region", REGIONS),
    ]},
];

/// A column of `orders`, or of a dimension that is joined to it.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct Field {
    pub dimension: Option<usize>,
    pub index: usize,
}

impl Field {
    pub fn named(name: &str) -> Self {
        let among = |dimension, columns: &[Column]| {
            Some(Self { dimension, index: columns.iter().position(|column| column.name == name)? })
        };
        let joined = || DIMENSIONS.iter().zip(0..).find_map(|(table, n)| among(Some(n), table.columns));
        among(None, ORDERS).or_else(joined).unwrap_or_else(|| panic!("there is no column {name}"))
    }

    pub fn column(self) -> &'static Column {
        &self.dimension.map_or(ORDERS, |dimension| DIMENSIONS[dimension].columns)[self.index]
    }
}
