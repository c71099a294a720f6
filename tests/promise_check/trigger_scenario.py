"""The same steps on a cluster with trigger types, while clients send triggers."""

import json
import random
import uuid

from tests.promise_check.compound_scenario import CompoundScenario
from tests.promise_check.record import TICKS_PER_SECOND

TRIGGER_TYPES = [
    {"name": "cosmic", "before_s": 0.001, "after_s": 0.002},
    {"name": "limited", "before_s": 0.001, "after_s": 0.002, "max_rate_hz": 0.5},
    {"name": "rare", "before_s": 0, "after_s": 0.05, "prescale": 3},
]
TRIGGER_OVERRIDES = [f"trigger_types={json.dumps(TRIGGER_TYPES)}"]
SENDER_COUNT = 2
SEND_INTERVAL_S = 0.25


class TriggerScenario(CompoundScenario):
    def __init__(self, recorder, client, record, trace_directory):
        super().__init__(recorder, client, record, trace_directory)
        for index in range(SENDER_COUNT):
            generator = random.Random(f"{record['seed']}/triggers/{index}")
            self.workload.start_repeating(index, SEND_INTERVAL_S, self._send_triggers, generator)

    def export_windows(self, output_directory):
        def get_page(number, start_tick=0):
            return self._client.get_json(f"/runs/{number}/triggers", start_tick=start_tick)

        self._record["trigger_runs"] = runs = []
        for number in [run["number"] for run in self._client.get_json("/runs")]:
            self._wait_until(f"final records of run={number}", lambda number=number: get_page(number)["is_final"])
            pages = [get_page(number)]
            while pages[-1]["next_tick"]:
                pages.append(get_page(number, pages[-1]["next_tick"]))
            records = [record for page in pages for record in page["records"]]
            statistics = self._client.get_json(f"/runs/{number}")["triggers"]
            runs.append({"number": number, "records": records, "statistics": statistics})
        super().export_windows(output_directory)

    def _send_triggers(self, client, generator):
        """A fifth of the batches are repeated through another server."""
        if (present_tick := client.get_json("/clock")["present_tick"]) is None:
            return
        decisions = [
            {
                "id": uuid.uuid4().hex,
                "type": trigger_type["name"],
                "tick": str(int(present_tick) - generator.randrange(TICKS_PER_SECOND // 2)),
                "slots": generator.sample(self._record["slots"], generator.randint(1, 10)),
            }
            for trigger_type in TRIGGER_TYPES
        ]
        client.call_api("POST", "/triggers", body={"decisions": decisions})
        if generator.random() < 0.2:
            client.switch_endpoint()
            client.call_api("POST", "/triggers", body={"decisions": decisions})
