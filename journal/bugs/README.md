# Bugs

One file for each bug that was fixed after fcc8f3c: how it showed, its cause, the fix, the test and the cost. A few tell why a bug is still open. All open ones are among the
[known issues](../../docs/known-issues.md).

Random faults had found almost none of them. Most needed no fault at all, or two particular ones in a particular order, and were found by reading the code as an
adversary. They had a few causes in common: a check that was made when a statement ran and not when it committed; a second reading of a statement's text; a name
where an identity was meant, of a table, a role or a disk; and a library's behaviour that was trusted and not compared with PostgreSQL's.

Those with an id were found at fcc8f3c, by readers who wrote none of the code. The others were found while those were mended, most by testers of the fixes.

## Logins and grants

- [Wide tables took five times the room that was counted](columns_take_uncounted_room.md)
- [A long name was copied into every view, and filled the coordinators](long_names_are_copied.md)
- [DDL told a stranger of hidden tables, and could take their names](ddl_tells_of_hidden_tables.md)
- [Whoever could create a schema could purge the tables of a dropped one](namesake_schema_purges_the_bin.md)
- [A new grant opened an earlier definition](new_grant_on_an_old_definition.md)
- [A role's uncommitted table took another's place in that one's views](own_table_in_anothers_view.md)
- [`has_table_privilege` answered for the caller, whichever role it named](privilege_of_another_role.md)
- a1: [A role with no grant could change any table](a1_write_without_any_grant.md)
- a2: [A view's reader could replace the tables inside it](a2_with_query_inside_a_view.md)
- a3: [A default could read the tables under a view](a3_default_reads_under_a_view.md)
- a4: [A REVOKE was lost to a TRUNCATE](a4_revoke_lost_to_truncate.md)
- a5: [An open transaction kept rights that had been taken away](a5_open_transaction_keeps_rights.md)
- a6: [Replacing a view checked no rights](a6_replace_view_unchecked.md)
- a7: [A view whose owner was gone read with the admins' rights](a7_view_without_owner_reads_all.md)
- a8: [One role could forge another's label](a8_forged_label.md)
- a9: [Any role could empty the recycle bin](a9_anybody_empties_the_bin.md)
- a10: [Any role could push out everybody's labels](a10_anybody_pushes_labels_out.md)
- a11: [Views in a circle spoiled every backup](a11_view_circle_spoils_backups.md)
- a12: [A stranger's temporary view stopped all DDL](a12_temporary_view_stops_all_ddl.md)
- a13: [A stranger chose the replicas of another's table](a13_stranger_sets_replicas.md)
- a14: [Eight small breaches of logins, the audit log and what a role sees](a14_logins_and_audit.md)
- a15: [One role's views failed everybody's aggregates](a15_analysts_views_fail_all_queries.md)
- a16: [Connections without a login filled a coordinator, and kept real logins out](a16_strangers_fill_the_coordinator.md)
- [A default, a view or an index's name ran as statements when a dump was restored](a_default_or_a_name_ran_in_a_restore.md)
- [A dropped role read `system.workers`, and no admin could list sessions while etcd was down](dropped_role_on_a_stale_coordinator.md)
- [A dump passed on a role's own spelling of its views and defaults](a_dump_passed_on_a_roles_own_spelling.md)
- [A former admin saw and stopped others' work, on a coordinator that had not heard](former_admin_on_a_stale_coordinator.md)
- [A login that was refused unchecked left no audit line](unchecked_logins_are_not_logged.md)
- [A read-only transaction could be made writable](read_only_transaction_made_writable.md)
- [A reader took all of a table's places for materialized views](reader_takes_all_views.md)
- [A restore that went on after an error ran a role's text as statements](a_restore_ran_rows_after_an_error.md)
- [A role could lock any table, and learn its columns by altering it](alter_and_lock_of_hidden_tables.md)
- [A role with no grant ended a coordinator with DDL on a temporary table](ddl_fills_the_coordinator.md)
- [A stranger's temporary tables failed everybody's queries](strangers_tables_fail_every_plan.md)
- [A terminated session could run one more statement](terminated_session_runs_one_more.md)
- [Errors told a role the columns of a table that it may not see](errors_show_hidden_columns.md)
- [Restoring a dump ran statements that a role had hidden in it](a_dump_ran_a_roles_statements.md)
- [Flight SQL miscounted a connection limit](flight_miscounts_a_connection_limit.md)
- g1: [A submitted plan opened hidden rows through a view](g1_submitted_plan_opens_hidden_rows_through_a_view.md)
- g2: [A member of an admin role lifted all policies by replacing its view](g2_replacing_an_admins_view_lifts_all_policies.md)
- g3, g4: [System tables and the console showed hidden names and sizes](g3_g4_system_tables_and_pages_show_hidden_sizes.md)
- g5: [The history kept the constants of an explained plan](g5_history_keeps_constants_of_explained_plans.md)
- g6: [An error quoted a row that a view hides](g6_error_quotes_a_row_that_a_view_hides.md)
- g7: [A snapshot gave back rows whose permission was deleted](g7_snapshot_gives_back_revoked_rows.md)
- g8: [A failing cast quotes a row that a policy hides](g8_failing_cast_quotes_a_hidden_row.md)
- g9: [The catalog kept the greatest value of an erased row](g9_backup_has_an_erased_value.md)
- g11, g12: [The audit log named the wrong user, and missed refused logins](g11_g12_audit_log.md)
- g13: [CPU time told a hidden value](g13_cpu_time_tells_a_hidden_value.md)
- k18: [The workers' key could not be revoked](k18_workers_key_cannot_be_revoked.md)
- [Five small holes in logins and secrets](logins_that_outlive_their_limits.md)
- o1: [A policy that came back read other columns](o1_restored_policy_reads_other_columns.md)
- o6: [A restore dropped a restrictive policy](o6_restore_drops_a_restrictive_policy.md)
- [A table came back from a snapshot without its row security](restored_table_lacks_its_row_security.md)

## Transactions, loads, backups and the catalog

- [A restored view read another column of a view with a list of names](restored_view_over_a_listed_view.md)
- [A commit left out a table that `IF NOT EXISTS` had made](commit_leaves_out_a_table.md)
- [A dump gave a table as few replicas as its cluster had workers](dump_lowers_replicas.md)
- [A view from a dump read columns that its tables had gained since](dumped_view_binds_later_columns.md)
- t1: [During an upgrade, a migration lost the open rows of an old coordinator](t1_during_an_upgrade.md)
- t1: [Migrations lost rows that others had committed](t1_ddl_loses_concurrent_writes.md)
- t2: [FOR UPDATE was ignored](t2_for_update_is_ignored.md)
- [A transaction's rows went astray if a statement's version lacked their table](own_rows_of_a_table_that_the_base_lacks.md)
- [After 1 MiB, ROLLBACK TO repeated the error that it was to undo](rollback_to_repeats_an_error.md)
- [A cursor WITH HOLD got 58000 after its own large COMMIT](held_cursor_loses_own_rows.md)
- [A drain failed a RESTORE of a table with one replica](drain_fails_a_restore.md)
- t3: [A lost temporary table exposed the lasting one of its name](t3_lost_temp_table_exposes_the_real_one.md)
- t4: [ON CONFLICT DO UPDATE could lose updates](t4_on_conflict_loses_updates.md)
- t5: [now() moved within a transaction](t5_now_moves_within_a_transaction.md)
- t6: [A Flight SQL upload that was cancelled was committed as far as it had got](t6_cancelled_flight_upload_commits.md)
- t7: [`berth load` and `COPY` reported success for files that they stored wrongly](t7_load_stores_other_rows.md)
- t8: [40001 with nobody to conflict with](t8_conflicts_with_nobody.md)
- t9: [Finished backups could not be restored](t9_backups_that_cannot_be_restored.md)
- t10: [A late upsert revived a deleted key](t10_deleted_keys_come_back.md)
- t11: [A labelled load was committed twice](t11_labelled_loads_commit_twice.md)
- t12: [A rotten etcd key and its copy outvoted the sound member](t12_rotten_etcd_key_outvotes_the_good_copy.md)
- t13: [A transaction of n updates took memory by the square of n](t13_many_updates_take_workers_memory.md)
- t14: [UNDROP and PURGE did not see their transaction's drops](t14_undrop_in_a_transaction.md)
- t15: [An UPDATE without a key took an equal row that was inserted since](t15_keyless_update_takes_another_row.md)
- t16: [During an upgrade, one dead worker failed all queries of a new coordinator](t16_one_failure_during_an_upgrade.md)
- t17: [An old catalog that had caught up in numbers was never noticed](t17_old_catalog_is_never_noticed.md)
- t18: [Parameters got a column's old type](t18_parameters_get_the_old_types.md)
- [A column's rename let rows that were under way through](column_rename_let_open_rows_through.md)
- [A commit went on waiting after its client had gone](abandoned_commit_keeps_waiting.md)
- [A coordinator answered from what etcd had left, just before an override's era began](reads_before_an_era_begins.md)
- [A coordinator still answered from what etcd had left, if an override's era began late](reads_of_what_an_override_left.md)
- [A second override in a row lost a commit that etcd had](second_override_goes_back_further.md)
- [A table could take the name of an index](table_takes_an_indexs_name.md)
- [A restore could take another backup than the newest](restore_takes_the_wrong_backup.md)
- [A restore made huge segments of long values](restore_makes_huge_segments.md)
- [A rolling restart failed an open UPDATE](restarts_fail_an_open_update.md)
- [After a stall of etcd, workers got no spare for five times as long](no_spare_after_a_stall.md)
- [After `--vouch present`, a table that was being written never read again](merged_commits_that_etcd_lost.md)
- [After `--vouch present` without a coordinator's spare, confirmed commits were lost though the workers held them](spares_on_workers.md)
- [If the member that was left had missed an override, no spare counted, and the catalog never opened again](era_number_used_twice.md)
- [A view that was restored by itself read other columns](restored_view_reads_other_columns.md)
- [A backup had a column's default from a history that was given up](backup_of_another_history.md)
- [A table that one transaction truncated and dropped could not be brought back](truncated_table_skips_the_bin.md)
- [fcc8f3c could not change the rows with a `NUMERIC[]` that a later build wrote](numeric_arrays_across_builds.md)
- [Edits did not ask for the feature version](edits_that_ignored_the_feature_version.md)
- [One role's names kept `read-backup` from reading any table](read_backup_fails_on_a_roles_names.md)
- [Queries that waited through an override of etcd missed a confirmed commit](read_of_an_unsettled_era.md)
- [Restored rows expired with no word](restored_rows_expire_at_once.md)
- [Some backups did not cross from one build to the other](backups_do_not_cross_builds.md)
- [One labelled load kept a cluster's own backup from being restored until `FINISH UPGRADE`](labels_stop_a_restore_during_an_upgrade.md)
- [`read-backup` gave the column `"Name"` for `name`](read_backup_takes_a_namesake_column.md)
- [While a member that was vouched for waited, the other two made a quorum with no fence](quorum_before_an_override.md)
- [A coordinator without a spare served a catalog that had gone back](a_coordinator_without_a_spare.md)
- [A coordinator whose spare was as old served a catalog that had gone back](a_coordinator_with_an_old_spare.md)
- [Two bad disks of etcd lost the last second's commits, and nobody noticed](the_last_second_before_two_bad_disks.md)
- [`UNDROP` took the wrong one of two namesakes](undrop_takes_the_wrong_namesake.md)
- [Workers' spares were not asked for if etcd had lost `FINISH UPGRADE`](spares_unasked_after_a_lost_upgrade.md)
- [An accepted loss can keep part of a transaction (open)](accepted_loss_keeps_part_of_a_transaction.md)
- [Two backups that began together got one name](backups_of_one_name.md)
- f22: [A savepoint did not save a large transaction](f22_a_savepoint_does_not_save_a_large_transaction.md)
- K10: [What labels and versions forget: still open](K10_what_labels_and_versions_forget.md)
- K34: [After BEGIN, an INSERT of keys failed at a switch of layout](K34_a_keyed_insert_fails_at_a_switch_of_layout.md)
- [A delete that S3 carried out late ruined the next backup](late_delete_ruins_a_backup.md)
- o2: [A restore during an upgrade brought what 0.1.0 cannot read](o2_restore_in_an_upgrade_brings_new_formats.md)
- o4: [After a cluster was put back, each prune removed the newest backup](o4_prune_removes_the_newest.md)
- o7: [A repeated load stored nothing after a restore](o7_repeated_load_after_a_restore_stores_nothing.md)
- o8: [A backup succeeded over rot](o8_backup_succeeds_over_rot.md)
- o14: [A prune gave up a backup that had just begun](o14_prune_gives_up_a_new_backup.md)
- operator-11: [PRUNE, DRAIN WORKER and FINISH UPGRADE outlasted a ROLLBACK](operator-11_three_statements_outlast_a_rollback.md)
- [A prune deleted the files of a backup that a read error hid](read_error_hides_a_backup.md)
- [A silent S3 held a backup for five minutes](silent_s3_holds_a_backup.md)
- w1: [An overwrite lost a row that was committed after its transaction's read](w1_overwrite_after_a_new_layout_loses_a_row.md)

## Storage

- [Deleted rows stayed on the disks if their table was truncated before its purge](deleted_then_truncated_rows_stay.md)
- s1: [A seal after DROP COLUMN forgot the column's default](s1_seal_forgets_dropped_default.md)
- s2: [One flipped bit on each replica made a bucket unreadable for good](s2_damage_in_different_blocks.md)
- s3: [Full disks never recovered, even after a table was dropped](s3_full_disk_never_frees.md)
- s4: [Deleted rows stayed on the disks after VACUUM](s4_vacuum_leaves_rows_on_disks.md)
- s5: [Beside one idle reader, a feed took the workers' memory](s5_idle_reader_takes_workers_memory.md)
- s6: [One open transaction kept all later garbage on the disks](s6_idle_transaction_fills_disks.md)
- s7: [A late UNDROP put an old definition over newer rows](s7_undrop_with_stale_definition.md)
- s8: [Rotten links and manifests were never found while a worker ran](s8_rotten_manifests_are_never_found.md)
- s9: [A worker without its `cluster-ID` file deleted its packs on another cluster's word](s9_packs_without_cluster_id_are_deleted.md)
- s10: [A worker that was full and behind stayed so](s10_full_worker_keeps_aborted_load.md)
- s11: [With one worker away, one table stopped the upkeep of all](s11_one_table_stops_upkeep_of_all.md)
- s12: [An UPDATE brought expired rows back](s12_update_revives_expired_rows.md)
- s13: [One wrong clock emptied the recycle bin](s13_wrong_clock_empties_the_bin.md)
- s14: [A feed's delete was dropped for an upsert that came late](s14_feed_drops_a_delete.md)
- [`VACUUM` without a name passed over emptied tables](bare_vacuum_skips_emptied_tables.md)
- [Vacuumed rows stayed on a worker that was away until their table was dropped](vacuumed_rows_stay_after_a_drop.md)
- [An open transaction's staged rows were never repaired](open_load_is_never_repaired.md)
- [A commit was confirmed on staged rows that had rotted](commit_of_rotted_staged_rows.md)
- [Packs of garbage waited a minute for a seal that could not free them](pack_waits_for_an_old_pin.md)
- [A bucket could grow too large to be purged](large_bucket_cannot_be_purged.md)
- [A commit on full disks got 58000](full_disks_58000.md)
- [A move lost a bucket's only replica](wiped_learner_loses_the_only_replica.md)
- [A read replica became a voter without the pinned versions](read_replica_votes_without_history.md)
- [A restart undid a repair](restart_prefers_a_damaged_shortcut.md)
- [A snapshot failed once its voters had all been replaced](snapshot_outlives_its_voters.md)
- [An old snapshot kept every later row of a table without a key](snapshot_keeps_later_keyless_rows.md)
- [An old snapshot kept every later version](snapshot_keeps_later_versions.md)
- [Hundreds of open transactions kept the garbage of others](shared_fences_keep_garbage.md)
- [VACUUM waited for a row that no worker could hold](vacuum_waits_for_a_long_row.md)
- [VACUUM waited for workers that were back](vacuum_waits_for_workers_that_are_back.md)
- h1: [One unreadable listing erased a snapshot](h1_unreadable_pack_erases_a_snapshot.md)
- h2: [A snapshot's file was never mended](h2_snapshot_is_not_mended.md)
- h3: [Seals outgrew the reserve](h3_seals_outgrow_the_reserve.md)
- h4: [A good copy was never read if the damaged file was moved aside](h4_file_that_is_moved_aside_is_still_read.md)
- h5: [A file that was missing at the start was never taken back](h5_missing_file_is_not_taken_back.md)
- h7: [Putting a missing pack back destroyed a later commit](h7_missing_packs_name_is_used_again.md)
- o5: [Replacing workers in turn lost a snapshot](o5_replacing_workers_in_turn_loses_a_snapshot.md)
- o9: [Named snapshots lost tables unannounced](o9_named_snapshot_loses_a_table.md)
- o12: [Accepting a loss erased an earlier snapshot](o12_accepted_loss_erases_an_earlier_snapshot.md)
- o13: [One kill during a drain lost a snapshot](o13_kill_during_a_drain_loses_a_snapshot.md)
- [One slow clock made a new snapshot look old](slow_clock_takes_the_way_back.md)
- [Snapshots lost tables that nobody had purged](snapshots_lost_tables_without_need.md)
- w2: [Deleted rows came back in a table without a key](w2_deleted_equal_rows_come_back.md)
- w4: [Finer partitions expired rows with no way back](w4_finer_partitions_expire_with_no_way_back.md)

## The cluster and the network

- c1: [After `--vouch present`, the cluster never served](c1_vouch_present_never_serves.md)
- c2: [A leader that reached no worker stopped all upkeep](c2_leader_without_workers_stops_repair.md)
- c3: [One full disk stopped the repair of a lost worker](c3_full_worker_stops_repair.md)
- c4: [A large load failed on a busy link](c4_load_fails_on_a_busy_link.md)
- c5: [Two replicas in one zone were a quorum](c5_one_zone_holds_a_quorum.md)
- c6: [A worker whose heartbeats arrived nowhere fell behind, and looked well](c6_worker_without_heartbeats_rots_unseen.md)
- c7: [A commit counted disks that were gone](c7_commit_counts_disks_that_are_gone.md)
- c8: [A worker that nobody could call was not replaced](c8_unreachable_worker_is_never_replaced.md)
- c9: [Workers that could not reach each other could not read a replicated table](c9_replicated_table_needs_direct_links.md)
- c10: [A dead worker was `up` if another had its address](c10_dead_worker_shows_as_up.md)
- c11: [An open transaction held up repair](c11_open_load_holds_up_repair.md)
- c12: [A statement that had committed was answered by `57P01`](c12_57p01_after_a_commit.md)
- c13: [`DRAIN WORKER` overlooked dropped tables](c13_drain_forgets_dropped_tables.md)
- c14: [A cancel was not passed on to a coordinator that had lost etcd](c14_cancel_behind_a_balancer_is_lost.md)
- c15: [Without etcd, a coordinator's first commits failed in turn](c15_commits_wait_in_turn_for_etcd.md)
- [A leader of etcd on a link that dropped large packets stopped the cluster](etcd_leader_commits_nothing.md)
- [A connection that was lost in its handshake shut a coordinator out for 20 s](connection_lost_in_its_handshake.md)
- [A graceful stop still cut replies on a slow link](stop_resets_slow_links.md)
- [A heartbeat from a stranger stopped a coordinator](stranger_heartbeat_stops_coordinator.md)
- [A large load starved its own connections on a slow link](load_starves_its_own_connections.md)
- [A replaced worker took its name back while its successor restarted](replaced_worker_takes_its_name_back.md)
- [A worker that was started right after a kill refused to start](restart_meets_the_old_lock.md)
- [Statements got `58000` while etcd's leader lost packets](etcd_leader_loses_packets.md)
- [Sound workers were given up as an outage of etcd ended](outage_gives_up_sound_workers.md)
- [Two running workers took one name from each other](two_workers_of_one_name.md)
- h6: [With etcd, keepers with full disks stopped every query](h6_full_keepers_stop_all_queries.md)
- j1: [A replaced worker that woke outvoted the keepers](j1_replaced_keeper_outvotes_the_others.md)
- j2: [A change of `node.key` locked the keepers' log](j2_new_key_locks_the_keepers_log.md)
- j3: [A deposed copy of an embedded catalog confirmed commits again](j3_deposed_copy_confirms_again.md)
- j4: [An entry named chunks that etcd had lost](j4_large_commit_outlives_its_chunks.md)
- j5: [One etcd disk of an earlier history stopped all three members](j5_etcd_disk_of_an_earlier_history.md)
- j6: [Sizes and two settings missed another coordinator's last commit](j6_sizes_and_set_config_miss_the_last_commit.md)
- j7: [A slow repair was begun again and again, and statements failed meanwhile](j7_slow_repair_is_begun_again.md)
- o11: [A commit of 0.1.0 was lost with no error during an upgrade](o11_commit_of_the_release_is_lost_in_an_upgrade.md)
- [After a read error at one start, a keeper forgot at the next all that it had confirmed](unread_kept_log_wins_at_the_next_start.md)

## Under faults

- p1: [Two restarts in turn failed a harmless query](p1_two_restarts_fail_a_query.md)
- p2: [One kill failed a result with a sum of floats, or one whose reader had paused](p2_one_kill_fails_a_large_result.md)
- p3: [A coordinator that started without etcd held its clients](p3_starting_coordinator_holds_clients.md)
- p4: [One lost worker stopped all backups](p4_one_lost_worker_stops_backups.md)
- p5: [A delayed query read NULLs that were never stored](p5_delayed_query_reads_nulls.md)
- [A commit that no majority could check said that replicas were missing](abstentions_under_a_feed.md)
- [A drain failed a large result](drained_worker_drops_its_outputs.md)
- [A rolling restart failed a long query that had sent no rows yet](restarts_fail_a_query_without_rows.md)
- [A query was taken for the killer of a zone's workers](zone_outage_blamed_on_a_query.md)
- [A sorted result that was made again came out of order](remade_result_out_of_order.md)
- [One kill failed a result sorted by a sum of floats, beside a series](range_bound_beside_a_series.md)
- [A test of large results sometimes lost a worker that no longer mattered](a_test_lost_a_worker_that_held_nothing.md)
- [A test of etcd sometimes began with a dead member](a_test_of_etcd_lost_a_port.md)
- [One kill failed a large ROLLUP with a sum of floats](one_kill_fails_a_large_rollup.md)
- [Full workers failed joins with a replicated table](full_worker_fails_replicated_joins.md)
- [One kill failed a result that was sorted by long keys, or by a sum of floats](sorted_result_dies_with_its_sample.md)
- [One kill failed a large result with sums of floats over a series](float_sums_over_a_series.md)
- [One kill still failed a result that a sum of floats sorts](sum_sorts_a_partly_sent_delivery.md)
- [Restarts in turn failed a long result that was making progress](restarts_in_turn_fail_a_long_result.md)
- [The loss of a large zone failed queries](large_zone_uses_up_retries.md)
- [Two lost messages, 12 s apart, had a result made again](old_complaint_loses_an_output.md)
- [One kill failed a large `MERGE` into a table without a key](one_kill_fails_a_large_merge.md)
- f5: [Deaths under a split bucket counted for ever](f5_deaths_under_a_split_bucket.md)
- [Queries waited for their timeouts on a disk whose reads hung](reads_that_hang.md)

## Views and conditions

- [A view that was made during a table's swap read another column](view_made_during_a_swap.md)
- [A materialized view stood on a plain view, and was empty](materialized_view_over_a_view.md)
- v1: [A comparison with its constant on the left gave no rows, or too many](v1_constant_on_the_left.md)
- v2: [A view took up rollups that held another default](v2_rollup_of_another_default.md)
- v3: [A deep view ended every worker, at every start](v3_deep_view_kills_workers.md)
- v4: [A view's error showed values that the role could not read](v4_view_error_shows_forbidden_rows.md)
- v5: [A view changed the answer of a query that did not name it](v5_view_changes_answers.md)
- v6: [Lost rollups failed queries, and a misplaced one was believed](v6_lost_rollups_fail_queries.md)
- v7: [Lists that the planner made told -0 from 0](v7_lists_made_by_the_planner.md)
- v8: [`x % 1` was 0 for a decimal that cannot be NULL](v8_remainder_of_one_is_zero.md)
- v9: [A grouped `bit_xor(DISTINCT x)` ignored the word](v9_distinct_bit_xor.md)
- [A fragment was split though its partials were cached](cached_fragment_is_split.md)
- [A view that was read twice computed what nobody reads](shared_view_computes_what_nobody_reads.md)
- [A column could become a `CHAR(n)` under a materialized view, which answered by the old type](length_changes_under_a_view.md)
- [An earlier build's view or default is read in each reader's zone](earlier_definitions_have_no_zone.md)
- [An earlier build's view with `tags || 'x'` no longer read](earlier_view_appends_a_quoted_item.md)
- [A view that fcc8f3c made lost rows after `pg_dump` and a restore, outside UTC](dump_of_an_earlier_builds_view.md)
- [Three statements that fcc8f3c took failed after the upgrade](earlier_definitions_after_an_upgrade.md)
- [A materialized view answered by the old type of a column that an earlier build had retyped](view_over_a_retyped_column.md)
- [A view with `ASOF JOIN` gave other rows on 0.1.0](asof_view_in_an_upgrade.md)
- o3: [A view from a partial backup read other columns](o3_view_from_a_partial_backup_reads_other_columns.md)
- o10: [pg_restore dropped a materialized view for good](o10_pg_restore_drops_a_materialized_view.md)

## The planner and the executor

- [A correlated subquery over a join counted other outer rows' matches](both_sides_of_a_join_had_one_column.md)
- x1: [A WITH query with GROUP BY was evaluated once for each use](x1_with_query_is_evaluated_twice.md)
- x2: [A sample of groups was a sample of their input](x2_random_filter_moves_below_aggregate.md)
- x3: [A submitted plan sent equal keys to different runs](x3_submitted_keys_hash_apart.md)
- x4: [Within one run of a submitted body, DISTINCT was not distinct](x4_submitted_distinct_is_not_distinct.md)
- x5: [IN, ANY, ALL and VALUES drew more than once](x5_subquery_is_drawn_twice.md)
- x6: [Rows with equal arguments shared one draw](x6_one_draw_for_many_rows.md)
- x7: [A view of float sums did not have its own maximum](x7_view_of_float_sums_loses_its_maximum.md)
- x8: [One kill failed large sorted and ranked results](x8_sorted_result_dies_with_one_worker.md)
- x9: [Some operators told -0 from 0, or moved the NULLs inside arrays](x9_zeros_and_arrays_as_keys.md)
- x10: [In a correlated subquery, an OFFSET dropped the LIMIT below it](x10_inner_limit_is_dropped.md)
- x11: [A subquery in an expression undid ORDER BY ... LIMIT](x11_subquery_undoes_order_by.md)
- x12: [Rows came back that failed their own WHERE](x12_rows_fail_their_own_where.md)
- x13: [A RANGE frame that ends at `n PRECEDING` was cut off with its batch](x13_range_frame_ends_with_its_batch.md)
- x14: [An ordered aggregate that named a key twice ignored its last key](x14_repeated_key_drops_the_order.md)
- [`count(DISTINCT v)` got `53200` in a small memory](distinct_values_outgrow_their_set.md)
- [A submitted plan got `22003` for a tiny product](plans_run_out_of_digits.md)
- [A `CHAR` was a `TEXT` in the fragment that read it](char_is_text_in_the_next_fragment.md)
- [A submitted plan sent a padded `VARCHAR` past the equal `CHAR`](varchar_is_sent_past_its_char.md)
- [A Substrait plan read dropped columns, and found views empty](substrait_reads_dropped_columns.md)
- [A correlated WITH query was drawn for each row of a subquery that read it](correlated_with_is_drawn_for_inner_rows.md)
- [A percentile in a subquery ran out of memory or time](percentile_goes_with_each_row.md)
- [A value that had served as a key came out changed, or in the wrong order](values_that_served_as_keys.md)
- [A very long result took thousands of round trips](long_result_in_tiny_waves.md)
- [ANY and ALL drew their array several times](any_draws_its_array_again.md)
- [ORDER BY (1) did not sort](position_in_brackets_does_not_sort.md)
- [ROLLUP told a key from a cast of it that changes nothing](rollup_of_a_key_and_its_cast.md)
- [Subqueries over series with other bounds were taken for one](series_with_other_bounds_are_taken_for_one.md)
- [`SET (a, b) = (SELECT ...)` ran its subquery once for each column](row_subquery_runs_for_each_column.md)
- b4: [`CASE uuid WHEN constant` panicked](b4_case_of_a_uuid.md)
- b10: [Grouping sets matched other expressions than PostgreSQL's](b10_keys_of_grouping_sets.md)
- b12: [A correlated subquery tested its output in place of the column](b12_exists_tests_its_output.md)
- b13: [Subqueries inside `WITH RECURSIVE` gave wrong rows](b13_subqueries_in_a_recursion.md)
- b14, y1, y2: [A union's arms were read by the union's names](b14_y1_y2_unions_read_by_name.md)
- clients-2: [A submitted join of a CHAR and a VARCHAR lost rows](clients-2_char_meets_varchar.md)
- clients-3: [Substrait calls were computed in too narrow a type](clients-3_substrait_narrow_types.md)
- clients-4: [A constant key took the place of a grouping set's number](clients-4_constant_key.md)
- clients-5: [A fixedchar constant did not equal its CHAR](clients-5_fixed_char.md)
- clients-6: [Sound plans were refused](clients-6_sound_plans_refused.md)
- clients-9: [Substrait's set operations paired columns by name](clients-9_substrait_pairs_by_name.md)
- clients-10: [A plan's sorted result mixed two orders after a kill](clients-10_two_orders.md)
- clients-12: [Substrait's unions mixed up their columns](clients-12_substrait_unions.md)
- e2: [An aggregate failed on a row that its `FILTER` drops](e2_aggregate_fails_on_a_filtered_row.md)
- g10, y12: [A condition was tried on the other side of a join](g10_y12_conditions_copied_across_joins.md)
- K35: [A subquery in an arm that no row reached failed the statement](K35_subquery_in_an_unreached_arm.md)
- K36: [A kept plan overflowed on floats that a join drops](K36_kept_plan_overflows.md)
- u3: [An exported plan changed its constants](u3_exported_constants.md)
- u6: [DataFusion's ROLLUP gave the set's id for the sum](u6_datafusions_rollup.md)
- u7: [Substrait's second of a time was rounded up](u7_rounded_second.md)
- u8: [A submitted plan sent equal keys to different runs](u8_equal_keys_of_a_plan.md)
- y3, e3: [The answer of an `EXISTS` under an `OR` was mistaken, or missing](y3_e3_answers_of_mark_joins.md)
- y4, y5: [A cast ran on rows that an earlier test leaves out](y4_y5_casts_ahead_of_their_guards.md)
- y6: [The greatest `LIMIT` with an `OFFSET` was called negative](y6_greatest_limit_with_offset.md)
- y8: [A subquery's order was lost past an `unnest`](y8_order_past_an_unnest.md)
- y9: [An inner join lost a key that had become constant](y9_join_loses_a_constant_key.md)
- y10, y7, y11: [The simplifier combined two tests of one value wrongly](y10_y7_y11_tests_taken_for_sets.md)

## The dialect

- [A column that is made from a quotient rounds later writes](column_of_quotients_rounds.md)
- [A `VARCHAR` became a `CHAR` with the spaces at its end](varchar_becomes_a_char_with_its_spaces.md)
- [`EXECUTE` cut its arguments to the lengths in `PREPARE`](execute_cuts_its_arguments.md)
- d1: [The schema in a column's name was ignored](d1_schema_in_a_column_name_is_ignored.md)
- d2: [DEFAULT gen_random_uuid() gave every row one UUID](d2_one_uuid_for_every_row.md)
- d3: [Values that are stored as text did not read back](d3_stored_text_does_not_read_back.md)
- d4: [A plain `NUMERIC` dropped the digits after the tenth](d4_plain_numeric_drops_digits.md)
- d5: [One double in ten changed when it was written as a number](d5_floats_change_on_the_way_in.md)
- d6: [Floats and integers stood where PostgreSQL has numerics](d6_numbers_of_the_wrong_kind.md)
- d7: [A prepared statement swapped columns](d7_prepared_statement_swaps_columns.md)
- d8: [Views and defaults were read in the reader's zone, and `date_trunc` of a date had none](d8_the_wrong_time_zone.md)
- d9: [A setting that Berth lacks was ignored at login](d9_date_style_at_login_is_ignored.md)
- d10: [Clauses and type modifiers that were accepted and did nothing](d10_clauses_that_are_passed_over.md)
- d11: [Arrays were joined, cast, read and sent wrongly](d11_arrays.md)
- d12: [Equal `jsonb` values and intervals were told apart](d12_equal_values_are_told_apart.md)
- d13: [A difference of timestamps was not an interval](d13_differences_of_timestamps.md)
- d14: [DISTINCT ON ignored the order of its subquery](d14_subqueries_order_and_random.md)
- d15: [pg_dump lost the scale of an array of decimals](d15_pg_dump_loses_digits.md)
- d16: [Six rare values differed from PostgreSQL's](d16_rare_values.md)
- d17: [A long `(a, b) IN (...)` ignored the session's zone](d17_long_list_of_keys_ignores_the_zone.md)
- [A product under 1e-38 was 0, and such a quotient an error even inside `round`](products_under_the_last_place.md)
- [A tiny product was 0 though a large factor followed](tiny_product_beside_a_large_factor.md)
- [A weighted sum of squares through a CTE got `22003`](weighted_squares_get_22003.md)
- [A rounded product failed a large result](rounded_product_fails_late.md)
- [A `sum(DISTINCT ...)` of nothing but -0 was 0](distinct_sum_of_negative_zeros.md)
- [`CHAR`s of mixed lengths lost their padding in `min`, a window or a subquery](mixed_chars_after_more_operators.md)
- [A window function over `CHAR`s of mixed lengths failed if its value was shown twice](window_over_mixed_chars_fails.md)
- [`array_append` made a `TEXT[]` of an array of `CHAR`s](array_append_loses_padding.md)
- [A constant that had become a `CHAR` kept its spaces in a group and as text](spaces_of_mixed_chars_count.md)
- [A parameter that was a `CHAR` was taken for a `VARCHAR` or a `TEXT`](char_parameter_is_a_varchar.md)
- [`array_replace`, `nullif`, `string_agg(DISTINCT ...)`, `IN` and `LIKE` mistook the type of a `CHAR`](functions_mistake_a_char.md)
- [A table kept centuries of hours as days](long_intervals_in_tables.md)
- [`CREATE TABLE AS` gave `22003` before `42501`](value_error_before_the_right_to_create.md)
- [A `CHAR` missed a padded parameter in `MERGE`, `coalesce` and subqueries](char_misses_a_bound_varchar.md)
- [A `text` parameter with spaces at its end equalled a `CHAR` behind a subquery](text_parameter_matches_a_char.md)
- [`= ANY` of an array parameter was wrong about NULLs beside a constant](any_of_a_folded_array.md)
- [A text was rounded to the scale of the decimal beside it](text_is_rounded_beside_a_decimal.md)
- [`coalesce` rounded a text to the decimal beside it](text_is_rounded_in_a_choice.md)
- [A table from `NULL::numeric` rounded later writes](table_from_a_cast_to_numeric_rounds.md)
- [A column that was made from a `sum` rounded later writes](computed_column_rounds_later_writes.md)
- [A table from `CREATE TABLE AS` refused the rows of its own query](table_refuses_its_own_query.md)
- [A first temporary table got `58000` when it was made again with more digits](second_run_loses_the_temporary_schema.md)
- [A `CHAR(n)` was shown without its padding, and missed a padded `VARCHAR`](char_shown_without_padding.md)
- [A `RANGE` of days was refused with hours, or beside a change of the clocks](range_of_days_in_a_zone.md)
- [A `REAL` beside a decimal became a double](real_beside_decimal.md)
- [A comparison with a large constant was an error](large_constant_overflows_a_comparison.md)
- [A double in one row of an `INSERT` rounded the numerics of the other rows](double_rounds_the_rows_beside_it.md)
- [A group of nothing but -0 showed 0](group_of_negative_zeros.md)
- [A plain `NUMERIC` refused everyday numbers](plain_numeric_is_too_narrow.md)
- [A plain `NUMERIC` refused ordinary doubles, and dropped an 18th place](plain_numeric_refuses_doubles.md)
- [A plain `NUMERIC` stored 1e-20 as 0](plain_numeric_stores_zero.md)
- [A plain `NUMERIC` was refused where other columns may stand](plain_numeric_is_no_column.md)
- [A quoted array was refused beside an array](quoted_arrays.md)
- [A quoted array was refused in `VALUES`, `ARRAY[...]` and `IS DISTINCT FROM`](quoted_arrays_in_lists.md)
- [A small quotient was 0, and a large power or multiple was refused](decimals_run_out_of_digits.md)
- [A string after `E'...'` in the next line was taken for an alias](continued_string_loses_its_escapes.md)
- [A sum of nothing but -0 was 0](sum_of_negative_zeros.md)
- [A sum of over 292 years of hours had days](long_sums_of_intervals.md)
- [A tiny product was 0](tiny_product_is_zero.md)
- [BETWEEN typed a quoted bound by the other bound](between_types_a_bound_by_the_other.md)
- [`VALUES` made doubles of a `REAL` and a numeric](real_beside_numeric_in_values.md)
- [`sqrt` of a `REAL` narrowed its column of `VALUES`](computed_real_narrows_values.md)
- [A choice among `REAL`s, or a root beside one, made doubles in `VALUES`](chosen_real_widens_values.md)
- [Functions of a `REAL` were computed in single precision](functions_of_a_real.md)
- [Computed integers became bigints in a table, so `sum(x) / n` kept its fraction](computed_integers_in_a_table.md)
- [Arithmetic with `nullif` of a real and a double was done in single precision](nullif_of_a_real_and_a_double.md)
- [A table made from an `EXCEPT` of an integer and a bigint had an integer](a_table_from_an_except.md)
- [A `UNION` that starts with NULL had no type for the query that reads it](a_union_that_starts_with_null.md)
- [`count(*) = ANY ('{}')` lost its aggregate](any_of_an_empty_array.md)
- [An outer query's aggregate was computed in the inner one](outer_aggregate_through_a_subquery.md)
- [`age` was an hour off for a time that the clocks skip](age_in_a_gap.md)
- [A large bigint got `22003` beside a decimal with 30 places](integer_beside_a_fine_decimal.md)
- [`array_position` and `array_append` refused a quoted constant](quoted_item_beside_an_array.md)
- [Padded values no longer found a `CHAR`](padded_values_miss_a_char.md)
- [RESET ALL changed the isolation level, and pg_temp had no place on the search path](settings_that_changed_a_transaction.md)
- [Rare forms were refused, accepted or rounded](rare_forms.md)
- [Recursion, quoted numbers and `ANY` were refused with numerics](numerics_that_were_refused.md)
- [Statistics of large numbers failed, once they were decimals](large_statistics_overflow.md)
- [The items of a `text[]` lost their spaces beside a `CHAR`, and an argument of `EXECUTE` kept its own](texts_are_trimmed_beside_a_char.md)
- [The second run with more digits changed types, and missed large changes](second_run_with_more_digits.md)
- [The variance of plain numerics lost its digits](spread_of_plain_numerics_is_zero.md)
- [Windows by an interval were refused, and so were some queries that d8 and d13 had changed](intervals_and_instants_refused.md)
- [Two window calls that turned out equal got `0A000`](equal_window_calls_are_refused.md)
- [`CHAR`s of mixed lengths lost their padding in a group or a subquery](mixed_chars_lose_their_padding.md)
- [`EXECUTE` did not convert an argument to the type of an undeclared parameter](execute_keeps_its_arguments_types.md)
- [`ON CONFLICT ... RETURNING` gave its rows in another order](upsert_returns_rows_in_another_order.md)
- [`DO NOTHING` kept another row than the first](do_nothing_keeps_the_wrong_row.md)
- [Queries on system tables gave wrong rows for `USING`, `EXCEPT ALL` and `generate_series`](system_queries_skip_the_repairs.md)
- [`TRY_CAST` failed on an overflow](try_cast_fails_on_overflow.md)
- [Numbers passed for dates and timestamps](numbers_pass_for_dates.md)
- [A boolean `CASE` did not guard its arms](boolean_case_guards_nothing.md)
- [`unnest` refused two arrays with the same text](unnest_of_twin_arrays.md)
- [`date_bin` gave NULL past 2262](date_bin_gives_null.md)
- [`width_bucket` of floats was one too low at some edges](width_bucket_at_an_edge.md)
- b1: [A set's items lost their order](b1_items_lose_their_order.md)
- b2: [Appending to a NULL array brought its items back](b2_null_array_keeps_items.md)
- b3: [A set in the select list was expanded before `DISTINCT ON` and `ORDER BY`](b3_sets_before_distinct_on.md)
- b5: [A dropped operand took its aggregate along](b5_dropped_operand.md)
- b6: [`split_part` from the end cut elsewhere](b6_split_part_from_the_end.md)
- b7: [`trim(LEADING text, characters)` trimmed both ends](b7_trim_with_a_comma.md)
- b8: [`g.*` of a function of plain values was a row](b8_star_of_a_function.md)
- b9: [`lag` by a computed NULL was `lag` by 1](b9_computed_distance.md)
- b11: [`json_agg(DISTINCT row)` sorted each object's keys](b11_json_agg_distinct.md)
- e1: [A `RANGE` frame whose end overflowed took in the NULL keys](e1_range_frame_takes_nulls.md)
- e4: [A day that its zone skipped kept its date](e4_skipped_day.md)
- [to_char dropped the sign of a float that rounds to zero](to_char_of_a_float_that_rounds_to_zero.md)

## Drivers, HTTP, Flight SQL and `berth load`

- [A NULL among an Arrow dictionary's values was stored as an empty text](null_in_a_dictionary.md)
- n1: [A cursor `WITH HOLD` ended as if it were whole after it had failed](n1_held_cursor_hides_missing_rows.md)
- n2: [Substrait bodies gave other rows than they asked for](n2_substrait_bodies_give_other_rows.md)
- n3: [A Flight SQL statement with no row of parameters ran again with the earlier ones](n3_empty_flight_batch_repeats_the_last.md)
- n4: [Cursors and portals outlived `ROLLBACK TO`](n4_cursor_shows_rows_rolled_back.md)
- n5: [Over HTTP, an error hid a commit that came before it](n5_http_error_after_a_commit.md)
- n6: [A graceful stop cut replies over HTTP and Flight SQL](n6_stop_cuts_http_and_flight_replies.md)
- n7: [`berth load` went on with a wrong guess](n7_load_guesses_and_changes_rows.md)
- n8: [`pg_stat_activity` showed S3 secrets and passwords](n8_s3_secret_in_activity.md)
- n9: [A parameter or a quoted constant took too narrow a type](n9_parameter_takes_too_narrow_a_type.md)
- n10: [`berth submit --format json` repeated a key](n10_submit_json_repeats_a_key.md)
- [JDBC rounded decimals to the scale of an earlier run](jdbc_rounds_to_an_earlier_scale.md)
- [A prepared `INSERT ... RETURNING` was told no scale](prepared_insert_is_told_no_scale.md)
- [A prepared change was committed before its columns were checked](changed_result_after_the_commit.md)
- [Infinite dates came in through Parquet and Arrow](infinite_dates_through_arrow.md)
- [A dump failed beside a new role, and gave objects to the wrong one beside a dropped role](dump_reads_several_versions_of_the_catalog.md)
- [A plain `NUMERIC` changed on its way through Arrow](plain_numeric_changes_through_arrow.md)
- [A restored view had other columns than the one that was dumped](a_restored_view_had_other_columns.md)
- [`berth load --create` made a `BIGINT` of a Parquet file's durations](parquet_durations_lose_their_unit.md)
- [A Parquet duration no longer loaded into a plain `NUMERIC`](duration_misses_a_plain_numeric.md)
- [A statement whose session was terminated got `57014`](terminated_statement_is_told_of_a_cancel.md)
- [`DECLARE` and `LOCK` got `25P01` in a request of several statements](cursor_in_a_request_of_several.md)
- [Describe of a portal ran its query](describe_runs_a_portal.md)
- [Deletes in the parts of a CSV file took other rows](deletes_in_parts_take_other_rows.md)
- [`berth load --create` rounded numbers of 16 or 17 digits](create_rounds_long_decimals.md)
- [`berth load --create` rounded a later file's numbers, and took a span of hours for an instant](create_changes_later_numbers_and_spans.md)
- [An open parameter or a NULL was refused beside a `UUID`, JSON or a `BYTEA`](open_values_beside_bytes.md)
- [`information_schema` gave a `VARCHAR` without a length the length -5](varchar_of_length_minus_5.md)
- [pg_dump failed with an archive or with quoted names, and `--clean` was not restored](three_options_of_pg_dump.md)
- [Statements that ORMs send every day failed](statements_of_orms_fail.md)
- [Plain pg_dump failed on any database](plain_pg_dump_failed.md)
- [`COPY FROM` refused the intervals that `COPY TO` wrote in Arrow](arrow_interval_refused_by_copy.md)
- [`DateStyle=NonEuropean` was refused](date_style_synonyms_refused.md)
- [`berth load` named a bad Parquet file twice](load_named_a_parquet_file_twice.md)
- clients-8: [psqlODBC found no primary key](clients-8_odbc_finds_no_primary_key.md)
- clients-11: [HTTP clients that left, or stopped reading, kept their work](clients-11_http_clients_that_leave_or_stop_reading.md)
- i11: ["See how it ran" led to an earlier query](i11_link_to_an_earlier_query.md)
- i12: [A query could not be cancelled by keyboard](i12_refresh_takes_the_focus.md)
- u1: [A request went on after a duplicate key](u1_a_pipeline_goes_on_after_a_duplicate_key.md)
- u2: [A prepared statement's parameter was cast to a rebuilt column's type](u2_a_prepared_parameter_is_cast_to_a_rebuilt_column.md)
- u4: [A lone update was not run again, over Flight SQL or with a Flush](u4_a_lone_update_is_not_run_again.md)
- u5: [A statement that failed to prepare kept its name](u5_a_statement_that_fails_to_prepare_keeps_its_name.md)
- u10: [A primary key lost its name](u10_a_primary_key_loses_its_name.md)

## Files and exports

- l1: [A list of integers was rounded beside a list of doubles](l1_list_of_integers_is_rounded.md)
- l2: [A name in another case was another column](l2_names_in_another_case.md)
- l3: [COPY swapped the columns of a file without a header](l3_columns_swapped_without_a_header.md)
- l4: [RESUME skipped files that it needed, and loaded others twice](l4_resume_loads_nothing_into_an_emptied_table.md)
- l5: [berth load stored NULL for a folder's column](l5_null_for_a_folders_column.md)
- l6: [Spark's instants moved with the session's zone](l6_int96_moves_with_the_zone.md)
- l7: [A later file's first row was taken for a header](l7_row_taken_for_a_header.md)
- l8: [Hidden names with = in them were read](l8_hidden_folders_are_read.md)
- l9: [An export succeeded without one of its files](l9_export_lacks_a_file.md)
- l10: [An error in a page of a listing ended it](l10_error_ends_a_listing.md)
- l11: [Two exports to one file both succeeded](l11_two_exports_to_one_file.md)
- l12: [An export took its own marker for another's](l12_export_takes_its_marker_for_anothers.md)
- l13: [A sound table of Iceberg was called cut short](l13_sound_manifest_is_cut_short.md)
- l14: [A folder of Iceberg gave the rows of a failed commit, or of a dropped table](l14_failed_commit_or_dropped_table.md)
- l15: [Equality deletes missed the rows of adopted files](l15_deletes_miss_adopted_files.md)
- l16: [Names that begin with a date were guessed to be times](l16_names_become_times.md)
- l17: [A Parquet file of 10 KB took a worker past its memory](l17_dictionary_outgrows_a_worker.md)
- l18: [A look at CSV took a coordinator past its memory](l18_look_outgrows_a_coordinator.md)
- l19: [REJECTS did not set some bad rows aside](l19_bad_rows_are_not_set_aside.md)
- l20: [The order of dates in Parquet's text was forgotten with each batch](l20_order_of_dates_for_each_batch.md)
- l21: [HEADER MATCH of a place checked nothing](l21_header_match_checks_nothing.md)
- l22: [IGNORE left a column in](l22_ignore_leaves_a_column_in.md)
- l23: [A total was loaded if a blank line followed it](l23_total_before_a_blank_line.md)
- l24: [A folder's date was read month first](l24_folders_date_month_first.md)
- l25: [A partition of Iceberg named partitions was dropped](l25_partition_named_partitions.md)
- l27: [One load read 1.234 in two ways](l27_one_number_in_two_ways.md)
- l28: [A UUID in a list or a struct lost its dashes](l28_nested_uuid_loses_its_form.md)
- l29: [A coordinator that woke deleted a later export](l29_woken_export_deletes_a_later_one.md)
- l30: [Iceberg's timestamp moved with the session's zone](l30_iceberg_timestamp_moves.md)
- l31: [One bad value got its whole batch rejected](l31_one_value_rejects_its_batch.md)
- l32: [A duration past the range was stored as NULL](l32_overflow_stored_as_null.md)
- l33: [Negative zero was no integer](l33_negative_zero.md)
- l34: [Labels in an unnamed first field were dropped unseen](l34_labels_taken_for_row_numbers.md)
- l35: [One cut reply let a Delta table's replaced rows in](l35_cut_listing_hides_a_log.md)
- [Smaller misreadings of files](values_of_files.md)

## Crashes, hangs and memory

- r1: [A cast to `bigint[2000000000]` ended workers and coordinators](r1_array_size_ends_nodes.md)
- r2: [Thirty nested arrays ended a coordinator](r2_nested_array_ends_coordinator.md)
- r3: [Chosen keys stopped all keyed writes, and a check could not be cancelled](r3_colliding_keys_stall_commits.md)
- r4: [Definitions had no size limit, and past 512 MiB no worker could join](r4_catalog_outgrows_heartbeat.md)
- r5: [A text default was copied for every row](r5_default_copied_for_each_row.md)
- r6: [Two statements stopped every statement over 16 KiB](r6_parsing_never_ends.md)
- r7: [A rollup or a seal could not be stopped](r7_dropped_work_goes_on.md)
- r8: [A view took workers far past their memory](r8_workers_plan_views_unbounded.md)
- r9: [One role could take a coordinator past its memory](r9_coordinator_memory_not_counted.md)
- r10: [A worker's size grew with the number of its queries](r10_worker_memory_grows_with_queries.md)
- r11: [A seal of long values ended every replica, again at each start](r11_seal_of_long_values_ends_workers.md)
- r12: [A disconnect behind a long pipeline freed nothing](r12_disconnect_behind_a_pipeline.md)
- r13: [One join's shuffle filled a worker's disk](r13_shuffle_fills_the_disk.md)
- r14: [A few idle cursors had everyone's costly queries refused](r14_idle_cursors_refuse_queries.md)
- r15: [A long sum planned in cubic time](r15_sum_plans_in_cubic_time.md)
- r16: [A GROUP BY of chosen keys ignored its cancel](r16_colliding_groups_ignore_cancel.md)
- [A coordinator grew by most of a result that only passed through it](cursor_leaves_pages_in_every_arena.md)
- [A long row reached a coordinator before it had room](pages_reach_a_coordinator_unreserved.md)
- [A plan was decoded before it had memory](plans_are_decoded_unreserved.md)
- [A repeated array was measured again for each row](repeated_array_is_measured_for_each_row.md)
- [One neighbour's memory failed a result that was under way, or a long request](a_neighbour_fails_a_result_under_way.md): open, since its fix was undone
- [Loads lay outside a coordinator's memory, and idle ones held up others](loads_lay_outside_memory.md)
- [Long keys ended a worker, again at each start](long_keys_end_a_starting_worker.md)
- [One user's merges filled a coordinator, and others were refused at once](merges_are_charged_to_nobody.md)
- [Pages for a paused reader outlived their queries](pages_wait_for_a_paused_reader.md)
- [Resource groups got equal shares, whatever their weights](resource_groups_ignore_weights.md)
- [Weights counted only among queries of one class of cost](weights_count_within_one_class.md)
- [Shuffles and plans that waited for memory held all of it](waiters_hold_all_memory_in_transit.md)
- [A worker that restarted quickly had not died](a_quick_restart_hides_a_death.md)
- [On a hung disk, one idle cursor froze its coordinator](hung_disk_freezes_a_coordinator.md)
- m1: [Short numerics with large exponents stalled a coordinator](m1_large_exponents.md)
- m2: [A group's cpu_time did not stop a slow function](m2_cpu_time_in_a_long_poll.md)
- m3: [Spilled rows took gigabytes](m3_spilled_rows.md)
- m4: [Kept plans of a wide table filled a coordinator](m4_plans_of_wide_tables.md)
- m5: [A long path into deep JSON could not be cancelled](m5_deep_json_path.md)
- m6: [Text inside arrays and rows took a node past its memory](m6_text_inside_arrays_and_rows.md)
- m7: [Long boolean arrays took a coordinator past its memory](m7_boolean_arrays_in_a_result.md)
- m8: [Tables of many buckets made a worker fail others' scans](m8_replicas_overgrow_a_worker.md)
- m9: [A recursion that carried an array grew with each round](m9_array_in_a_recursion.md)
- m10: [A cancel of a request of quick statements was lost](m10_a_cancel_of_a_script_of_inserts_is_lost.md)
- m11: [An ordered array_agg of rows took gigabytes](m11_ordered_array_agg.md)
- m12: [array_max of rows was not bounded](m12_array_max_of_rows.md)
- m13: [Long series and recursions passed a group's concurrency](m13_costly_queries_without_tables.md)
- m21: [A top N of arrays failed, and so did a neighbour's sums](m21_top_of_arrays.md)
- u11: [A query of whole rows took gigabytes](u11_whole_rows.md)

## Found by tests of the fixes, and by CI

- [An export that was cancelled as it began left its marker](cancelled_export_leaves_its_marker.md)
- [Compacting an array of one shared text took gigabytes](compaction_copies_shared_text.md)
- [A coordinator that was ready stood aside](coordinator_stands_aside_on_a_stale_catalog.md)
- [A member of etcd that was cut off did not rejoin](cut_off_etcd_member_does_not_rejoin.md)
- [The test of fifty subqueries failed now and then](fifty_subqueries_on_busy_cores.md)
- [One killed backup blocked every prune](half_written_file_blocks_prunes.md)
- [A keeper that moved to a lost one's address stopped commits](keeper_at_a_lost_ones_address_stops_commits.md)
- [A file with a late fraction is refused beside another](late_fraction_beside_another_file.md)
- [An empty file hides every `_day=` partition](marker_hides_partitions.md)
- [One file's decimal mark rewrites another's numbers](one_files_mark_rewrites_another.md)
- [Similar keys of JSON are mixed up](similar_json_keys_are_mixed_up.md)
- [A similar name drops or overrides the exact one in a load](similar_name_drops_an_exact_one.md)
- [A subquery that repeats an outer join's key is refused](subquery_repeats_an_outer_joins_key.md)
- [A top N over a table sorted by a float lost its NULLs](top_n_of_a_sorted_float_loses_nulls.md)
- [A union view shows revoked rows in a snapshot](union_view_shows_revoked_rows.md)
- [An upgrade from 0.1.0 after a rollback asks to accept a loss](upgrade_after_a_rollback_asks_to_accept_a_loss.md)
- [After BEGIN, INSERTs of keys kept a stale table](ways-1_keyed_inserts_keep_a_stale_table.md)
- [An owner who was no admin still purged a table from a named snapshot](ways-2_an_owner_purges_a_named_snapshot.md)
- [A deleted row outlasted VACUUM and DROP SNAPSHOT](ways-5_automatic_snapshots_outlast_a_vacuum.md)

## Found by later outside tests, or mended after them

- [Under overload, a small worker failed queries with `53200`](K29_overload_gives_out_of_memory.md)
- [A log that hung stopped whatever logged](a_hung_log_stops_its_node.md)
- [New backups kept purged and revived rows](backup_reuses_a_listing_from_before_a_purge.md)
- [A cancelled `COPY FROM STDIN` ran until its client sent more](cancelled_copy_waits_for_its_client.md)
- [A late upsert brought a deleted key back in a copy (K11)](copy_forgets_a_feeds_deletes.md)
- [Under overload, a costly write waited for its timeout](costly_write_is_never_told_busy.md)
- [dbt's incremental models failed with grants, or a wider first column](dbt_grants_and_wider_keys.md)
- [Deleted equal rows returned on a worker that went back to 0.2.0](equal_rows_return_on_the_way_back.md)
- [One kill failed a large result that could come out otherwise](f20_results_that_come_out_otherwise.md)
- [Later rows and long requests did not wait for a coordinator's memory](f23_no_wait_for_a_coordinators_memory.md)
- [One kill failed a large result that was made as one wave](f2_one_kill_fails_a_result_of_one_wave.md)
- [Resets and kills from outside were blamed on the query](f4_resets_and_kills_are_blamed_on_a_query.md)
- [Flight SQL stored a NULL as an empty text](flight_dictionary_null.md)
- [Over Flight SQL, nobody was told what a snapshot keeps or loses](flight_hears_nothing_of_snapshots.md)
- [An HTTP/2 reply that got no window was held for ever](http2_reply_without_a_window.md)
- [A role under a policy was shown 0 rows](i10_zero_rows_under_a_policy.md)
- [A write that succeeded was also listed as failed](i1_a_write_listed_as_failed.md)
- [A lost table was shown as catching up](i2_a_lost_table_catching_up.md)
- [Links to queries died with their coordinator](i4_links_after_a_restart.md)
- [A cancelled fragment had waited for the worker that finished](i5_the_wrong_worker_waited_for.md)
- [The console announced a repair long after it was due](i6_a_repair_that_never_begins.md)
- [A timeout was listed as the client's cancel](i7_a_timeout_as_a_cancel.md)
- [The page of statements miscounted failures](i9_statements_miscounted.md)
- [A restored cluster skipped loads that it lacked](labels_in_a_restored_cluster.md)
- [Loads were doubled or skipped in a cluster that had been put back](labels_of_a_cluster_put_back.md)
- [`cpu_time` did not bind a merge, nor `concurrency` a slow query of no table](limits_of_a_group_that_did_not_bind.md)
- [A load between a restore and its swap was never stored again](load_before_a_swap.md)
- [A view of an earlier build was neither read nor dumped (K13)](old_view_with_a_hint.md)
- [Pauses of one worker after another ended a query](pauses_in_turn_end_a_query.md)
- [A worker waited 30 s for a peer whose disk hung](pull_waits_for_a_hung_peer.md)
- [No purge erased a dropped column (K19)](purge_leaves_dropped_columns.md)
- [No purge erased a pack that was put back](purge_misses_a_pack_put_back.md)
- [Only the first repeat of a job that remakes its table was stored](rebuilding_job_after_a_restore.md)
- [A repeated label truncated another table a second time](reload_truncates_another_table.md)
- [A restore refused sound tables for a policy's sake](restore_refused_for_a_policy.md)
- [RESUME loaded a file twice after a restore was taken back](resume_after_an_undone_restore.md)
- [After a restore from a snapshot, a repeated load stored nothing](snapshot_claims_a_load_that_it_lacks.md)
- [A spill to a hung disk outlived its query](spills_on_a_hung_disk.md)
- [A staged load was refused after a restore](staged_load_after_a_restore.md)
- [A star join computed a role's expressions on hidden rows](star_join_on_hidden_rows.md)
- [The test of hedged writes failed by chance](test_of_hedged_writes.md)
- [The commit of a long transaction took memory by the square of its length](transaction_beside_a_feed_takes_room_by_the_square.md)
- [An emptied catalog and an emptied worker passed for a new cluster](K15_emptied_cluster_passes_for_a_new_one.md)
- [Open: etcd that goes back unnoticed, beside one old disk](K15_member_resumed_from_memory.md)
- [`mode` and some percentiles failed at three million values](K37_lists_of_large_groups.md)
- [A deposed copy of an embedded catalog answered while it reached no keeper](K9_deposed_copy_answers_without_keepers.md)
- [`test AND f(x)` ran `f` on rows that failed the test](and_guards_only_some_operations.md)
- [An average of large floats was infinite](average_of_floats_overflows.md)
- [A decimal that was altered to `NUMERIC` rounded its values](b20_stand_in_for_numeric_rounds.md)
- [Quotients are rounded over Arrow, and numeric keys drop their zeros](b21_quotients_over_arrow.md)
- [A set's items came backwards beside a table](b22_items_beside_a_table.md)
- [A backup succeeded without the files that a worker wrote beside its share](backup_beside_an_unmounted_share.md)
- [Backups failed after their location, a link, was pointed elsewhere](backup_location_is_a_link.md)
- [A commit that waited for the keepers ignored its cancel](commit_that_waits_for_keepers_ignores_its_cancel.md)
- [An embedded catalog's first start after 0.2.0 waited for a dead worker](embedded_upgrade_waits_for_a_dead_worker.md)
- [A cancel missed the queries of a coordinator that was out of reach](f3_cancel_misses_a_cut_off_coordinator.md)
- [A large change that full keepers could not take held up everything](large_change_is_stuck_at_full_keepers.md)
- [A backup was taken to hold loads that it lacked, 2,000 TRUNCATEs later](lineage_forgotten_under_a_backup.md)
- [A repeated load stored nothing in a table that came back, or that had moved](loads_that_no_lineage_knows.md)
- [A parameter of long numerics stalled other sessions](long_parameter_stalls_other_sessions.md)
- [A RESUME of over 10,000 parts was refused after a whole restore](long_resume_after_a_whole_restore.md)
- [A transaction beside a feed took room by the square of its length (K27)](m20_transaction_beside_a_feed.md)
- [Similar names were still mixed up](names_that_were_still_mixed_up.md)
- [One old disk hid an unfinished change of keepers](old_disk_hides_a_change_of_keepers.md)
- [One bad reply of S3 failed an export](one_bad_reply_fails_an_export.md)
- [A prune removed the last sound backup](prune_keeps_only_a_rotted_backup.md)
- [Rare forms that differed from PostgreSQL](rare_cases.md)
- [Loads were doubled after a table that had once been restored was renamed](renames_of_restored_tables.md)
- [A repeat in the transaction of a restore or a swap went wrong](repeat_in_a_restores_transaction.md)
- [A replaced worker that still ran, and one old disk, lost a commit](replaced_keeper_beside_an_old_disk.md)
- [After a restore, a policy could read another column](restore_vouches_for_too_much.md)
- [Two more sound restores were refused for a policy's sake](restores_refused_for_waiting_policies.md)
- [RESUME doubled files that had left its list](resume_with_a_shortened_list.md)
- [`SET (a, b) = (SELECT ...)` ran for rows that were inserted](row_subquery_reads_inserted_rows.md)
- [RESUME doubled a file long after a restore was taken back](undone_mark_outlives_its_reason.md)
- [A view drew `random()` twice in a comparison of rows](view_draws_a_rows_field_twice.md)
- [A coordinator that woke declared a later export finished](woken_export_finishes_a_later_one.md)
- [EXPLAIN showed the least and greatest of a view's hidden values](explain_shows_hidden_bounds.md)
- [One cancel across a short cut ended two statements](one_cancel_ends_two_statements.md)
- [While etcd stayed full, a worker that restarted did not serve](restart_beside_a_full_etcd.md)
- [A second restore and swap refused all loads](restored_beside_a_renamed_source.md)
- [RESUME got 23505 in a copy of a restored table](resume_in_a_copy_of_a_restored_table.md)
- [The search path did not skip a schema without USAGE](search_path_ignores_usage.md)
- [The test of a worker's key failed by chance](test_of_a_workers_key.md)
- [A cancel missed a coordinator that was cut off from etcd too](cancel_misses_a_coordinator_without_etcd.md)
- [A coordinator that dies in a repair fails its peer's statements: still open](coordinator_lost_in_a_repair.md)
- [An empty worker that called first kept a restored catalog empty](empty_worker_keeps_a_restored_catalog_empty.md)
- [A keeper that moved back was taken for its own predecessor](keeper_that_moves_back_is_its_own_predecessor.md)
- [After a repair that was cut short, an embedded catalog needed half of its keepers to answer](repair_cut_short_stops_embedded_queries.md)
- [etcd from the middle of a repair stopped running coordinators](restored_claim_stops_running_coordinators.md)
- [A cancelled DROP SNAPSHOT waited for keepers, and committed](snapshot_statements_ignore_a_cancel.md)
- [`--vouch new` stayed on a coordinator's disk, and a lost catalog passed for a new cluster](vouch_new_outlives_its_purpose.md)
- [A late upsert follows SQL's `DELETE`, or a copy with another key (K11): no fix is safe](K11_late_upsert_after_a_delete.md)
- [With two zones, one worker that is down fails commits (K25): no fix is safe](K25_two_zones.md)
- [A repeated load stored nothing in the copy of a restored table](copy_forgets_a_restore.md)
- [A subquery divided by a count of 0 for rows that did not reach it](count_of_an_unreached_subquery.md)
- [A coordinator that died in a slow copy of the catalog failed another's statements](dead_coordinators_copy_fails_statements.md)
- [`DROP TABLE` succeeded, and left a table of that name](drop_misses_a_swapped_table.md)
- [Flight SQL sent as text a decimal that depends on a parameter](flight_sends_a_decimal_as_text.md)
- [`N'ab '` was a text, and some valid forms were refused](forms_that_the_parser_lacks.md)
- [`FULL JOIN ... ON false` tested every pair of rows](full_join_on_false.md)
- [One full worker failed every restore from a backup](full_worker_fails_a_restore.md)
- [The console counted deleted rows](i3_console_counts_deleted_rows.md)
- [A frame with an infinite offset was wrong for a key of infinity](infinite_frame_offset.md)
- [Keepers that moved during unfinished repairs kept the cluster down](keepers_addresses_are_used_again.md)
- [Large pages of Parquet took a worker past its memory](large_pages_outgrow_a_worker.md)
- [RESUME doubled files after its list alone was restored](list_restored_without_its_table.md)
- [After `CREATE TABLE IF NOT EXISTS` had lost a race, policies and deletes had no effect](lost_race_ignores_uses_of_a_table.md)
- [One long value made `berth load` of Parquet 10 to 150 times slower](one_long_value_slows_a_load.md)
- [Footers, shared prefixes and fields' names took nodes past their memory](parquet_outgrows_its_estimates.md)
- [RESUME skipped undone parts that had no label](parts_without_labels.md)
- [Under overload, queries got `57014` and no busy error: partly mended](queued_query_gets_a_timeout.md)
- [A quotient is rounded to 16 places over Arrow and in exports (K16): still open](quotients_have_16_places_in_arrow.md)
- [A recursive `UNION` told `bpchar`s apart by their last spaces](recursion_tells_bpchars_apart.md)
- [A worker that had restarted could pass for one that never died](restarted_worker_passes_for_a_survivor.md)
- [A restore put seven letters into a `VARCHAR(2)`](restore_overfills_a_later_column.md)
- [RESUME loaded a file again under a hard link](resume_loads_a_hard_link.md)
- [A test ended its session before the commit that it meant to meet](session_ends_before_its_commit_in_a_test.md)
- [A snapshot was dated before commits that it had](slow_replies_put_the_clock_back.md)
- [A batch of long numerics was refused as costly constants](stored_numerics_count_as_constants.md)
- [`CREATE TABLE AS` dropped the precision of a time or an interval](table_drops_precision_of_a_time.md)
- [Two seeds of the simulation seemed to hang: they are only late](two_seeds_seemed_to_hang.md)
- [`TRUNCATE` after `UNDROP` removed rows that its transaction had not seen](undrop_forgets_a_read.md)
- [A backup just after a VACUUM could keep purged rows](late_replica_backs_up_purged_rows.md)
- [A member of etcd waited for a leader whose link dropped large packets](member_waits_for_a_leader_that_drops_packets.md)
- [A transaction that added a column got a false 40001](added_column_conflicts_without_a_key.md)
- [A sum of fifty subqueries planned at its test's limit](fifty_subqueries_plan_at_the_limit.md)
- [Identical queries in the queue got 57014, and not the busy error](followers_get_a_timeout.md)
- [A backup to a folder that hangs froze its coordinator](hung_backup_folder_freezes_a_coordinator.md)
- [A folder that hung kept workers' threads, stopped commits, and held a backup for ten minutes](hung_folder_holds_exports_and_backups.md)
- [A constant array's items lost their order, as did items under other operators](items_of_other_sets_lose_their_order.md)
- [A Julian day had six places over Arrow](julian_day_is_rounded_over_arrow.md)
- [A load was confirmed as the repeat of one that a restore had undone](label_undone_under_an_open_load.md)
- [A LIMIT in a submitted body showed rows that a policy hides](limit_in_a_body_passes_a_policy.md)
- [`json_agg` got `53200` at 11 MB](long_json_is_refused.md)
- [One list of two million items got `53200`](long_list_of_items_is_refused.md)
- [Loads of files reversed an offset that followed GMT](offset_after_gmt_was_reversed.md)
- [A snapshot had commits that were sent after its date](snapshot_is_dated_before_its_wait.md)
- [A subquery in an outer join's `ON` failed for a row that joins nothing](subquery_fails_for_a_row_without_a_partner.md)
- [Substrait's `timestamp` was read as seconds, and two other meanings were not the standard's](substrait_timestamps_are_read_as_seconds.md)
- [VACUUM outlasted statement-timeout-max](vacuum_outlasts_the_longest_timeout.md)
- [The column of version_by could be made nullable](version_could_be_made_nullable.md)
- [A statement got a false syntax error just after another coordinator's DDL](false_syntax_error_on_another_coordinator.md)
- [Over HTTP, a limit left a cursor behind](limit_leaves_a_cursor_behind.md)
- [REASSIGN OWNED left the recycle bin with the old owner](reassign_misses_the_bin.md)
- [A correlated aggregate on a plain `NUMERIC` of a view got `0A000`](subquery_on_a_plain_numeric_is_refused.md)
- [A query of a system table with a series and a correlated subquery got `XX000`](system_table_beside_a_series.md)
- [Any role that may create tables could supply a waiting policy's table](anybody_fills_a_waiting_policy.md)
- [The catalog's log could fill a small etcd for good](log_fills_a_small_etcd.md)
- [Four ways to rows that should be hidden](rights_in_old_transactions_and_restores.md)
- [After 0.2.0, an embedded catalog's coordinator can ask an operator without need: now the rule](upgrade_asks_though_nobody_runs.md)
- [A full disk was not freed after `DELETE` and `VACUUM`](full_disk_is_not_freed_after_a_vacuum.md)
- z20: [Parquet's `VARIANT` was stored as its encoding](z20_parquet_variant.md)
- z24: [Durations in files were read as other durations](z24_durations_in_files.md)
- [Four cases that the last fixes of repeats, rights and sets miss or cause: open](rests_of_the_last_fixes.md)
- q4: [`RESTORE TABLE t` took `t` for `public.t`](q4_restore_ignores_the_search_path.md)
- z1: [Any database's name led to the real tables](z1_another_databases_name.md)
- z22, z23, z28: [Aggregates passed over `DISTINCT`, and approximate ones failed on infinities](z22_distinct_and_approximate_aggregates.md)
- [`VACUUM` and `DISCARD ALL` ran inside a pipeline's transaction](vacuum_runs_in_a_pipeline.md)
- [A pull waits on a paused peer, and commits fail](a_pull_waits_on_a_paused_peer.md)

## Found after 0.3.0

- [An error of a borrowed join quoted a value of a hidden row](a_borrowed_join_quoted_a_hidden_row.md)
- [A query that others kept out of memory waited its 20 s twelve times](a_crowded_out_query_waits_twelve_times.md)
- [A giant's copies took every turn to fetch](a_giants_copies_took_every_turn_to_fetch.md)
- [A giant's copy made its worker refuse all rows](a_giants_copy_filled_its_workers_disk.md)
- [A query began to fail once one like it had come with LIKE](a_like_spoilt_the_shape_of_a_shared_view.md)
- [A query that was alone on a worker was told that others had the memory](a_lone_query_is_crowded_out.md)
- [A submitted plan answered by where it was placed](a_submitted_plan_answered_by_its_placement.md)
- [A subquery got the plan of an earlier one](a_subquery_got_the_plan_of_a_freed_one.md)
- [Automatic snapshots filled a role's room in the catalog](automatic_snapshots_fill_a_roles_room.md)
- [A worker deleted a backup in its own folder](backup_in_a_nodes_own_folder.md)
- [A batch of updates got a false `23505` in the hour that the clocks skip](batch_takes_two_local_times_for_two_rows.md)
- [A binary array of another type was stored as its bits](binary_array_of_another_type.md)
- [A borrowed column went on joining rows that were deleted](borrowed_column_keeps_deleted_rows.md)
- [A deleted key came back through a copy that rounded it](cast_rounds_a_deleted_key.md)
- [`pg_get_indexdef` gave NULL for an index that another coordinator had just made](catalog_functions_miss_the_last_commit.md)
- [Cheap answers switched the gate off](cheap_answers_switch_the_gate_off.md)
- [A checkpoint that did not fit filled etcd for good](checkpoint_that_does_not_fit.md)
- [Copies of a subquery outran the planner's budget](copies_of_a_subquery_outran_the_planners_budget.md)
- [A burst was shed while it drained](draining_burst_is_shed.md)
- [Durations lost their units](durations_lost_their_units.md)
- [The step for a dead keeper could lose a commit, and did not say so](empty_keeper_may_lose_a_commit.md)
- [A first load of no rows was reported as a repeat](empty_load_is_called_a_repeat.md)
- [EXPLAIN, and the layout of a new table, told of hidden values](estimates_told_of_hidden_rows.md)
- [An export hid below an object](export_hid_below_an_object.md)
- [A moment without file descriptors failed every later backup](failures_kept_for_good.md)
- [On 600 workers a feed fell behind without bound](feed_waits_for_the_slowest_worker.md)
- [`berth load` stored what a feed's files did not say](feeds_in_files_changed_other_rows.md)
- [The gate refused loads, and let wide ranges pass](gate_mistakes_loads_and_ranges.md)
- [A giant bucket waited minutes for its read replicas, and again after each restart](giant_waits_minutes_for_its_copies.md)
- [A graceful stop broke a reply that was finished](graceful_stop_breaks_a_finished_reply.md)
- [A sum overflowed in rows that its join drops, and went on doing so](huge_floats_that_the_planner_had_not_seen.md)
- [An Iceberg partition's value inside a struct was NULL](iceberg_partition_in_a_struct_was_null.md)
- [Jobs beside dashboards overgrew small workers, and nothing finished](jobs_overgrow_small_workers.md)
- [A label made a repeat of another load](label_passes_for_another_load.md)
- [Labels were forgotten within their promise](labels_are_pushed_out.md)
- [A large DELETE could never commit](large_delete_never_commits.md)
- [A late cancel in Flight SQL may have committed](late_cancel_in_flight_sql.md)
- [A cancel that arrived late stopped another statement](late_cancel_stops_another_statement.md)
- [A late first heartbeat undid a finished drain](late_heartbeat_undid_a_drain.md)
- [A late request put a finished export's marker back](late_marker_spoiled_an_export.md)
- [A change of layout inside a transaction made every replay fail](layout_in_a_transaction_stops_a_replay.md)
- [A query of the catalog with `= ANY (?::text[])` found no table](list_of_names_as_text_finds_no_table.md)
- [Listing a snapshot's tables panicked once one was purged](listing_a_snapshots_tables_panicked.md)
- [A restore did not concern a load that had been renamed into place](load_renamed_into_place_is_skipped.md)
- [With no fault, a commit that had lost its race got 40003](lost_race_called_unknown.md)
- [One long text failed a borrowed join](one_long_text_failed_a_borrowed_join.md)
- [Proofs of keys passed their group's limits, and were made again and again](proofs_passed_their_groups_limits.md)
- [A prune left the half-written files of a killed worker](prune_left_half_written_files.md)
- [A repeat was skipped after a refill had undone its deletes](refill_undoes_a_feeds_delete.md)
- [A refilling worker said that it was healthy](refilling_worker_said_it_was_healthy.md)
- [A load was stored again beside rows that SQL had just put back](reload_misses_a_refill.md)
- [A restore erased the snapshot that it read](restore_erased_its_own_snapshot.md)
- [A restored table's old rows expired at once](restored_rows_expired_at_once.md)
- [RESUME doubled or skipped files when its list and its table disagreed](resume_trusts_a_list_that_lacks_parts.md)
- [The recovery pages' `INSERT` was refused on a fed table](rows_could_not_be_copied_back_to_a_fed_table.md)
- [Rows could be made so that a false key was believed](rows_made_to_keep_a_fingerprint.md)
- [After a restart, a bucket's skew splits lost some rows and counted others twice](skew_splits_disagree_after_a_restart.md)
- [A coordinator that was far from etcd, or had a large entry, never won beside a busy one](slow_coordinator_never_wins.md)
- [Under `berth.as_of`, the query history was of neither the snapshot's time nor the present](snapshot_shows_a_replaced_history.md)
- [Sound files and requests failed](sound_files_and_requests_failed.md)
- [A leader that had been cut off spoiled the catalog's log for good](stale_leader_spoils_the_log.md)
- [`day IN ('2024-05-01 09:00', (SELECT min(at) ...))` dropped the literal's time](subquery_in_a_list_has_no_say_in_its_type.md)
- [A subquery changed which row `DO NOTHING` kept, and the order of `RETURNING`](subquery_reorders_an_inserts_rows.md)
- [The random test of borrowed columns failed by chance](the_hunt_of_borrowed_columns_counted_rows_many_times.md)
- [The same 32 workers relayed every large broadcast](the_same_workers_relayed_every_broadcast.md)
- [A `timestamp` and a `timestamptz` of the same digits were taken for one constant](timestamp_is_taken_for_an_instant.md)
- [Two prunes at once left no backup](two_prunes_left_no_backup.md)
- [A log that might not be listed counted as absent](unlisted_log_counted_as_absent.md)
- [An undone load was skipped across an upgrade or its rollback](upgrade_skips_an_undone_load.md)
- [Commits that gave up stayed in the lock queue, and thousands of waiters starved each other](waiters_stay_in_the_lock_queue.md)
- [A filter lost rows by Parquet's wrong bounds](wrong_bounds_of_row_groups.md)
- [A zone's name before its offset, or seven digits, moved a time](zone_names_and_seven_digits_moved_times.md)
- [Before 1970, Oslo had Berlin's clocks](zones_share_a_history_before_1970.md)
