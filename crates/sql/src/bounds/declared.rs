//! Every function that can be called, with its bound. Any other is refused with `0A000`.
//!
//! To add a function, put its name under the [`CostBound`] that holds for it, and run `tests/extremes`.

use std::collections::HashMap;
use std::sync::LazyLock;

use super::bound::CostBound;

/// Without their aliases.
const SCALARS: &[(CostBound, &str)] = &[
    (
        CostBound::Fixed,
        "+ - * / % negate abs ceil floor round round_to_even float_to_numeric trunc signum gcd lcm
         factorial power sqrt cbrt exp ln log log2 log10 pi random degrees radians isnan iszero nanvl
         numeric_ln numeric_log numeric_power numeric_sqrt numeric_abs numeric_sign
         numeric_exp numeric_trim_scale numeric_scale numeric_div numeric_gcd numeric_lcm numeric_round numeric_trunc
         numeric_floor numeric_ceil numeric_factorial to_numeric
         sin cos tan cot asin acos atan atan2 sinh cosh tanh asinh acosh atanh st_distance_sphere
         now current_date current_time round_timestamp
         age date_pli duration_in_days interval_div interval_mul interval_span interval_larger interval_smaller
         time_mi_time time_of_fields overlaps justify_days justify_hours justify_interval
         as_difference interval_blocks_as_days sample_share sample_lot histogram_bin",
    ),
    (
        CostBound::Linear,
        "coalesce nullif nvl nvl2 only_row limit_count offset_count arrow_typeof version uuid struct named_struct get_field
         || concat ascii chr bit_length octet_length character_length left right substr overlay reverse ends_with
         lower upper initcap to_hex encode decode digest md5 sha224 sha256 sha384 sha512 like_escape add_in_zone
         make_date make_time interval_trunc bits_as_integer units_between sample_identity row_serial xxh3
         date_bin date_part date_trunc from_unixtime timezone to_local_time width_bucket
         make_array array_append array_prepend array_concat array_element subscript array_slice array_pop_back
         array_pop_front array_any_value array_compact array_reverse flatten cardinality array_length array_ndims
         empty array_min array_max array_sum array_avg array_product array_add array_subtract array_scale
         array_normalize array_distance cosine_distance inner_product map_keys map_values map_entries
         array_elements canonical float_bits nullif_by_key shift_left shift_right exclusive_or bytea_length text_to_bytea
         fit_varchar fit_char pad_chars cut_varchar cut_char round_timestamps items_at_zone
         counted_percentile_cont counted_percentile_disc has_key key_count cast_row row_is_null row_is_not_null row_with_chars
         numeric_fit numeric_limit_zeros numeric_series exact_date_part cast_number try_cast_number",
    ),
    (CostBound::Expands, "ask_catalog tell_catalog items_as_text to_char parse_timestamp similar_to_escape string_to_array quote_ident
         quote_literal quote_nullable format_literal jsonpath_in normalize parse_instant
         format_identifier digits_by_template json_values json_value_texts as_json as_json_key json_typeof json_array_length json_items json_item_texts json_keys jsonb_scalar
         histogram_bins histogram_starts histogram_ends"),
    (
        CostBound::Sorts,
        "array_sort array_distinct array_union array_intersect array_except
         map arraycontains arrayoverlap array_sorted_set array_sorted_set_chars array_mode_chars
         array_sorted_set_by_key order_key greatest_by_key least_by_key",
    ),
    (
        CostBound::EachArgument,
        "concat_ws greatest least to_date to_time to_timestamp to_timestamp_seconds to_timestamp_millis
         to_timestamp_micros to_timestamp_nanos to_unixtime",
    ),
    (CostBound::Searches, "strpos contains starts_with split_part substr_index find_in_set btrim ltrim rtrim"),
    (CostBound::ReadsStored, "stored_as"),
    (CostBound::Picks, "array_mode array_percentile_cont array_percentile_disc"),
    (CostBound::Prints, "as_text"),
    (CostBound::Metered, "items_by_serial text_by_serial"),
    (CostBound::ReadsText, "read_as try_read_as"),
    (CostBound::ReadsJson, "json_get json_get_text jsonb_concat jsonb_set jsonb_insert
         jsonb_delete_path jsonb_delete_item json_strip_nulls jsonb_path_exists jsonb_path_match jsonb_path_query
         jsonb_path_query_array jsonb_path_query_first"),
(CostBound::ComparesJson, "jsonb_contains jsonb_exists_any jsonb_exists_all jsonb_delete"),
(CostBound::Aligns, "levenshtein translate"),
    (CostBound::ComparesItems, "array_has_all array_has_any"),
    (CostBound::RepeatsText, "repeat"),
    (CostBound::RepeatsItem, "array_repeat"),
    (CostBound::Pads, "lpad rpad"),
    (CostBound::Series, "range generate_series"),
    (CostBound::Replaces, "replace"),
    (
        CostBound::EachItem,
        "array_to_string array_has array_position array_positions array_remove array_remove_n array_remove_all
         array_replace array_replace_n array_replace_all map_extract array_remove_chars array_replace_chars",
    ),
    (CostBound::Like, "textlike texticlike"),
    (CostBound::Matches, "regexp_like"),
    (CostBound::Captures, "regexp_match substring_of"),
    (CostBound::MatchesAll, "regexp_count regexp_instr regexp_substr regexp_matches_to_array regexp_split_to_array"),
    (CostBound::ReplacesMatches, "regexp_replace"),
];

/// Aggregates and window functions. Each holds a fixed state, or no more than the values that it has read, and
/// says how much. `analyser` limits the arguments that would make a state larger.
const OVER_ROWS: &str = "count sum avg min max any_value first_value last_value nth_value grouping bool_and bool_or
    bit_and bit_or bit_xor counts_by_value array_agg string_agg median percentile_cont var var_pop stddev stddev_pop covar_samp
    covar_pop corr regr_slope regr_intercept regr_count regr_r2 regr_avgx regr_avgy regr_sxx regr_syy regr_sxy
    approx_distinct approx_median approx_percentile_cont approx_percentile_cont_with_weight all_distinct determines
    key_bitmap sum_in_order sum_of_distinct avg_of_distinct var_of_distinct var_pop_of_distinct stddev_of_distinct stddev_pop_of_distinct
    row_number rank dense_rank percent_rank cume_dist ntile lag lead lag_by_row lead_by_row nth_value_by_row
    lag_ignoring_nulls lead_ignoring_nulls first_value_ignoring_nulls last_value_ignoring_nulls nth_value_ignoring_nulls";

pub(super) fn bound(scalar_function: &str) -> Option<CostBound> {
    static BY_NAME: LazyLock<HashMap<&str, CostBound>> = LazyLock::new(|| {
        let each = |(bound, names): &(CostBound, &'static str)| {
            names.split_whitespace().zip(std::iter::repeat(*bound))
        };
        SCALARS.iter().flat_map(each).collect()
    });
    BY_NAME.get(scalar_function).copied()
}

pub(super) fn is_declared_over_rows(function: &str) -> bool {
    OVER_ROWS.split_whitespace().any(|name| name == function)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// They make values of any type or size, tell of Arrow and files, or trust the rule that calls them.
    const REFUSED: &str = "array_resize arrays_zip arrow_field arrow_metadata cast_to_type file_row_index
        input_file_name try_cast_to_type union_extract union_tag with_metadata over_days_in_zone";

    #[test]
    fn no_function_is_refused_by_an_oversight() {
        let session = &crate::session::SESSION;
        let scalars =
            session.scalar_functions().values().map(|each| each.name()).filter(|name| bound(name).is_none());
        let aggregates = session.aggregate_functions().values().map(|each| each.name());
        let windows = session.window_functions().values().map(|each| each.name());
        let others = aggregates.chain(windows).filter(|name| !is_declared_over_rows(name));
        let refused: std::collections::BTreeSet<&str> = scalars.chain(others).collect();
        assert_eq!(refused, REFUSED.split_whitespace().collect());
    }
}
