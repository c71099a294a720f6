"""The latency of run transitions and of an alert, as a client sees it."""

import time

from runctl.model.identifiers import Stream
from runctl.sim.bench.experiment import start_experiment
from runctl.sim.bench.pollers import StatusPollers
from runctl.sim.bench.saves import Extremes
from runctl.sim.bench.trial import Metrics, TrialSettings, conclude_trial

RUNS_PER_TRIAL = 10
RUN_DURATION_RANGE_S = (0.1, 0.4)


def run_transitions_trial(settings: TrialSettings) -> Metrics:
    with start_experiment(settings.config, settings.parent_directory) as experiment:
        slots = experiment.get_slots()
        experiment.client.configure_partition()
        start_samples_s, stops = [], []
        with StatusPollers(experiment.client.settings) as pollers:
            for _ in range(RUNS_PER_TRIAL):
                request_time = time.monotonic()
                experiment.start_run()
                start_samples_s.append(time.monotonic() - request_time)
                time.sleep(settings.generator.uniform(*RUN_DURATION_RANGE_S))
                request_time = time.monotonic()
                stop_tick = experiment.stop_run().stop_tick
                stops.append((request_time, time.monotonic(), stop_tick))
            experiment.start_run()
            time.sleep(settings.generator.uniform(*RUN_DURATION_RANGE_S))
            alert_time = time.monotonic()
            experiment.start_dump()
            experiment.wait_for_dump()
            experiment.stop_run()
        saves = experiment.read_remaining_saves()
        last_save_times = {save.end_tick: save.time for save in saves if save.stream_code == Stream.REDUCED.code}
        first_raw_times = {save.slot: save.time for save in reversed(saves) if save.stream_code == Stream.RAW.code}
        return conclude_trial(experiment, Extremes().add_saves(saves), pollers, slots) | {
            "start_samples_s": start_samples_s,
            "stop_samples_s": [max(reply_time, last_save_times[tick]) - sent for sent, reply_time, tick in stops],
            "alert_samples_s": [max(first_raw_times.values()) - alert_time],
        }
