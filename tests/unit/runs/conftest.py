import pytest

from tests.support.run_control import ControlScenario


@pytest.fixture
def scenario():
    return ControlScenario()
