"""Errors of the simulator. Invalid arguments raise `BadInputError`, as everywhere else."""


class SimulationError(RuntimeError):
    """A simulated cluster cannot start, is not running, or cannot inject a fault on this machine."""
