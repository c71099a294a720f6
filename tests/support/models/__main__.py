"""Search one model: `python -m tests.support.models fence|claim|liveness [FIELD=VALUE ...]`.

The fields are those of the model's class, as in `fence nodesets=0123,1234 omitted_rule=confirmation`.
"""

import sys
import time

from tests.support.models.rejoin_liveness import LivenessModel
from tests.support.models.rejoin_safety import ClaimModel, FenceModel
from tests.support.models.search import search_states

MODELS = {"fence": FenceModel, "claim": ClaimModel, "liveness": LivenessModel}


def parse_value(name, text):
    return tuple(text.split(",")) if name == "nodesets" else int(text) if name.endswith("_count") else text


def main(arguments):
    if not arguments or arguments[0] not in MODELS:
        return __doc__
    fields = dict(argument.split("=") for argument in arguments[1:])
    model = MODELS[arguments[0]](**{name: parse_value(name, text) for name, text in fields.items()})
    start_time, result = time.monotonic(), search_states(model)
    outcome, duration_s = result.violation or "no violation", time.monotonic() - start_time
    print(f"{' '.join(arguments)}: {outcome}, {result.state_count} states, {duration_s:.0f} s")
    if result.trace:
        print(f"  {len(result.trace)} steps: {'; '.join(result.trace)}")
    return bool(result.violation)


if __name__ == "__main__":
    sys.exit(main(sys.argv[1:]))
