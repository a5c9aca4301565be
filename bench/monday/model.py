"""What a BI tool knows of the mart: joins, dimensions, measures and filters.

`@origin.region` names a joined table's column."""

from dataclasses import dataclass

from monday import mart

# By alias: the table, and its condition. `@fact` is the table that a tile is about.
JOINS = {
    "booking": ("bookings", "@fact.account_id = @booking.account_id AND @fact.booking_id = @booking.booking_id"),
    "leg": ("legs", "@fact.account_id = @leg.account_id AND @fact.booking_id = @leg.booking_id"),
    "line": ("invoice_lines", "@fact.account_id = @line.account_id AND @fact.booking_id = @line.booking_id"),
    "account": ("accounts", "@fact.account_id = @account.account_id"),
    "consignee": ("consignees", "@fact.consignee_id = @consignee.consignee_id"),
    "origin": ("ports", "@fact.origin_id = @origin.port_id"),
    "destination": ("ports", "@fact.destination_id = @destination.port_id"),
    "carrier": ("carriers", "@fact.carrier_id = @carrier.carrier_id"),
    "commodity": ("commodities", "@fact.commodity_id = @commodity.commodity_id"),
    "rep": ("reps", "@fact.rep_id = @rep.rep_id"),
    "charge": ("charges", "@fact.charge_id = @charge.charge_id"),
    "rate": ("rates", "@fact.currency = @rate.currency"),
    "sheet": ("sheet_{sheet}", "@account.country = @sheet.country"),
}


def numbered(label: str, count: int) -> list[str]:
    return [f"{label} {10 + number}" for number in range(count)]


@dataclass(frozen=True, eq=False)
class Subject:
    table: str
    time: str
    # Dimensions of few values, with those values. They group and filter.
    labels: dict[str, list[str]]
    # Dimensions of many values, of which a tile shows the top.
    names: list[str]
    # Exact measures that add up, and so may order rows.
    sums: list[str]
    ratios: list[str]
    # Numbers to bucket or take percentiles of, with a usual value.
    numbers: dict[str, int]
    ids: list[str]
    # What tells one row from another, after the booking's id.
    row: str

    def __reduce__(self) -> str:
        """Another process gets its own constant, since subjects are told apart by identity."""
        return next(name for name, value in globals().items() if value is self)


_ACCOUNT = {
    "@account.segment": mart.SEGMENTS,
    "@account.tier": mart.TIERS,
    "@account.industry": numbered("Industry", 24),
    "@account.country": numbered("Country", mart.COUNTRIES),
}
_ROUTE = {
    "@fact.mode": mart.MODES,
    "@origin.region": mart.REGIONS,
    "@origin.country": numbered("Country", mart.COUNTRIES),
    "@destination.region": mart.REGIONS,
    "@carrier.alliance": mart.ALLIANCES,
}
_BOOKING = {"@booking.channel": mart.CHANNELS, "@booking.incoterm": mart.INCOTERMS, "@booking.mode": mart.MODES}
BOOKINGS = Subject(
    "bookings",
    "@fact.booked_at",
    _ACCOUNT
    | _ROUTE
    | {
        "@fact.status": mart.STATUSES,
        "@fact.channel": mart.CHANNELS,
        "@fact.incoterm": mart.INCOTERMS,
        "@commodity.chapter": numbered("Chapter", 21),
        "@rep.team": numbered("Team", 30),
        "@rep.office": numbered("Office", 12),
        "@consignee.country": numbered("Country", mart.COUNTRIES),
        "@consignee.risk": ["Low", "Medium", "High"],
    },
    [
        "@account.name",
        "@consignee.name",
        "@origin.name",
        "@destination.name",
        "@carrier.name",
        "@commodity.name",
        "@rep.name",
    ],
    [
        "SUM(@fact.revenue)",
        "COUNT(*)",
        "SUM(@fact.revenue - @fact.cost)",
        "SUM(@fact.containers)",
        "SUM(CASE WHEN @fact.status <> 'Cancelled' THEN @fact.revenue ELSE 0 END)",
        "COUNT(CASE WHEN @fact.is_hazardous THEN 1 ELSE NULL END)",
    ],
    [
        "AVG(@fact.revenue)",
        "SUM(@fact.weight_kg)",
        "MAX(@fact.revenue)",
        """CAST(SUM(@fact.revenue - @fact.cost) AS DOUBLE PRECISION)
            / NULLIF(CAST(SUM(@fact.revenue) AS DOUBLE PRECISION), 0)""",
        "AVG(CASE WHEN @fact.status = 'Cancelled' THEN 1.0 ELSE 0.0 END)",
    ],
    {"@fact.revenue": 1200, "@fact.weight_kg": 5000, "@fact.containers": 6},
    ["@fact.account_id", "@fact.consignee_id", "@fact.booking_id", "@fact.destination_id"],
    "@fact.reference",
)
LEGS = Subject(
    "legs",
    "@fact.departs_at",
    _ACCOUNT | _ROUTE | _BOOKING | {"@fact.status": mart.PROGRESS},
    [
        "@account.name",
        "@origin.name",
        "@destination.name",
        "@carrier.name",
        "@origin.country || ' to ' || @destination.country",
    ],
    [
        "COUNT(*)",
        "SUM(@fact.cost)",
        "SUM(@fact.distance_km)",
        "SUM(CASE WHEN @fact.delay_minutes > 240 THEN 1 ELSE 0 END)",
    ],
    [
        "AVG(@fact.delay_minutes)",
        "SUM(@fact.co2_kg)",
        "AVG(CAST(@fact.transit_hours AS DOUBLE PRECISION) / 24)",
        "MAX(@fact.delay_minutes)",
        """CAST(COUNT(CASE WHEN @fact.delay_minutes <= 60 THEN 1 END) AS DOUBLE PRECISION)
            / NULLIF(COUNT(@fact.delay_minutes), 0)""",
    ],
    {"@fact.delay_minutes": 120, "@fact.transit_hours": 168, "@fact.distance_km": 4000},
    ["@fact.booking_id", "@fact.account_id", "@fact.carrier_id"],
    "@fact.leg_no",
)
LINES = Subject(
    "invoice_lines",
    "@fact.invoiced_on",
    _ACCOUNT
    | _BOOKING
    | {"@fact.status": mart.PAYMENTS, "@fact.currency": mart.CURRENCIES, "@charge.category": mart.CHARGES},
    ["@account.name", "@charge.name"],
    [
        "SUM(@fact.amount)",
        "SUM(@fact.amount * @rate.usd_rate)",
        "COUNT(*)",
        "SUM(@fact.amount + COALESCE(@fact.tax, 0))",
        "SUM(CASE WHEN @fact.status IN ('Open', 'Overdue') THEN @fact.amount ELSE 0 END)",
    ],
    [
        "AVG(@fact.days_to_pay)",
        "AVG(@fact.amount)",
        "SUM(@fact.tax)",
        "CAST(SUM(@fact.amount) AS DOUBLE PRECISION) / NULLIF(SUM(@fact.quantity), 0)",
    ],
    {"@fact.days_to_pay": 30, "@fact.amount": 400},
    ["@fact.booking_id", "@fact.account_id"],
    "@fact.line_no",
)
