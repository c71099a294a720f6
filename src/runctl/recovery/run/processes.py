"""Restores what an older store has forgotten of the declared processes: unfinished rollouts, and checkpoints."""

import asyncio
import contextlib
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from operator import attrgetter

from msgspec.structs import replace

from runctl.etcd.keys import SPEC
from runctl.etcd.mirror import TableView
from runctl.etcd.process_tables import REPLICA_EPOCH, REPLICAS, ROLLOUTS
from runctl.etcd.replica_tables import CHECKPOINTS, RECOVERED_PROCESSES
from runctl.etcd.store import ABSENT_REVISION, Outcome, Transaction
from runctl.model.followers import Checkpoint
from runctl.model.spec import ClusterSpec
from runctl.protocol.processes import GetUnfinishedRollouts, UnfinishedRollouts
from runctl.reconciliation.servers.membership import Member, Membership
from runctl.reconciliation.term_store import TermStore
from runctl.transport.errors import TransportError


class CheckpointCache:
    """The last checkpoints that this controller has seen, also after the store has lost them."""

    def __init__(self, view: TableView[Checkpoint]) -> None:
        self._view = view
        self._checkpoints: dict[str, Checkpoint] = {}
        view.listeners.append(self._record_checkpoint)

    def _record_checkpoint(self, key: str, _old: Checkpoint | None, new: Checkpoint | None) -> None:
        if new:
            self._checkpoints[key] = new

    def retain_processes(self, names: set[str]) -> None:
        """A process that is removed and declared again starts without its checkpoints."""
        self._checkpoints = {key: item for key, item in self._checkpoints.items() if _get_process_name(key) in names}

    def is_stored(self, key: str) -> bool:
        return key in self._view.values

    def list_lost_checkpoints(self) -> dict[str, Checkpoint]:
        """Return those of the processes of which the store has none.

        Replicas hand slots over, so a process's checkpoints are consistent only as a set. An older set is not lost: its
        states match its positions, so it only makes the replicas read again.
        """
        stored_names = set(map(_get_process_name, self._view.values))
        return {key: item for key, item in self._checkpoints.items() if _get_process_name(key) not in stored_names}


def _get_process_name(key: str) -> str:
    return CHECKPOINTS.split_key(key)[0]


@dataclass(eq=False)
class ProcessRecovery:
    _store: TermStore
    _membership: Membership
    _checkpoints: CheckpointCache
    _get_spec: Callable[[], ClusterSpec]

    def __post_init__(self) -> None:
        self._rollouts = UnfinishedRollouts()
        # It keeps the rest of a set that an attempt has restored in part.
        self._lost_checkpoints: dict[str, Checkpoint] = {}

    async def fetch_rollouts(self, agents: Iterable[Member], timeout_s: float) -> None:
        async def ask_agent(agent: Member) -> None:
            with contextlib.suppress(TransportError):
                reply = await self._membership.call_member(agent.node.name, GetUnfinishedRollouts(), timeout_s)
                # The versions of two installations are not comparable.
                self._rollouts = max(self._rollouts, reply, key=attrgetter("spec_applied_time", "version"))

        await asyncio.gather(*map(ask_agent, agents))

    async def restore_checkpoints(self) -> bool:
        """Return whether the store has them all. Together they can exceed the limit of one transaction."""
        self._lost_checkpoints |= self._checkpoints.list_lost_checkpoints()
        commits = (
            self._store.commit(Transaction({key: ABSENT_REVISION}, {key: CHECKPOINTS.encode(checkpoint)}))
            for key, checkpoint in self._lost_checkpoints.items()
            if not self._checkpoints.is_stored(key)
        )
        return all(result.outcome is Outcome.APPLIED for result in await asyncio.gather(*commits))

    def build_transaction(self, seen_epoch: int) -> Transaction:
        """Every replica is placed again, with an epoch that derives from this term."""
        mirror = self._store.mirror
        records = stored = mirror.get_view(ROLLOUTS).values
        stored_spec = mirror.get_view(SPEC).get()
        # The agents' records are the newer ones unless they precede the store's last `apply`.
        if self._rollouts.version and self._rollouts.spec_applied_time >= (
            stored_spec.applied_time if stored_spec else 0
        ):
            records = {ROLLOUTS.build_key(name): record for name, record in self._rollouts.records.items()}
        puts = {key: ROLLOUTS.encode(replace(record, is_recovered=True)) for key, record in records.items()}
        puts[REPLICA_EPOCH.prefix] = REPLICA_EPOCH.encode(seen_epoch)
        for process in self._get_spec().processes:
            puts[RECOVERED_PROCESSES.build_key(process.name)] = RECOVERED_PROCESSES.encode(True)
        return Transaction({}, puts, [*mirror.get_view(REPLICAS).values, *sorted(stored.keys() - records.keys())])
