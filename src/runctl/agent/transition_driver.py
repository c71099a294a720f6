"""The supervisor's side of the run-state protocol of docs/processes.md, without I/O."""

from runctl.agent.monitor_protocol import encode_line
from runctl.model.control import ProcessTarget
from runctl.model.processes import DesiredRunState, Transition, plan_transition


class TransitionError(Exception):
    """The process's state is now unknown, so it must be restarted."""


class TransitionDriver:
    """Issues one transition at a time, from `initial` to whichever state is desired."""

    def __init__(self, timeout_s: float) -> None:
        self._timeout_s = timeout_s
        self._in_flight: tuple[Transition, ProcessTarget] | None = None
        self.state = ProcessTarget()
        self.is_scrapped = False
        self.deadline: float | None = None

    def get_next_state(self) -> ProcessTarget | None:
        """Return the state after the transition in flight, if there is one."""
        return self._in_flight[1] if self._in_flight else None

    def build_request(self, desired: DesiredRunState, now: float) -> bytes | None:
        """Return the next line to send, unless a transition is in flight or none is needed."""
        if self._in_flight or not (step := plan_transition(self.state, desired.target)):
            return None
        self._in_flight, self.deadline = step, now + self._timeout_s
        transition, next_state = step
        run_number = next_state.run_number or self.state.run_number
        run = next((run for run in desired.runs if run.number == run_number), None)
        configuration = next_state.configuration
        request = {
            "transition": transition,
            "partition": desired.partition,
            "run_number": run_number,
            "run_type": run.run_type if run else configuration and configuration.run_type,
            "parameters": configuration.parameters if configuration else {},
            "start_tick": str(run.start_tick) if run else None,
            "stop_tick": str(run.stop_tick) if run and run.stop_tick else None,
        }
        return encode_line(request)

    def accept_reply(self, reply: str) -> None:
        if self._in_flight is None:
            raise TransitionError(f"sent the reply {reply!r} without a request")
        transition, next_state = self._in_flight
        if reply != "ok":
            raise TransitionError(f"{transition} failed: {reply.removeprefix('error ')}")
        self.state, self._in_flight, self.deadline = next_state, None, None
        self.is_scrapped = transition is Transition.SCRAP

    def check_deadline(self, now: float) -> None:
        if self._in_flight and self.deadline is not None and now >= self.deadline:
            raise TransitionError(f"{self._in_flight[0]} exceeded transition_timeout_s={self._timeout_s:g}")
