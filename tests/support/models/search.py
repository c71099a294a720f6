"""Breadth-first search of a finite model. Delay, loss and partition are choices of the next action."""

from typing import NamedTuple


class SearchResult(NamedTuple):
    state_count: int
    # The violated property, or None if the search was exhaustive.
    violation: str | None
    trace: list[str]


def replace_item(items, index, value):
    return (*items[:index], value, *items[index + 1 :])


def search_states(model):
    """Return the shortest violation. States with the same `model.compute_key` must be isomorphic."""
    initial_state = model.build_initial_state()
    frontier, visited = [(initial_state, None)], {model.compute_key(initial_state)}
    while frontier:
        current, frontier = frontier, []
        for state, path in current:
            for label, successor in model.generate_actions(state):
                if successor == state or (key := model.compute_key(successor)) in visited:
                    continue
                visited.add(key)
                frontier.append((successor, (label, path)))
                if violation := model.find_violation(successor):
                    return SearchResult(len(visited), violation, _format_path((label, path)))
    return SearchResult(len(visited), None, [])


def _format_path(path):
    steps = []
    while path:
        (template, *arguments), path = path
        steps.append(template.format(*arguments))
    return steps[::-1]
