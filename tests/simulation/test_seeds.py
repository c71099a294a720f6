import pytest

from tests.simulation.faults import MIXTURES
from tests.simulation.scenario import run_random_seed


@pytest.mark.parametrize("first_seed", range(0, 120, 10))
def test_promises_hold(first_seed):
    for seed in range(first_seed, first_seed + 10):
        result = run_random_seed(seed)
        assert not result.failure, f"seed {seed}: {result.failure}"
        assert result.counts["fragments"] > 0
        assert result.counts["archived_fragments"] == (result.counts["fragments"] if seed % 3 == 0 else 0)


@pytest.mark.parametrize("seed", [1, 2, 3])
def test_scenario_replays_from_its_seed(seed):
    assert run_random_seed(seed) == run_random_seed(seed)


@pytest.mark.parametrize("first_seed", [0, 5])
@pytest.mark.parametrize("mixture", ["standby", "succession"])
@pytest.mark.usefixtures("no_dormant_leases")
def test_promises_hold_when_a_slot_loses_all_its_writers(mixture, first_seed):
    """These mixtures fail a slot's owner and standby together, which a dormant writer would survive."""
    for seed in range(first_seed, first_seed + 5):
        result = run_random_seed(seed, faults=MIXTURES[mixture], is_tolerated=False)
        assert not result.failure, f"seed {seed}: {result.failure}"
