"""A declared process that writes one summary file per run into its working directory. See docs/processes.md."""

from pathlib import Path

from runctl.sdk import Run, RunStateHooks, follow_run_state, get_replica


class RunSummaryWriter(RunStateHooks):
    def on_configure(self) -> None:
        self.replica = get_replica()
        print(f"configured {self.replica.name} on {self.replica.server} with epoch={self.replica.epoch}")

    def on_start(self, run: Run) -> None:
        # A replacement receives this hook too, so the run may have started long ago.
        print(f"{run.run_type} run {run.number} started at tick {run.start_tick}")

    def on_stop(self, run: Run) -> None:
        Path(f"run-{run.number}.txt").write_text(f"{run.start_tick} {run.stop_tick}\n")


if __name__ == "__main__":
    follow_run_state(RunSummaryWriter())
