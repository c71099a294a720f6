"""Runs the fuzz targets on mutated seed inputs, so that the ordinary test suite exercises them too."""

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from tests.fuzz.targets import TARGETS

# offset, deleted byte count, inserted bytes
mutations = st.lists(st.tuples(st.integers(0, 255), st.integers(0, 3), st.binary(max_size=3)), max_size=4)


@pytest.mark.parametrize("name", TARGETS)
@settings(max_examples=300)
@given(mutations=mutations)
def test_parser_accepts_or_refuses_mutated_seeds(name, mutations):
    check_input, seeds = TARGETS[name]
    for seed in seeds:
        data = bytearray(seed)
        for offset, deleted_count, inserted in mutations:
            offset %= len(seed)
            data[offset : offset + deleted_count] = inserted
        check_input(bytes(data))
