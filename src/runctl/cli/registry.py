"""Every command, as "module:function" relative to runctl.cli. Only the invoked command's module is imported.

A function is an ordinary Typer command. `--config` and `--json` are added to it. A name may be both a command and the
prefix of others, as in `lock` and `lock take`.
"""

COMMANDS = {
    # Status and configuration
    "status": "status:show_status",
    "apply": "config:apply_config",
    "get config": "config:print_config",
    "config check": "config:check_config",
    "config history": "config:list_config_versions",
    "config schema": "config:print_schema",
    "get servers": "slots:list_servers",
    "get slots": "slots:list_slots",
    "describe server": "slots:describe_server",
    "describe slot": "slots:describe_slot",
    "move": "slots:move_slots",
    "rebalance": "slots:rebalance_slots",
    # Runs and dumps
    "configure": "transitions:configure_partition",
    "scrap": "transitions:scrap_partition",
    "run start": "transitions:start_run",
    "run stop": "transitions:stop_run",
    "run next": "transitions:start_next_run",
    "run pause": "transitions:pause_run",
    "run resume": "transitions:resume_run",
    "queue": "transitions:list_queues",
    "queue add": "transitions:enqueue_run",
    "queue clear": "transitions:clear_queue",
    "get partitions": "runs:list_partitions",
    "get runs": "runs:list_runs",
    "describe run": "runs:describe_run",
    "get gaps": "runs:list_gaps",
    "report uptime": "runs:report_uptime",
    "exclude": "exclusions:exclude_slots",
    "include": "exclusions:include_slots",
    "get exclusions": "exclusions:list_exclusions",
    "alert": "dumps:send_alert",
    "get dumps": "dumps:list_dumps",
    "describe dump": "dumps:describe_dump",
    "cancel-drill": "dumps:cancel_drill",
    "mute": "dumps:mute_source",
    "unmute": "dumps:unmute_source",
    # Processes and installation
    # Storage
    "get storage": "storage:list_storage",
    "drain": "storage:drain_server",
    "undrain": "storage:undrain_server",
    "declare-lost": "storage:declare_lost",
    # Verification, export and archive
    "verify": "data:verify_data",
    "export": "data:export_data",
    "follow": "data:follow_slot",
    "get files": "archive:list_files",
    "release": "archive:release_files",
    # The etcd store
    # Shift work
    "get alarms": "alarms:list_alarms",
    "alarm acknowledge": "alarms:acknowledge_alarm",
    "alarm shelve": "alarms:shelve_alarm",
    "alarm unshelve": "alarms:unshelve_alarm",
    "get events": "events:list_events",
    "logbook": "events:list_notes",
    "logbook add": "events:add_note",
    "lock": "locks:list_locks",
    "lock take": "locks:acquire_lock",
    "lock release": "locks:release_lock",
    "get tokens": "tokens:list_tokens",
    "token create": "tokens:create_token",
    "token revoke": "tokens:revoke_token",
    # Simulated clusters
    "sim config": "sim:print_profile",
    "sim up": "sim:start_cluster",
    "sim processes": "sim:list_processes",
    "sim fault": "sim:inject_fault",
    "sim restore": "sim:restore_targets",
    "sim down": "sim:stop_cluster",
    # Audit, demo and benchmarks
    "demo": "demo:show_demo",
    "bench": "bench:run_bench",
    "sim frontend": "sim_audit:start_frontend",
    "sim audit": "sim_audit:audit_simulated_cluster",
    "sim audit-digest": "sim_audit:write_digest",
    "sim audit-merge": "sim_audit:audit_digests",
}

GROUP_HELP = {
    "get": "List servers, slots, runs and other resources.",
    "describe": "Show one slot, server or run with its history.",
    "run": "Start, stop, pause and resume runs.",
    "report": "Compute reports.",
    "store": "Back up and restore the etcd store.",
    "config": "Check configuration files, and list the applied ones.",
    "alarm": "Acknowledge and shelve alarms.",
    "token": "Create and revoke API tokens.",
    "sim": "Run a simulated lab on this machine.",
}
