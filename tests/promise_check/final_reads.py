"""Below a log's final tick nothing may change, so what a follower reads there equals the export, epochs included."""

from tests.promise_check.record import iterate_logs, list_calls


def collect_final_fragments(record, slot, stream):
    """Return the fragments that were read with a final tick as `end_tick`."""
    return {
        tuple(row)
        for call in list_calls(record, f"/slots/{slot}/log")
        if call["parameters"]["stream"] == stream and "end_tick" in call["parameters"]
        for block in call["response"]
        for row in block["fragments"]
    }


def iterate_compared_fragments(record):
    """Yield each exported log's label, its fragments, and the final fragments that followers read in its spans."""
    for label, log in iterate_logs(record):
        if log["fragments"]:
            rows = collect_final_fragments(record, log["slot"], log["stream"])
            followed = {row for row in rows if any(start <= row[0] < end for start, end, _ in log["spans"])}
            yield label, set(map(tuple, log["fragments"])), followed


def count_final_fragments(record):
    return sum(len(followed) for _, _, followed in iterate_compared_fragments(record))


def check_final_epochs(record):
    for label, exported, followed in iterate_compared_fragments(record):
        if differences := sorted(followed - exported):
            yield f"{label}: a follower read {differences[:2]} below the final tick, and the export differs"
