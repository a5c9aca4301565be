//! Which queries of the catalog need its newest version.
//!
//! Every function and view does, but for those that are listed here, which thus answer while the catalog is down.

use berth_binder::parse::skim;

use super::functions::{self, ALWAYS_NULL, ALWAYS_VISIBLE};
use super::tables::is_view;

const FUNCTIONS: &str = "version current_database current_catalog pg_cancel_backend pg_terminate_backend \
    set_config pg_advisory_unlock_all pg_backend_pid pg_is_other_temp_schema current_user current_role user \
    session_user current_setting pg_encoding_to_char getdatabaseencoding pg_char_to_encoding pg_is_in_recovery \
    pg_size_pretty pg_stat_get_numscans parse_ident pg_relation_is_publishable to_regtype regtypein format_type \
    regtypeout to_regproc regprocin regprocout";
/// `pg_stat_activity` takes only the roles' numbers from the catalog, and is most needed when that is down.
const VIEWS: &str = "pg_type pg_proc pg_am pg_extension pg_database pg_settings pg_stat_activity \
    character_sets referential_constraints";

/// Whether its answer may depend on which tables, schemas and roles there are.
pub fn lists_tables(sql: &str) -> bool {
    let harmless =
        || [FUNCTIONS, VIEWS, ALWAYS_NULL, ALWAYS_VISIBLE].into_iter().flat_map(str::split_whitespace);
    skim::lexemes(sql).filter_map(|(lexeme, _)| lexeme.name()).any(|name| {
        ["regclass", "regnamespace", "regrole"].contains(&&*name)
            || (functions::exists(&name) || is_view(&name)) && !harmless().any(|it| it == name)
    })
}
