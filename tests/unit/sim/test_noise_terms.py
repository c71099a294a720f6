from types import SimpleNamespace

from runctl.agent.output import get_output_path
from runctl.sim.bench.noise import _sum_terms
from runctl.sim.profiles import build_profile
from runctl.sim.validation import validate_document


def test_new_term_of_the_run_controllers_or_of_any_cell_counts_as_a_controller_change(tmp_path):
    spec, _ = validate_document(build_profile("two-cells"))
    cluster = SimpleNamespace(spec=spec, get_server_directory=tmp_path.joinpath)

    def log_term(node, term):
        path = get_output_path(tmp_path / node.server.name, node.name)
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_text(f"became the active controller with term={term}\n")

    groups = [spec.list_controllers(cell) for cell in (None, *spec.cell_ids)]
    for nodes in groups:
        log_term(nodes[0], 1)
    initial_sum = _sum_terms(cluster)
    for change_count, nodes in enumerate(groups, 1):
        log_term(nodes[1], 2)
        assert _sum_terms(cluster) - initial_sum == change_count
