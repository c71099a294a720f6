"""The run controller: runs, alerts, declared processes, alarms, the archive's catalogue and maintenance."""
