import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from runctl.sim.bench.usage import measure_coverage


@given(st.lists(st.tuples(st.integers(0, 30), st.integers(0, 10))))
def test_coverage_counts_each_instant_of_the_period_once(starts_and_lengths):
    spans = [(start, start + length) for start, length in starts_and_lengths]
    covered = {instant for start, end in spans for instant in range(start, end)} & set(range(5, 25))
    coverage = measure_coverage(np.array(spans, dtype=float).reshape(-1, 2), 5, 25)
    assert coverage == pytest.approx(len(covered) / 20)
