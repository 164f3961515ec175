# Earlier testers' scripts on 0.3.0

## The problem

Model testers of 0.1.0 to 0.2.1 left 135 scripts, each of which shows one fault on real processes. They are not in the repository. 0.3.0 has rebuilt the read path, the write path, the backups and the Redis port,
so any of those faults could be back. [An earlier run](independent-check.md) left seven scripts that did not reach their case, and did not run two.

## Method and result

The whole set ran on 764f0600, five scripts at a time, on 32 shared cores with a load average of 90 to 270. Repeats ran on f38ab06e with the fixes of bugs 424 and 960.

**No script showed its fault.** 134 pass: 101 unchanged, and 33 as adapted copies. One needs an idle machine. 15 of the copies were adapted before their first run, from reading.

### Adapted copies

Each keeps its assertion, unless the row gives a new one. All pass.

| Scripts | What had changed | Adaptation |
| --- | --- | --- |
| `cancelled_site_addition_joins_later`, `closed_site_keeps_its_prefixes`, `lost_second_site_cannot_be_removed`, `old_nodes_serve_after_takeover`, `rebuild_waits_while_retired_nodes_run`, `refused_takeover_fences_some_partitions`, `repeated_two_site_condition_hides_loss`, `site_commands_wait_for_site_that_was_never_added`, `takeover_command_waits_for_copying_site`, `takeover_waits_for_drained_site`, `takeover_waits_for_partly_removed_site`, `two_site_write_without_effect_is_undone` | A takeover refuses a site that it cannot retire | `--site-is-stopped` |
| `pipelined_reads_time_out_one_by_one`, `write_in_socket_buffer_overtakes_refusal`, `write_overtakes_repeated_refusal` | No reply is `TRYAGAIN` | They expect `REFUSED` |
| `any_read_at_hung_standby_ignores_timeout` | `READONLY` lowers no level, so the original passed without a Redis `ANY` read | A client name that ends in `:any` |
| `backup_onto_broken_chain`, `restore_skips_keys_written_during_checksums`, `unreadable_increment_stops_all_backups` | Event files are compressed | The new file name |
| `large_restore_exhausts_descriptors_or_heap` | The same, so its chain of 40 GiB needed too many hard links | Also random values |
| `full_backup_keeps_deleted_value` | The same, so the original searches no file, and cannot fail | It decompresses the files, and must find a record that was not deleted. It heals after 1 s instead of 4.5 s: three runs healed too late for the backup's wait |
| `refused_moves_and_backups_are_not_audited` | The audit log has its own files | It reads those |
| `refused_downgrade_deletes_converted_stores` | A store of 0.1.0 is converted by a command | It runs `convert-stores` |
| `foreign_token_weakens_read_at_starting_site`, `watch_hangs_in_snapshot_at_other_site` | One of two sites that restarts alone is `UNCONFIRMED` | `site confirm` |
| `restart_on_full_disks_destroys_the_queue` | The journal leaves free space | Another file takes that, to below 1 MiB |
| `stale_queue_node_fills_its_peers_disks` | A cut-off site [limits its backlog](bugs/260-full-sites-wait-for-each-other.md) | It writes until it is refused, first at 112 MiB instead of 147 |
| `standby_of_other_site_is_promoted_and_loses_writes` | Reads append no entry | Writes advance the log, within 240 s instead of 60 s |
| `reads_grow_the_queue_beyond_max_size`, `reads_grow_the_log_and_the_queue_heap_without_bound` | The same | New assertion: the reads leave the log, or the queue node's index, below the old limit. 162,971 reads left 915 entries. The second allows one entry in ten reads, for the heartbeats; my first limit of one in 100 was below their 2%. The tests of [bug 8](bugs/008-reads-grow-the-log.md) cover the trimming of empty entries |
| `removed_identity_keeps_writing` | Reads of one key share a round trip, and a pipeline ends after 1.8 s | A `:bulk` connection alternates reads and writes, over a slower link |
| `many_pipelines_collapse_write_goodput` | Its second HTTP port assumed one thread per node | It reads the port from the configuration. It got 68% of the control's rate, and requires 50%; the two controls differed by a factor of two |

`redis_retry_overwrites_later_write` passes unchanged, because its client repeats only `TRYAGAIN`. An application that repeats `REFUSED` out of order is [bug 29](bugs/029-redis-retry-overwrites-later-write.md)'s limit.

### Failures that did not repeat

Each passed when it ran again. The load is the likely cause, but no run on an idle machine has shown that.

| Script | Load average | What happened |
| --- | --- | --- |
| `http_read_with_short_timeout` | 224 | A write failed while both nodes logged that they did not reach their only queue node |
| `hdel_leaves_record_that_blocks_setnx` | 217 | A write of the set-up timed out |
| `cut_between_nodes_fails_requests_at_ready_nodes` | 211 | One request for `/v1/status` failed before the cut. The script now repeats it |
| `two_site_write_without_effect_is_undone` | 131 | The first read after the takeover timed out |
| The copies of `stale_queue_node_...`, `standby_of_other_site_...`, `refused_downgrade_...`, `refused_moves_...`, `removed_identity_...`, `large_restore_...` and `reads_grow_the_log_...` | 260 to 330 | A start, a command or a read took longer than the script waits. For `refused_downgrade_...`, the script did not print why it read too few records |

### Not reached

`replay_after_a_site_crash_runs_out_of_memory` needs 5.5 million writes in 150 s, and got 1.1 million at a load average of 200.
`StoredPartitionTest.replayForgetsTheWriteIdsThatHaveExpiredInTheLog` checks [its cause](bugs/021-replay-runs-out-of-memory.md).

## On the release

The set ran once more on the code of `4c4b4b45`, with the adapted copies, ten at a time and beside little else. **133 of 135 passed**, among them the one that needs an idle machine.

| Script | What happened |
| --- | --- |
| `overlapping_restores_revive_deleted_keys` | The restore ended before the script could pause it, also in three repeats. With 500,000 keys instead of 200,000, it passed |
| `paused_node_never_finds_new_queue_nodes` | The node's process had ended, which is [unexplained](bugs/920-node-ended-after-its-warm-up.md). Three repeats passed |

## Also seen

17 of the 134 kept node logs with a warm-up say that it failed. In the one that I read, a request of the scratch cluster was refused as unreachable, which ends the warm-up. Such a node serves, but is slow at first.
