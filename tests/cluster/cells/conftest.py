import pytest

from tests.support.cells import limit_cell_size


@pytest.fixture(autouse=True)
def divide_small_into_two_cells(monkeypatch):
    """The `two-cells` profile needs no lower limit, but more than 2 cores."""
    limit_cell_size(monkeypatch, 12)
