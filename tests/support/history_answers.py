"""What the API servers answer about runs and dumps, and a comparison with what they answered earlier."""

import contextlib
import tempfile
import threading
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import NamedTuple

from msgspec.structs import replace

from runctl.api.errors import ApiError, OutcomeUnknownError, UnavailableError
from runctl.api.schemas.data import DataSelection
from runctl.client.client import Client
from runctl.model.gaps import GapReason
from runctl.model.ticks import merge_ranges, subtract_ranges
from tests.support.archive import read_records

POLL_INTERVAL_S = 0.05


class Answer(NamedTuple):
    # What must be right even while ticks are pending.
    facts: object = None
    # What must be right unless `is_pending`.
    details: object = None
    # Merged tick ranges by slot, stream and reason. Some may be missing while `is_pending`.
    gaps: dict = {}
    is_pending: bool = False

    def agrees_with(self, expected):
        if not self.is_pending:
            return self == expected
        has_new_gap = any(subtract_ranges(ranges, expected.gaps.get(key, [])) for key, ranges in self.gaps.items())
        return self.facts in (None, expected.facts) and not has_new_gap


def group_gaps(rows):
    gaps = defaultdict(list)
    for slot, stream, start_tick, end_tick, reason in rows:
        if reason not in (GapReason.PENDING, GapReason.UNKNOWN):
            gaps[slot, str(stream), str(reason)].append((start_tick, end_tick))
    return {key: merge_ranges(ranges) for key, ranges in gaps.items()}


def read_listing(client, selection):
    records = client.list_runs() if selection.run else client.list_dumps()
    record = next((record for record in records if record.number == (selection.run or selection.dump)), None)
    if record is None:
        return Answer("not listed")
    is_pending = record.pending_ticks != 0
    is_complete = selection.dump and record.state == "complete"
    facts = record.start_tick, record.stop_tick
    return Answer(facts, (str(record.state), record.lost_ticks), is_pending=is_pending and not is_complete)


def read_description(client, selection):
    record = client.get_run(selection.run) if selection.run else client.get_dump(selection.dump)
    facts, details = (record.start_tick, record.stop_tick), (str(record.state), record.lost_ticks)
    return Answer(facts, details, is_pending=record.pending_ticks != 0)


def read_open_run(client, number):
    runs = [run for run in client.list_runs() if run.number == number]
    return Answer([(run.start_tick, run.stop_tick, str(run.state), run.lost_ticks) for run in runs])


def read_gaps(client, selection):
    gaps = client.list_gaps(selection.run, selection.dump)
    rows = [(gap.slot, gap.stream, gap.start_tick, gap.end_tick, gap.reason) for gap in gaps]
    is_pending = any(gap.reason in (GapReason.PENDING, GapReason.UNKNOWN) for gap in gaps)
    return Answer(gaps=group_gaps(rows), is_pending=is_pending)


def read_verification(client, selection):
    report = client.verify_data(selection)
    return Answer(details=report.model_dump(), is_pending=bool(report.pending_ticks))


def read_export(client, selection):
    with tempfile.TemporaryDirectory() as output_directory:
        report = client.export_data(selection, output_directory)
        records = read_records(report.files)
    rows = [(*log, *record) for log, items in records.items() for record in items]
    digest = hash(tuple(sorted(row for row in rows if isinstance(row[-1], bytes))))
    gaps = group_gaps(row for row in rows if isinstance(row[-1], str))
    return Answer((report.start_tick, report.stop_tick), (digest, report.lost_ticks), gaps, bool(report.pending_ticks))


def ask_question(question, client):
    try:
        return question(client)
    except (UnavailableError, OutcomeUnknownError) as error:
        return Answer(details=str(error), is_pending=True)
    except ApiError as error:
        return Answer(error.kind)


class HistoryChecker:
    """Call `close` at the end."""

    def __init__(self, settings):
        self._clients = [
            Client(replace(settings, endpoints=[endpoint]), failover_timeout_s=0) for endpoint in settings.endpoints
        ]
        # Both are keyed by the question's name.
        self._questions, self._expected = {}, {}

    def close(self):
        for client in self._clients:
            client.close()

    def record_answers(self, **selection):
        """Ask about an ended run or dump. Return False if any answer is pending."""
        functions = (read_listing, read_description, read_gaps, read_verification, read_export)
        return all(
            self._record_answer(f"{read.__name__} {selection}", partial(read, selection=DataSelection(**selection)))
            for read in functions
        )

    def record_open_run(self, number):
        return self._record_answer("read_open_run", partial(read_open_run, number=number))

    def _record_answer(self, name, question):
        self._questions[name], self._expected[name] = question, ask_question(question, self._clients[0])
        return not self._expected[name].is_pending

    def list_pending_questions(self):
        """Ask every API server everything, and assert that no answer is wrong."""
        answers = [item for client in self._clients for item in self._iterate_answers(client)]
        self._check_answers(answers)
        return [(name, answer.details) for name, answer in answers if answer.is_pending]

    @contextlib.contextmanager
    def check_continuously(self):
        """Keep asking every API server during the block, and assert that each answer is right or pending."""
        stop_requested = threading.Event()

        def collect_answers(client):
            answers = []
            while not stop_requested.is_set():
                for item in self._iterate_answers(client):
                    answers.append(item)
                    if stop_requested.wait(POLL_INTERVAL_S):
                        break
            return answers

        with ThreadPoolExecutor(len(self._clients)) as pool:
            futures = [pool.submit(collect_answers, client) for client in self._clients]
            try:
                yield
            finally:
                stop_requested.set()
                self._check_answers([item for future in futures for item in future.result()])

    def _iterate_answers(self, client):
        return ((name, ask_question(question, client)) for name, question in self._questions.items())

    def _check_answers(self, answers):
        messages = {
            f"{name}: {answer}, expected {self._expected[name]}": None
            for name, answer in answers
            if not answer.agrees_with(self._expected[name])
        }
        if messages:
            raise AssertionError("\n".join(messages))
