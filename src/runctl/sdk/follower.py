"""`python3 -m runctl.sdk.follower`: a declared process that prints each transition. The simulated profiles run it."""

import time

from runctl.sdk.hooks import Run, RunStateHooks, follow_run_state


class TransitionPrinter(RunStateHooks):
    def on_configure(self) -> None:
        print_transition("configure")

    def on_start(self, run: Run) -> None:
        print_transition(f"start run={run.number}")

    def on_pause(self, run: Run) -> None:
        print_transition(f"pause run={run.number}")

    def on_resume(self, run: Run) -> None:
        print_transition(f"resume run={run.number}")

    def on_stop(self, run: Run) -> None:
        print_transition(f"stop run={run.number}")

    def on_scrap(self) -> None:
        print_transition("scrap")


def print_transition(description: str) -> None:
    print(f"monotonic_s={time.monotonic():.6f} {description}\n", end="", flush=True)


def main() -> None:
    follow_run_state(TransitionPrinter())


if __name__ == "__main__":
    main()
